package engine

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/internal/engine/placement"
	"github.com/tapseal/tapseal/internal/tenant"
	"github.com/tapseal/tapseal/proto/fleetpb"
)

func TestAConversationStaysOnOneServerThroughAnyGatewayAndTheLoadIsEven(t *testing.T) {
	for name, shape := range map[string]func(history []string) *link.Exchange{
		"it only grows": func(history []string) *link.Exchange { return asking("key", history...) },
		"all begin with the same examples": func(history []string) *link.Exchange {
			return asking("key", slices.Concat([]string{"2+2?", "4", "3+3?", "6"}, history)...)
		},
		"its last message has a passing note": func(history []string) *link.Exchange {
			noted := slices.Concat([]string{history[0], "Yes?"}, history)
			noted[len(noted)-1] += " (a note)"
			return asking("key", noted...)
		},
		"only its key stays the same": func(history []string) *link.Exchange {
			x := asking("key", fmt.Sprint(len(history), history[0]))
			x.Cache.Key = []byte(history[0])
			return x
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const conversations = 32
				servers := imitate(4)
				pools := gateways(t, 2, declared(VLLM), servers)
				together(conversations, func(i int) {
					history := []string{fmt.Sprintf("task %d.", i)}
					for turn := range 8 {
						wantAnswer(t, pools[(i+turn)%2], shape(history))
						history = append(history, "Done.", fmt.Sprint("Now step ", turn))
					}
					if n := serversWith(servers, history[0]); n != 1 {
						t.Errorf("conversation %d went to %d servers", i, n)
					}
				})
				for _, s := range servers {
					if s.peak > conversations/len(servers)+1 {
						t.Errorf("%s had %d at once", s.url, s.peak)
					}
				}
			})
		})
	}
}

func TestNoServerGetsAllOfAHotPrefix(t *testing.T) {
	const calls = 80
	for name, c := range map[string]struct {
		key   string
		start []string
		most  int
	}{
		"one conversation forks":      {"", []string{"Plan it.", "Done."}, calls/4*3/2 + 9},
		"all have the same cache key": {"the same", nil, calls/4*5/4 + 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				servers := imitate(4)
				pools := gateways(t, 2, declared(VLLM), servers)
				wantAnswer(t, pools[0], asking("key", "Plan it."))
				together(calls, func(i int) {
					x := asking("key", append(slices.Clone(c.start), fmt.Sprint("part ", i))...)
					x.Cache.Key = []byte(c.key)
					wantAnswer(t, pools[i%2], x)
				})
				for _, s := range servers {
					if s.peak > c.most {
						t.Errorf("%s had %d at once", s.url, s.peak)
					}
				}
			})
		})
	}
}

func TestAFewOfManyServersReadASystemPromptThatIsNotHot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers := imitate(40)
		for _, s := range servers {
			s.run.Store("a run")
		}
		pools := gateways(t, 2, declared(VLLM), servers)
		for i := range 100 {
			wantAnswer(t, pools[i%2], asking("key", fmt.Sprint(i)))
		}
		if n := serversWith(servers, "Be an agent."); n != familySize {
			t.Errorf("%d servers have read it", n)
		}
	})
}

// placing returns a pool that can only place exchanges.
func placing(servers int) *Pool {
	p := &Pool{fleet: newFleet()}
	for i := range servers {
		m := &member{server: &Server{queue: new(queue)}, placed: p.fleet.placements.Server(fmt.Sprint(i)), clients: map[tenant.ID]int{}}
		m.inService.Store(&target{run: "a run"})
		p.members = append(p.members, m)
	}
	return p
}

// placingTogether returns such pools, which tell each other what they place.
func placingTogether(t *testing.T, gateways, servers int) (pools []*Pool) {
	for range gateways {
		p := placing(servers)
		for _, other := range pools {
			carryNews(t, p, other)
			carryNews(t, other, p)
		}
		pools = append(pools, p)
	}
	return pools
}

func TestEachOfManyGatewaysKeepsToAFewServersAndTheLoadIsEven(t *testing.T) {
	const gateways, servers, mean, answerTime = 16, 32, 32, 10 * time.Second
	for name, gatewayOf := range map[string]func(*rand.Rand) int{
		"links are uneven":        func(r *rand.Rand) int { return r.IntN(1 + r.IntN(gateways)) },
		"one has all the traffic": func(*rand.Rand) int { return 0 },
	} {
		synctest.Test(t, func(t *testing.T) {
			pools, random := placingTogether(t, gateways, servers), rand.New(rand.NewPCG(1, 1))
			for i := range 4 * servers * mean {
				time.Sleep(answerTime / (servers * mean))
				marks := placement.FingerprintsOf(&asking("", fmt.Sprint(i)).Request)
				marks.Leaves = nil // which saves memory
				p, j := pools[gatewayOf(random)], new(job)
				c, _ := p.place(j, &marks, nil)
				time.AfterFunc(time.Duration(random.Int64N(int64(2*answerTime))), func() { p.release(j, c, &marks, true) })
			}
			pairs, loads := 0, make([]int, servers)
			for _, p := range pools {
				for i, m := range p.members {
					own := m.placed.Own().Exchanges()
					pairs, loads[i] = pairs+min(own, 1), loads[i]+own
				}
			}
			if pairs > 5*servers || slices.Min(loads) < mean/2 || slices.Max(loads) > mean*5/4 {
				t.Errorf("where %s, %d pairs of a gateway and a server are in use, and the servers have %v", name, pairs, loads)
			}
			time.Sleep(2 * answerTime)
		})
	}
}

// The more gateways there are, the older is each one's news of the others.
func TestManyGatewaysDoNotAllRushToTheSameServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gateways, servers, mean, perSecond = 32, 100, 40, 10_000
		pools, loads := placingTogether(t, gateways, servers), map[placement.ServerID]int{}
		for i := range servers * mean {
			time.Sleep(time.Second / perSecond)
			marks := placement.FingerprintsOf(&asking("", fmt.Sprint(i)).Request)
			marks.Leaves = nil // which saves memory
			c, _ := pools[i%gateways].place(new(job), &marks, nil)
			loads[c.placed.ID]++
		}
		if most := slices.Max(slices.Collect(maps.Values(loads))); overrun(most, mean) {
			t.Errorf("a server has %d, and the mean is %d", most, mean)
		} else {
			t.Log(most)
		}
	})
}

func TestAShortRequestDoesNotLeaveConversationsUnevenlyPlaced(t *testing.T) {
	for try := range 10 {
		p, loads := placing(4), map[placement.ServerID]int{}
		p.place(new(job), new(placement.FingerprintsOf(&exchange(true).Request)), nil)
		for i := range 16 {
			x := asking("", fmt.Sprint(try, i, strings.Repeat(" long", 100)))
			c, _ := p.place(new(job), new(placement.FingerprintsOf(&x.Request)), nil)
			loads[c.placed.ID]++
		}
		if slices.Max(slices.Collect(maps.Values(loads))) > 4 {
			t.Fatalf("the servers have %v", loads)
		}
	}
}

func BenchmarkPlace(b *testing.B) {
	for _, c := range []struct{ gateways, servers, turns int }{{1, 4, 1}, {1, 4, 301}, {1, 1500, 1}, {64, 1500, 1}} {
		b.Run(fmt.Sprint(c), func(b *testing.B) {
			p := placing(c.servers)
			for range c.gateways - 1 {
				go p.placements.Tell(b.Context(), func(*fleetpb.News) error { return nil })
			}
			x := asking("", slices.Repeat([]string{strings.Repeat(`if (a) {"b"} `, 60)}, c.turns)...)
			for i := 0; b.Loop(); i++ {
				x.Cache.Salt = fmt.Append(x.Cache.Salt[:0], i)
				marks := placement.FingerprintsOf(&x.Request)
				j := new(job)
				chosen, _ := p.place(j, &marks, nil)
				p.release(j, chosen, &marks, true)
			}
		})
	}
}
