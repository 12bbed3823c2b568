package main

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/tap/lanewriter"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func secrets(name string) config.Secrets { return config.Secrets{Signing: sha256.Sum256([]byte(name))} }

// newAccord makes the same accord on every host. Only its replicas and taps ever run.
func newAccord(s Settings) (*wire.Accord, error) {
	t := wire.Terms{
		Name: "commit path", Operator: wire.Key{1}, OpeningKey: wire.Key{2}, DrawKey: wire.Key{3}, CheckersDrawKey: wire.Key{4},
		Policy: accord.DefaultPolicy(time.Hour, 1, time.Hour), Models: []wire.Model{nodetest.Model("none")},
	}
	counts := map[wire.Role]int{wire.Tap: s.Writers, wire.Replica: len(s.Replicas), wire.Checker: wire.Checkers, wire.Gateway: 1, wire.Vault: 1, wire.Office: 1}
	for _, role := range wire.Roles {
		for i := range counts[role] {
			n := wire.Node{Name: fmt.Sprintf("%s-%d", role, i), Role: role}
			n.Addr = n.Name + ".invalid:1"
			n.Key = secrets(n.Name).Public()
			switch role {
			case wire.Replica:
				n.Addr = s.Replicas[i]
			case wire.Tap:
				n.Public, n.Gateways = "http://link."+n.Addr, []string{"gateway-0"}
			}
			t.Nodes = append(t.Nodes, n)
		}
	}
	return wire.NewAccord(t)
}

func newSelf(a *wire.Accord, name, dir string) (*node.Self, error) {
	return node.New(a, name, secrets(name), dir, slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})))
}

func serveLanes(ctx context.Context, s Settings, index int, dir string) error {
	a, err := newAccord(s)
	if err != nil {
		return err
	}
	self, err := newSelf(a, fmt.Sprint("replica-", index), dir)
	if err != nil {
		return err
	}
	if err := lanes.Create(self); err != nil {
		return err
	}
	store, srv := lanes.NewStore(self, lanes.Hooks{}), self.RPC.Server(lanes.Access)
	store.Register(srv)
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return store.Run(ctx) })
	g.Go(func() error { return self.RPC.Serve(ctx, srv) })
	return g.Wait()
}

func openUnrecorded(_ context.Context, a *wire.Accord, tap string) (*node.Self, wire.LaneID, error) {
	self, err := newSelf(a, tap, "")
	return self, wire.LaneID{Tap: tap, Number: uint64(time.Now().UnixMilli())}, err
}

// openInLedger opens a lane as a real tap does, so that whole replicas take and seal it.
func (s Settings) openInLedger(ctx context.Context, a *wire.Accord, tap string) (self *node.Self, id wire.LaneID, err error) {
	key, err := config.LoadSecrets(site.Dir(s.Rehearsal).Key(tap))
	if err == nil {
		self, err = node.New(a, tap, key, "", slog.New(slog.DiscardHandler))
	}
	if err == nil {
		id, err = ledger.New(self).OpenLane(ctx)
	}
	return self, id, err
}

// laneWriters starts some taps' writers. Each has its own key and its own connections, as a tap does.
func laneWriters(ctx context.Context, s Settings, first, count int) (writers []writer, err error) {
	a, err := newAccord(s)
	open := openUnrecorded
	if s.Rehearsal != "" {
		a, err = config.LoadAccord(site.Dir(s.Rehearsal).Accord())
		open = s.openInLedger
	}
	if err != nil {
		return nil, err
	}
	selves, ids := make([]*node.Self, count), make([]wire.LaneID, count)
	var opening errgroup.Group // all at once: a lane that waited in silence for the rest would be fenced
	for i := range count {
		opening.Go(func() (err error) {
			selves[i], ids[i], err = open(ctx, a, fmt.Sprint("tap-", first+i))
			return err
		})
	}
	if err := opening.Wait(); err != nil {
		return nil, err
	}
	for i, self := range selves {
		context.AfterFunc(ctx, self.Close)
		w := lanewriter.New(ctx, self, ids[i])
		var counters wire.Counters
		writers = append(writers, func(records []wire.Record) func() error {
			for i := range records {
				counters.Totals = counters.Totals.After(&records[i])
				records[i].Totals = counters.Totals
			}
			size := w.Append(records, counters) + uint64(len(records))
			w.Flush()
			return func() error {
				err := w.Wait(ctx, size)
				// A tap would refuse now. Here the stall is to show in the latency.
				for start := time.Now(); err == lanewriter.ErrNoMajority && time.Since(start) < time.Minute; err = w.Wait(ctx, size) {
					time.Sleep(5 * time.Millisecond)
				}
				return err
			}
		})
	}
	return writers, nil
}
