package placement

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/proto/fleetpb"
)

const (
	// newsSpacing is the mean time between a busy gateway's messages, to all who follow it together. A quiet one
	// may send newsBurst at once.
	newsSpacing = 2 * time.Millisecond
	newsBurst   = 32
	// maxUnsent is how many fingerprints may wait for a follower that is not reading. Later ones are dropped.
	maxUnsent = 1 << 16
)

// A follower is the news that another gateway has yet to be sent. Table.mu guards it.
type follower struct {
	unsent *fleetpb.News // nil if there is none
	due    chan struct{} // has a value exactly if unsent is not nil, or the sender is about to take it
}

func (f *follower) tell(s *Server, fingerprints []Fingerprint) {
	f.tellPlaced(s.ID, fingerprints)
	f.unsent.Running[uint32(s.ID)] = s.own.Load()
}

func (f *follower) tellPlaced(id ServerID, fingerprints []Fingerprint) {
	if f.unsent == nil {
		f.unsent = &fleetpb.News{Placed: map[uint64]uint32{}, Running: map[uint32]int64{}}
		f.due <- struct{}{}
	}
	if len(f.unsent.Placed) < maxUnsent {
		for _, m := range fingerprints {
			f.unsent.Placed[uint64(m)] = uint32(id)
		}
	}
}

// TellAnswering tells the other gateways that a server has just given a token. One whose slots are all taken looks to them
// as if it had hung.
func (t *Table) TellAnswering(s *Server) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for f := range t.followers {
		f.tell(s, nil)
		if !slices.Contains(f.unsent.Answering, uint32(s.ID)) {
			f.unsent.Answering = append(f.unsent.Answering, uint32(s.ID))
		}
	}
}

// AnsweredOthers returns when another gateway last told that of the server.
func (s *Server) AnsweredOthers() time.Time { return *cmp.Or(s.answered.Load(), new(time.Time)) }

// Tell sends what this gateway has running, and then its placements as it makes them, until ctx ends or send fails.
func (t *Table) Tell(ctx context.Context, send func(*fleetpb.News) error) error {
	f := &follower{due: make(chan struct{}, 1)}
	t.mu.Lock()
	if t.followers == nil {
		t.followers = map[*follower]struct{}{}
	}
	t.followers[f] = struct{}{}
	for _, s := range t.servers {
		if s.Own() > 0 {
			f.tell(s, nil)
		}
	}
	t.mu.Unlock()
	defer func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.followers, f)
	}()
	for pace := rate.NewLimiter(rate.Every(newsSpacing), newsBurst); ; {
		select {
		case <-f.due:
		case <-ctx.Done():
			return ctx.Err()
		}
		t.mu.Lock()
		news, followers := f.unsent, len(t.followers)
		f.unsent = nil
		t.mu.Unlock()
		if err := send(news); err != nil {
			return err
		}
		pace.SetLimit(rate.Every(time.Duration(followers) * newsSpacing))
		pace.SetBurst(1 + newsBurst/followers)
		if err := pace.Wait(ctx); err != nil {
			return err
		}
	}
}

// Hear takes in another gateway's news until receive fails. That gateway's exchanges then count no more.
func (t *Table) Hear(receive func() (*fleetpb.News, error)) {
	theirs := map[*Server]int64{}
	for news, err := receive(); err == nil; news, err = receive() {
		t.mu.Lock()
		for m, id := range news.Placed {
			t.put(Fingerprint(m), ServerID(id))
		}
		for id, n := range news.Running {
			s := t.server(ServerID(id))
			s.running.Add(n - theirs[s])
			theirs[s] = n
		}
		for _, id := range news.Answering {
			t.server(ServerID(id)).answered.Store(new(time.Now()))
		}
		for id, who := range news.Barred {
			t.server(ServerID(id)).barred.Store(&bar{Suspect(who), time.Now()})
		}
		for id, trust := range news.Crashed {
			s := t.server(ServerID(id))
			if trust <= s.suspect.recentTrust() {
				s.suspect = suspect{trust, time.Now()}
			}
			if trust < 1 {
				s.abused.Store(new(time.Now()))
			}
		}
		t.mu.Unlock()
	}
	for s, n := range theirs {
		s.running.Add(-n)
	}
}

// Follow hears the news of each other gateway that the accord has, or comes to have, until ctx ends.
func (t *Table) Follow(ctx context.Context, self *node.Self) {
	var followed sync.Map // the set of those that have a call under way
	for ok := true; ok; ok = sleep.Beat(ctx, 5*link.HeartbeatInterval) {
		for _, name := range self.Admitted(wire.Gateway) {
			if _, has := followed.LoadOrStore(name, nil); has || name == self.Name {
				continue
			}
			go func() {
				defer followed.Delete(name)
				client := fleetpb.NewFleetClient(self.RPC.Dial(name))
				stream, err := client.Follow(ctx, new(fleetpb.Question), grpc.WaitForReady(true))
				if err == nil {
					t.Hear(stream.Recv)
				}
			}()
		}
	}
}
