package retention

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// racked returns a ring of nine vaults that has the codes of three racks.
func racked(t *testing.T) *fakeRing {
	f := newFakeRing(t, 9)
	r := f.ring.Load()
	r.codes = shard.CodesFor(9, true)
	p, _ := r.choose(0, hasSpace)
	f.header = shard.Shard{Shape: p.shape}
	f.hedge = f.newHedge(f.header, p)
	return f
}

// stream writes a block at some interval, and returns the longest that one has waited. Each millisecond, wait says how
// long a vault's shards must have been under way for it to acknowledge them.
func (f *fakeRing) stream(length, every time.Duration, wait func(vault int, at time.Duration) time.Duration) (longest time.Duration) {
	waiting := map[*Confirmation]time.Duration{}
	for at := time.Duration(0); at < length; at += time.Millisecond {
		if at%every == 0 {
			waiting[f.write()] = at
		}
		for i, v := range f.vaults {
			v.mu.Lock()
			v.take()
			n := 0
			for least := wait(i, at); n < len(v.sent) && time.Since(v.sent[n].sentAt) >= least; {
				n++
			}
			v.mu.Unlock()
			_ = v.acknowledged(nil, 0, &vaultpb.Ack{Synced: uint64(n)})
		}
		for conf, since := range waiting {
			longest = max(longest, at-since)
			if confirmed(conf) {
				delete(waiting, conf)
			}
		}
		time.Sleep(time.Millisecond)
		synctest.Wait()
	}
	return longest
}

func TestAFrozenRackCostsAWriteUnderFiftyMilliseconds(t *testing.T) {
	for _, every := range []time.Duration{4 * time.Millisecond, 100 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			f := racked(t)
			longest := f.stream(2*time.Second, every, func(vault int, at time.Duration) time.Duration {
				if vault < 3 && at >= time.Second {
					return time.Hour
				}
				return 3 * time.Millisecond
			})
			if longest > 50*time.Millisecond {
				t.Errorf("with a write every %v, one waited for %v", every, longest)
			}
			if p := f.choosePlacement(); p.quorum() != 6 {
				t.Errorf("the next segment has the code %v", p.shape)
			}
		})
	}
}

func TestABusyOrDistantSiteWritesNoTwins(t *testing.T) {
	const ms = time.Millisecond
	for name, wait := range map[string]func(vault int, at time.Duration) time.Duration{
		"all are distant": func(vault int, _ time.Duration) time.Duration { return time.Duration(90+vault) * ms },
		"all stall, and come back one by one": func(vault int, at time.Duration) time.Duration {
			if at%(2*time.Second) > time.Second && at%time.Second < time.Duration(120+2*vault)*ms {
				return time.Hour
			}
			return 3 * ms
		},
		"all are busy": func(int, time.Duration) time.Duration { return 10*ms + rand.N(25*ms) },
	} {
		for _, every := range []time.Duration{4 * ms, 45 * ms, 300 * ms} {
			synctest.Test(t, func(t *testing.T) {
				f := racked(t)
				f.stream(6*time.Second, every, wait)
				if f.twins.Load() > 0 {
					t.Errorf("%s, with a write every %v: there is a twin", name, every)
				}
			})
		}
	}
}

func TestARackThatIsOftenSlowRaisesOneFalseAlarm(t *testing.T) {
	const ms = time.Millisecond
	for name, wait := range map[string]func(at time.Duration) time.Duration{
		"it is distant": func(time.Duration) time.Duration { return 80 * ms },
		"it stalls": func(at time.Duration) time.Duration {
			if at < 70*ms {
				return time.Hour
			}
			return 3 * ms
		},
	} {
		for _, every := range []time.Duration{4 * ms, 250 * ms} {
			synctest.Test(t, func(t *testing.T) {
				f := racked(t)
				original := f.hedge.sides[shard.Original].placement
				for range 10 {
					f.header.Segment.Start = f.header.Block
					f.hedge = f.newHedge(f.header, original)
					f.stream(500*ms, every, func(vault int, at time.Duration) time.Duration {
						if vault < 3 {
							return wait(at)
						}
						return 3 * ms
					})
				}
				if twins := f.twins.Load(); twins > 1 {
					t.Errorf("%s, with a write every %v: %d twins", name, every, twins)
				}
			})
		}
	}
}

func TestAFrozenRackIsLeftEvenIfNoVaultIsSteady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		longest := racked(t).stream(2*time.Second, 45*time.Millisecond, func(vault int, _ time.Duration) time.Duration {
			if vault < 3 {
				return time.Hour
			}
			return 100 * time.Millisecond
		})
		if longest > silentAfter+110*time.Millisecond {
			t.Errorf("a write waited for %v", longest)
		}
	})
}
