package raftkv

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// A history checks every answer against all that were given before.
type history struct {
	t         testing.TB
	mu        sync.Mutex
	values    map[string]string // what any client has been told that a key holds
	confirmed int
}

// step races other clients to create a key. It adds one at most every 50 ms, since none is ever forgotten here.
func (h *history) step(ctx context.Context, s *Store, rng *rand.Rand) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	key := fmt.Sprint(time.Now().UnixMilli()/50 - rng.Int64N(8))
	if s.Create(ctx, key, fmt.Append(nil, rng.Uint32()), never) != nil {
		return
	}
	value, _, _ := s.Get(key)
	h.mu.Lock()
	defer h.mu.Unlock()
	if old, ok := h.values[key]; ok && old != string(value) || value == nil {
		h.t.Errorf("%s held %q, and now holds %q", key, old, value)
	}
	h.values[key] = string(value)
	h.confirmed++
}

func TestNothingConfirmedIsLostUnderRandomFaults(t *testing.T) {
	t.Parallel()
	for _, n := range longtest.Pick([]int{3, 4}, []int{3, 4, 5, 6}) {
		t.Run(fmt.Sprint(n, " replicas"), func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				randomFaults(t, n, longtest.Pick(12, 300))
			})
		})
	}
}

func randomFaults(t *testing.T, n, rounds int) {
	c := newCluster(t, n)
	c.quiet = true
	backups := map[*host][][]byte{}
	for _, h := range c.hosts {
		backups[h] = [][]byte{c.backup(h)}
	}
	c.start(c.hosts...)
	record, stop := c.startClients()
	defer stop()
	rng := rand.New(rand.NewPCG(uint64(n), 2))
	pause := func() { sleep.For(t.Context(), time.Duration(rng.IntN(300))*time.Millisecond) }
	done := map[string]int{}
	for range rounds {
		c.serving(c.hosts...) // so every disk is good again
		hosts := slices.Clone(c.hosts)
		rng.Shuffle(n, func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
		backups[hosts[0]] = append(backups[hosts[0]][max(0, len(backups[hosts[0]])-3):], c.backup(hosts[0]))

		// A minority falls behind, so that the newest writes are on a bare majority...
		for _, h := range hosts[n/2+1:] {
			switch fault := []string{"partitioned", "deaf", "full"}[rng.IntN(3)]; fault {
			case "partitioned":
				c.isolate(h)
			case "deaf":
				for _, other := range hosts {
					h.partitionedFrom.Store(other.name, true)
				}
			case "full":
				h.full.Store(true)
			}
		}
		pause()
		// ...then any number lose power, and a minority come back with a bad disk.
		dead := hosts[:1+rng.IntN(n)]
		c.kill(dead...)
		for i, h := range dead {
			fault := "power loss"
			if i < n/2 {
				fault = []string{"old copy", "wipe", "flip"}[rng.IntN(3)]
			}
			done[fault]++
			switch fault {
			case "old copy":
				c.restore(h, backups[h][rng.IntN(len(backups[h]))])
			case "wipe":
				c.wipe(h)
			case "flip":
				c.flip(h, rng.Float64())
			}
		}
		c.heal()
		for _, h := range hosts {
			h.full.Store(false)
		}
		for _, h := range dead {
			c.start(h)
			pause()
		}
	}
	c.serving(c.hosts...)
	stop()
	record.verify(c, rounds, done)
}

// startClients runs two clients against each store, until stop is called.
func (c *cluster) startClients() (record *history, stop func()) {
	record = &history{t: c.t, values: map[string]string{}}
	ctx, cancel := context.WithCancel(c.t.Context())
	var clients sync.WaitGroup
	for i := range 2 * len(c.hosts) {
		clients.Go(func() {
			rng := rand.New(rand.NewPCG(uint64(i), 1))
			for sleep.For(ctx, 20*time.Millisecond) {
				record.step(ctx, c.hosts[i%len(c.hosts)].store.Load(), rng)
			}
		})
	}
	return record, func() { cancel(); clients.Wait() }
}

// verify checks that every store holds all that any client was told.
func (h *history) verify(c *cluster, rounds int, done map[string]int) {
	t := c.t
	for _, host := range c.hosts {
		v := c.read(host)
		for _, key := range slices.Sorted(maps.Keys(h.values)) {
			if string(v[key]) != h.values[key] {
				t.Fatalf("%s holds %q for %s, but a client was told %q", host.name, v[key], key, h.values[key])
			}
		}
	}
	if h.confirmed < rounds {
		t.Errorf("only %d writes were confirmed", h.confirmed)
	}
	t.Logf("%d confirmed writes survived %v", h.confirmed, done)
}
