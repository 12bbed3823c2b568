package engine

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/wire"
)

// twoServers returns two gateways, of which only the first has a regular client.
func twoServers(t *testing.T) ([]*imitation, []*Pool) {
	servers := imitate(2)
	for _, s := range servers {
		s.run.Store("one")
	}
	pools := gateways(t, 2, declared(VLLM), servers)
	together(10, func(i int) { wantAnswer(t, pools[0], asking("good", fmt.Sprint(i))) })
	return servers, pools
}

func TestOneClientCannotCrashBothOfTwoServers(t *testing.T) {
	fatal := func(t *testing.T, pool *Pool, key string, i int) {
		serveOn(t, pool, asking(key, fmt.Sprint("fatal ", i)), nil)
	}
	for name, attack := range map[string]func(*testing.T, []*Pool){
		"at once":           func(t *testing.T, pools []*Pool) { together(8, func(i int) { fatal(t, pools[0], "bad", i) }) },
		"with several keys": func(t *testing.T, pools []*Pool) { together(8, func(i int) { fatal(t, pools[0], fmt.Sprint(i), i) }) },
		"through each gateway, after it has behaved": func(t *testing.T, pools []*Pool) {
			together(10, func(i int) { wantAnswer(t, pools[i%2], asking("bad", fmt.Sprint(i))) })
			for i := range 8 {
				fatal(t, pools[i%2], "bad", i)
				time.Sleep(time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				_, pools := twoServers(t)
				attack(t, pools)
				wantAnswer(t, pools[0], asking("good", "Hello"))
				time.Sleep(loadingTime + time.Second)
				wantAnswer(t, pools[0], asking("new", "Hello"))
			})
		})
	}
}

func TestASmallKnownClientCannotReachBothServersAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers, pools := twoServers(t)
		together(40, func(i int) { wantAnswer(t, pools[i%2], asking("good", fmt.Sprint(i))) })
		together(8, func(i int) { wantAnswer(t, pools[i%2], asking("small", fmt.Sprint(i))) })
		together(40, func(i int) { wantAnswer(t, pools[i%2], asking("small", fmt.Sprint("might kill ", i))) })
		if serversWith(servers, "might kill") != 1 {
			t.Error("it could have crashed both")
		}
	})
}

func TestAClientWithTwoKeysCannotCrashBothOfTwoServers(t *testing.T) {
	for name, answers := range map[string]int{"new": 0, "known": 1} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				servers, pools := twoServers(t)
				for range answers {
					wantAnswer(t, pools[0], asking("another", "Hello"))
				}
				for _, key := range []string{"one", "another"} {
					serveOn(t, pools[0], asking(key, "fatal"), nil)
					time.Sleep(3 * time.Second)
				}
				if servers[0].crashes.Load() > 0 && servers[1].crashes.Load() > 0 {
					t.Error("both have crashed")
				}
			})
		})
	}
}

func TestSmallClientsShareBothServersEvenly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers, pools := twoServers(t)
		for _, words := range []string{"Hello", "Again"} {
			together(200, func(i int) { wantAnswer(t, pools[0], asking(fmt.Sprint(i), words)) })
		}
		if n := servers[0].got("Again"); n < 65 || n > 135 {
			t.Errorf("one got %d of 200", n)
		}
	})
}

func TestNewClientsHaveBothServersIfTheyCrashNeither(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers, pools := twoServers(t)
		together(60, func(i int) { wantAnswer(t, pools[0], asking(fmt.Sprint(i), "a crowd")) })
		if serversWith(servers, "a crowd") != 2 {
			t.Error("a crowd of them was kept to one")
		}
		for _, s := range servers {
			s.crash()
			time.Sleep(loadingTime / 2)
			wantAnswer(t, pools[0], asking(s.url, "Hello"))
			time.Sleep(loadingTime)
		}
	})
}

func TestOneCrashUnderANewClientDoesNotBarTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, pools := twoServers(t)
		serveOn(t, pools[0], asking("unlucky", "fatal"), nil)
		time.Sleep(3 * time.Second)
		wantAnswer(t, pools[0], asking("new", "Hello"))
		time.Sleep(loadingTime)
		for i := range 4 {
			serveOn(t, pools[0], asking(fmt.Sprint("another key ", i), "fatal"), nil)
			time.Sleep(3 * time.Second)
		}
		wantAnswer(t, pools[0], asking("good", "Hello"))
	})
}

// Each key has had enough answers to be proven, and is used for one crash only.
func TestManyKeysWithAHistoryCrashTheLastServerOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers, pools := twoServers(t)
		together(60, func(i int) { wantAnswer(t, pools[0], asking("good", fmt.Sprint(i))) })
		together(60, func(i int) { wantAnswer(t, pools[0], asking(fmt.Sprint("key ", i%12), fmt.Sprint(i))) })
		for round := range 6 {
			together(3, func(i int) {
				time.Sleep(time.Duration(i) * 3 * time.Second)
				if i < 2 {
					serveOn(t, pools[0], asking(fmt.Sprint("key ", 2*round+i), "fatal"), nil)
				} else if round > 0 {
					wantAnswer(t, pools[0], asking("good", "Hello"))
				}
			})
			time.Sleep(2 * loadingTime)
		}
		if servers[0].crashes.Load()+servers[1].crashes.Load() < 6 {
			t.Error("the attack never got going")
		}
	})
}

func TestOneCrashDelaysNoClientWithAHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, pools := twoServers(t)
		together(60, func(i int) { wantAnswer(t, pools[0], asking("good", fmt.Sprint(i))) })
		together(4, func(i int) { wantAnswer(t, pools[0], asking("small", fmt.Sprint(i))) })
		serveOn(t, pools[0], asking("unlucky", "fatal"), nil)
		began := time.Now()
		wantAnswer(t, pools[0], asking("small", "Hello"))
		if took := time.Since(began); took > 2*answerTime {
			t.Errorf("an answer took %v", took)
		}
	})
}

func TestAClientWaitsForARestartNoLongerThanForAToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers, pools := twoServers(t)
		serveOn(t, pools[0], asking("unlucky", "fatal"), nil)
		for _, s := range servers {
			if s.crashes.Load() > 0 {
				s.mu.Lock()
				s.backAt = time.Now().Add(4 * time.Minute)
				s.mu.Unlock()
			}
		}
		began := time.Now()
		if got := serveOn(t, pools[0], asking("new", "Hello"), nil).Finish; got != wire.Overloaded || time.Since(began) > DefaultTimeout+time.Second {
			t.Errorf("got %v after %v", got, time.Since(began))
		}
	})
}

// A busy server always has a request that it has not begun, so every death has a suspect.
func TestOneOfTwoBusyServersDiesAndHoldsUpHardlyAnybody(t *testing.T) {
	for name, key := range map[string]func(i int) string{
		"three customers":  func(i int) string { return fmt.Sprint(i % 3) },
		"half of them new": func(i int) string { return fmt.Sprint(i%3 + i%2*i*3) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				servers, pools := twoServers(t)
				for i, at := range []time.Duration{20 * time.Second, 80 * time.Second} {
					time.AfterFunc(at, servers[i].crash)
				}
				began := time.Now()
				together(600, func(i int) {
					time.Sleep(time.Duration(i) * 200 * time.Millisecond)
					sent := time.Now()
					got := serveOn(t, pools[0], asking(key(i), fmt.Sprint(i)), nil).Finish
					wasThere := sent.Sub(began) < 20*time.Second || (sent.Sub(began)-79500*time.Millisecond).Abs() < answerTime
					if took := time.Since(sent); !wasThere && (got != wire.Stop || took > 2*answerTime) && !t.Failed() {
						t.Errorf("a request at %v ends as %v after %v", sent.Sub(began), got, took)
					}
				})
			})
		})
	}
}
