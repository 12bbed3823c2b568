package retention

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// A fakeRing is a client whose vaults are played by the test, in a synctest bubble.
type fakeRing struct {
	*Client
	vaults []*vaultQueue
	hedge  *hedge
	header shard.Shard
	marks  map[shard.Kind]int // how many end marks the vaults have stored
}

// newFakeRing begins a segment of frames on the first nine of n vaults.
func newFakeRing(t *testing.T, n int) *fakeRing {
	f := &fakeRing{Client: &Client{ctx: t.Context(), self: new(node.Self)}, marks: map[shard.Kind]int{}}
	for range n {
		v := &vaultQueue{client: f.Client, ctx: f.ctx}
		v.health.Store(int32(hasSpace))
		f.vaults = append(f.vaults, v)
	}
	r := &ring{codes: shard.CodesFor(n, false), vaults: f.vaults}
	f.ring.Store(r)
	f.refusal.Store(new(error))
	p, _ := r.choose(0, hasSpace)
	f.header = shard.Shard{Shape: p.shape}
	f.hedge = f.newHedge(f.header, p)
	return f
}

func (f *fakeRing) write() *Confirmation {
	conf, data := new(sequence).add(), []byte("block")
	f.hedge.write(data, shard.NewCoder(f.self.Secrets.Retention[:], f.header.Segment).Split(f.header, data), conf)
	f.header.Block++
	return conf
}

// run lets time pass. Each millisecond every vault is sent its shards, and those that are not paused acknowledge them.
func (f *fakeRing) run(d time.Duration, paused ...int) {
	for range d / time.Millisecond {
		for i, v := range f.vaults {
			v.mu.Lock()
			v.take()
			sent := slices.Clone(v.sent)
			v.mu.Unlock()
			if slices.Contains(paused, i) {
				continue
			}
			for _, p := range sent {
				if s, _, _ := shard.Parse(p.shard); len(s.Data) == 0 {
					f.marks[s.Segment.Stream.Kind]++
				}
			}
			_ = v.acknowledged(nil, 0, &vaultpb.Ack{Synced: uint64(len(sent))})
		}
		time.Sleep(time.Millisecond)
		synctest.Wait()
	}
}

func confirmed(c *Confirmation) bool {
	select {
	case <-c.Done():
		return c.err == nil
	default:
		return false
	}
}

func TestThreePausedNeighboursCostABlockFifteenMilliseconds(t *testing.T) {
	twins := shard.Stream{}.Twin().Kind
	for _, vaults := range []int{10, 11, 12, 27} {
		for first := range 7 {
			synctest.Test(t, func(t *testing.T) {
				f, paused := newFakeRing(t, vaults), []int{first, first + 1, first + 2}
				late := f.write()
				f.run(15*time.Millisecond, paused...)
				next := f.write()
				f.run(time.Millisecond, paused...)
				if !confirmed(late) || !confirmed(next) {
					t.Fatalf("with %v of %d paused, the blocks still wait", paused, vaults)
				}
				if p := f.choosePlacement(); countFunc(p.vaults, (*vaultQueue).prompt) < p.shape.Quorum() {
					t.Error("the next segment goes to the paused vaults")
				}

				f.hedge.end(1)
				f.run(5*time.Millisecond, paused...)
				if f.marks[shard.Frames] > 0 || f.marks[twins] < 7 {
					t.Errorf("only the twin is whole, and the end marks are %v", f.marks)
				}
				f.run(5 * time.Millisecond)
				if f.marks[shard.Frames] != 9 || f.marks[twins] != 9 {
					t.Errorf("both are whole, and the end marks are %v", f.marks)
				}
			})
		}
	}
}

func TestNoTwinIsWrittenWhereItWouldNotHelp(t *testing.T) {
	for name, paused := range map[string][]int{"a quorum is left": {0}, "no placement has a quorum": {0, 2, 3, 5, 6, 8}} {
		synctest.Test(t, func(t *testing.T) {
			f := newFakeRing(t, 12)
			block := f.write()
			f.run(time.Second, paused...)
			f.run(5 * time.Millisecond)
			if f.twins.Load() != 0 || !confirmed(block) {
				t.Errorf("%s: %d twins, and confirmed is %t", name, f.twins.Load(), confirmed(block))
			}
		})
	}
}

func TestVaultsThatAreAllSlowSoonStopCountingAsLate(t *testing.T) {
	var c confirmationTime
	for range 100 {
		c.observe(40 * time.Millisecond)
	}
	if c.lateAfter() < 80*time.Millisecond {
		t.Errorf("confirmations take 40 ms, and a vault is late after %v", c.lateAfter())
	}
	c = confirmationTime{}
	c.observe(5 * time.Second)
	if c.lateAfter() != leastLateAfter {
		t.Errorf("after one long pause, a vault is late after %v", c.lateAfter())
	}
}

func TestAHedgedBlockFailsOnlyOnceBothSidesHave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFakeRing(t, 18)
		block := f.write()
		f.run(time.Second, 0, 1, 2, 9, 10, 11)
		f.vaults[0].expire(failTicks + 1)
		if block.resolved {
			t.Fatal("the block has an outcome while its twin waits")
		}
		f.vaults[9].expire(failTicks + 1)
		if err := block.Wait(t.Context()); err != ErrTooFewVaults {
			t.Errorf("got %v", err)
		}
		f.run(5 * time.Millisecond)
	})
}

// A reader needs the original's first block, whose loss the vaults could otherwise take for a torn write.
func TestAnOriginalThatFailsGetsAnEndMarkForWhatItConfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFakeRing(t, 18)
		f.write()
		f.run(5 * time.Millisecond)
		late := f.write()
		f.run(time.Second, 0, 1, 2)
		f.hedge.end(1)
		f.run(5*time.Millisecond, 0, 1, 2)
		if !confirmed(late) || f.marks[shard.Frames] > 0 {
			t.Fatalf("while the original may yet succeed, confirmed is %t, and the end marks are %v", confirmed(late), f.marks)
		}
		f.vaults[0].expire(failTicks + 1)
		synctest.Wait()
		if len(f.vaults[0].queued) == 0 {
			t.Fatal("the original gets no end mark")
		}
		mark, _, _ := shard.Parse(f.vaults[0].queued[0].shard)
		f.run(5*time.Millisecond, 0, 1, 2)
		if f.marks[shard.Frames] != 6 || mark.Block != 0 {
			t.Errorf("the end marks are %v, at block %d", f.marks, mark.Block)
		}
		f.run(5 * time.Millisecond)
	})
}

// With thousands of streams, the next segment's first frame would be large, and so be late and get a twin in its turn.
func TestATwinEndsItsSegmentOnlyOnceThatHasPaidForItsTranscripts(t *testing.T) {
	c := unconnected(t).client
	for _, v := range c.ring.Load().vaults {
		v.health.Store(int32(hasSpace))
	}
	s := segmentState{placement: c.choosePlacement(), began: time.Now(), size: 10 * sizePerExchange, hedge: new(hedge)}
	s.hedge.hasTwin.Store(true)
	if few, many := s.shouldEnd(c, 10*sizePerExchange), s.shouldEnd(c, 2000*sizePerExchange); !few || many {
		t.Errorf("it ends with 10 streams: %t, and with 2,000: %t", few, many)
	}
}
