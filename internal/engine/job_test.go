package engine

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/tenant"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func withChoices(n uint32, x *link.Exchange) *link.Exchange {
	x.Prompt, x.MaxTokens = (&link.Task{N: n, MaxTokens: 16}).Prompt(x.Prompt), 16*n
	return x
}

// completing returns a server that reports its status, and leaves the rest to a function.
func completing(t *testing.T, complete func(w http.ResponseWriter, r *http.Request, ofClient bool)) *Server {
	return inMemory(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(runHeader, "one") // which takes fewer polls
		io.Copy(io.Discard, r.Body)
		if r.Method == http.MethodGet {
			reporting(w, r)
		} else {
			complete(w, r, r.Header.Get("X-Request-Id") != "")
		}
	})
}

// trickle gives ten tokens, with a pause after each.
func trickle(w http.ResponseWriter, r *http.Request, pause time.Duration) {
	for range 10 {
		io.WriteString(w, hello)
		w.(http.Flusher).Flush()
		sleep.For(r.Context(), pause)
	}
	io.WriteString(w, ending("stop", 10))
}

func TestAFatalRequestWithManyChoicesKillsNoMoreServersThanWithOne(t *testing.T) {
	for _, after := range []int{0, 2} {
		synctest.Test(t, func(t *testing.T) {
			servers := imitate(6)
			serveOn(t, streaming(t, servers), withChoices(40, asking("new", fmt.Sprint("fatal after ", after))), nil)
			time.Sleep(10 * answerTime)
			if n := len(slices.DeleteFunc(servers, func(s *imitation) bool { return s.crashes.Load() == 0 })); n > 2 {
				t.Errorf("%d servers crashed", n)
			}
		})
	}
}

func TestAServerThatLeavesTheListFinishesAllOfAnExchangesChoices(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := streaming(t, imitate(1))
		time.AfterFunc(answerTime/2, func() { pool.setServers(nil) })
		wantAnswer(t, pool, withChoices(48, exchange(false)))
	})
}

func TestAnExchangesChoicesWaitForEachOtherAndSpendItsQuotaOnce(t *testing.T) {
	_, m := knowing(t, LlamaCpp, 1)
	synctest.Test(t, func(t *testing.T) {
		var slot sleep.Mutex
		var charged, served atomic.Int64
		s := completing(t, func(w http.ResponseWriter, r *http.Request, ofClient bool) {
			switch key := r.Header.Get("Authorization"); {
			case !ofClient:
				answering(w, r)
				return
			case key == "customer":
				charged.Add(1)
			case key != "staff":
				w.WriteHeader(http.StatusUnauthorized)
				return
			}
			served.Add(1)
			slot.Lock()
			defer slot.Unlock()
			trickle(w, r, DefaultTimeout/15)
		})
		s.authorization = "staff"
		pool, resumed := newPool(t, m, 0, s), asking("customer", "Hello")
		resumed.Admitted = true
		wantAnswer(t, pool, withChoices(4, asking("customer", "Hello")))
		wantAnswer(t, pool, resumed)
		refused := serveOn(t, pool, withChoices(4, asking("stranger", "Hello")), nil).Finish
		if charged.Load() != 1 || served.Load() != 5 || refused != wire.Unauthorized {
			t.Errorf("%d of %d requests were charged, and a stranger's ends as %v", charged.Load(), served.Load(), refused)
		}
	})
}

func TestAnAnswerIsResumedIfItsServersModelHangs(t *testing.T) {
	_, m := knowing(t, LlamaCpp, 1)
	synctest.Test(t, func(t *testing.T) {
		var hung atomic.Int64
		var servers []*Server
		for i := range int64(2) {
			s := completing(t, func(w http.ResponseWriter, r *http.Request, ofClient bool) {
				if ofClient && hung.CompareAndSwap(0, 1+i) {
					trickle(w, r, time.Hour)
				} else if hung.Load() == 1+i {
					<-r.Context().Done()
				}
				answering(w, r)
			})
			s.url, servers = fmt.Sprint("http://engine-", i), append(servers, s)
		}
		wantAnswer(t, newPool(t, m, time.Hour, servers...), exchange(true))
	})
}

func TestASlowServerThatFailsARequestAndThenAnswersHasRejectedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, s := declared(LlamaCpp), completing(t, func(w http.ResponseWriter, r *http.Request, ofClient bool) {
			if ofClient {
				respond(500, `{"error":{"message":"Unknown words"}}`)(w, r)
			} else {
				trickle(w, r, statusTimeout/7)
			}
		})
		for _, prompt := range plainPrompts {
			if err := s.addKnownAnswer(t.Context(), m, wire.KnownAnswer{Prompt: prompt}); err != nil {
				t.Fatal(err)
			}
		}
		pool := newPool(t, m, time.Hour, s)
		for range 2 {
			if got := serveOn(t, pool, exchange(true), nil).Finish; got != wire.Rejected {
				t.Errorf("got %v", got)
			}
		}
	})
}

func TestAFrozenServerGetsNoTimeToReadALongPrompt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var frozen atomic.Bool
		pool := newPool(t, declared(VLLM), time.Hour, inMemory(t, func(w http.ResponseWriter, r *http.Request) {
			io.Copy(io.Discard, r.Body)
			if frozen.Load() {
				<-r.Context().Done()
			}
			reporting(w, r)
		}))
		frozen.Store(true)
		defer pool.Start(asking("", strings.Repeat("word ", 30_000)), func(*link.Piece) {})()
		time.Sleep(time.Second)
		began := time.Now()
		if got := serveOn(t, pool, exchange(true), nil).Finish; got != wire.Overloaded || time.Since(began) > 3*DefaultTimeout {
			t.Errorf("a short request ends as %v after %v", got, time.Since(began))
		}
	})
}

func TestAServersModelsShareItsQueue(t *testing.T) {
	addresses := []Address{{"base", "http://127.0.0.1:1"}, {"tuned", "http://127.0.0.1:1/v1"}}
	d, _ := OpenDirectory(t.Context(), addresses, "", Options{})
	replayers, _ := Connect(addresses, "", Options{})
	for _, servers := range []Servers{d.Servers(), replayers} {
		if servers[0].queue != servers[1].queue {
			t.Error("a request for one would not wait for the other's long prompt")
		}
	}
}

func TestSparesThatAreOffDoNotKeepASuspectFromMoving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers := imitate(24)
		for _, s := range servers[3:] {
			s.backAt = time.Now().Add(24 * time.Hour)
		}
		pool := gateways(t, 1, declared(VLLM), servers)[0]
		time.AfterFunc(answerTime/2, servers[0].crash)
		together(12, func(i int) { wantAnswer(t, pool, asking("key", fmt.Sprint(i))) })
	})
}

func wantConfined(t *testing.T, pool *Pool, want map[string]bool) {
	t.Helper()
	pool.mu.Lock()
	defer pool.mu.Unlock()
	for key, confined := range want {
		if client := tenant.Of(&asking(key).Headers); pool.crashes.confines(client) != confined {
			t.Errorf("%s has %+v", key, pool.crashes.clients[client])
		}
	}
}

func TestAFaultyMachineConfinesNoClientWhoseAnswersFinishElsewhere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers, keys := imitate(3), []string{"ann", "bob", "cy"}
		for _, s := range servers {
			s.run.Store("one")
		}
		pool := gateways(t, 1, declared(VLLM), servers)[0]
		for crash := range 12 {
			time.AfterFunc(answerTime/2, servers[0].crash)
			together(9, func(i int) { wantAnswer(t, pool, asking(keys[i/3], fmt.Sprint(crash, i))) })
			time.Sleep(loadingTime + time.Second)
		}
		wantConfined(t, pool, map[string]bool{"ann": false, "bob": false, "cy": false, "new": false})
	})
}

func TestAClientThatCrashesTheOnlyServerLeavesItToOthersMostOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers := imitate(1)
		servers[0].run.Store("one")
		pool, answered := gateways(t, 1, declared(VLLM), servers)[0], 0
		wantAnswer(t, pool, asking("good", "first"))
		const tries = 100
		for range tries {
			serveOn(t, pool, asking("bad", "fatal"), nil)
			if serveOn(t, pool, asking("good", "Hello"), nil).Finish == wire.Stop {
				answered++
			}
			time.Sleep(4 * time.Second)
		}
		if answered < tries/2 {
			t.Errorf("another client got %d answers of %d", answered, tries)
		}
	})
}

// routing returns a router for some models, with the servers that each name is given.
func routing(t *testing.T, a *wire.Accord, named map[string][]*imitation) *Router {
	var servers Servers
	for name, list := range named {
		for _, s := range list {
			s.run.Store("one")
			client := inMemory(t, s.ServeHTTP)
			client.url, client.model, servers = s.url, name, append(servers, client)
		}
	}
	return NewRouter(t.Context(), RouterConfig{
		Servers: directoryOf(servers...), Log: slog.New(slog.DiscardHandler), RestartTime: time.Minute,
		Terms: func() (*wire.Accord, uint64) { return a, 1 },
	})
}

// twoModels returns an accord that declares "m", and a copy of it with a change.
func twoModels(t *testing.T, change func(*wire.Model)) (a *wire.Accord, first, second *wire.Model) {
	_, first = knowing(t, LlamaCpp, 1)
	second = new(*first)
	change(second)
	return nodetest.New(t, nil, func(terms *wire.Terms) { terms.Models = []wire.Model{*first, *second} }).Accord, first, second
}

func route(r *Router, m *wire.Model, x *link.Exchange) wire.FinishReason {
	finish := make(chan wire.FinishReason, 1)
	x.Model, x.Profile = m.Name, m.Digest()
	r.Start(x, func(p *link.Piece) {
		if p.Finish != wire.Open {
			finish <- p.Finish
		}
	})
	return <-finish
}

func TestTwoNamesOfOneProfileKeepToTheirOwnServers(t *testing.T) {
	a, basic, pro := twoModels(t, func(m *wire.Model) { m.Name = "pro" })
	synctest.Test(t, func(t *testing.T) {
		servers := imitate(2)
		r := routing(t, a, map[string][]*imitation{basic.Name: servers[:1], pro.Name: servers[1:]})
		together(10, func(i int) { route(r, basic, asking("key", fmt.Sprint("basic ", i))) })
		together(10, func(i int) { route(r, pro, asking("key", fmt.Sprint("pro ", i))) })
		if servers[0].got("basic ") != 10 || servers[1].got("pro ") != 10 {
			t.Errorf("they got %d and %d of their own", servers[0].got("basic "), servers[1].got("pro "))
		}
	})
}

func TestCrashesThroughOneModelConfineNoClientOfTheServersOther(t *testing.T) {
	a, base, tuned := twoModels(t, func(m *wire.Model) { m.Name, m.Flags = "tuned", "an adapter" })
	synctest.Test(t, func(t *testing.T) {
		servers := imitate(1)
		r := routing(t, a, map[string][]*imitation{base.Name: servers, tuned.Name: servers})
		together(9, func(i int) { route(r, tuned, asking(fmt.Sprint("good ", i%3), "Hello")) })
		for range 3 {
			time.AfterFunc(answerTime/2, func() { route(r, base, asking("bad", "fatal")) })
			route(r, tuned, asking("good 0", "Hello"))
			time.Sleep(5 * loadingTime)
		}
		wantConfined(t, r.routes.Load().pools[tuned.Digest()][0], map[string]bool{"bad": true, "good 0": false})
	})
}

func TestAProfileWhoseServerIsRestartingIsChosenOverOneThatHasNone(t *testing.T) {
	a, served, unserved := twoModels(t, func(m *wire.Model) {
		m.KnownAnswers = slices.Clone(m.KnownAnswers)
		m.KnownAnswers[0].Answer[0]++
	})
	synctest.Test(t, func(t *testing.T) {
		servers, x, digest := imitate(1), asking("key", "Hello"), served.Digest()
		r := routing(t, a, map[string][]*imitation{served.Name: servers})
		x.OtherProfiles = []wire.Hash{digest}
		time.Sleep(2 * time.Minute)
		// An operator that leaves it down is blamed as soon as it would be with one profile.
		for _, want := range []wire.FinishReason{wire.Overloaded, wire.Overloaded, wire.Unavailable} {
			servers[0].crash()
			time.Sleep(loadingTime - 5*time.Second)
			_, restarting := link.SplitLacks(r.Lacks())
			if got := route(r, unserved, x); got != want || bytes.Equal(restarting, digest[:]) != (want == wire.Overloaded) {
				t.Errorf("got %v, want %v; the tap hears that %x is restarting", got, want, restarting)
			}
		}
	})
}

func TestOnlyACacheSaltLetsConversationsShareACache(t *testing.T) {
	saltOf := func(key, user, salt string, messages ...string) string {
		x := asking(key, messages...)
		x.Prompt = bytes.Replace(x.Prompt, []byte(`"system"`), []byte(`"assistant"`), 1) // a greeting
		x.Cache.User, x.Cache.Salt = []byte(user), []byte(salt)
		return string(withTenantsSalt(x, tenant.Of(&x.Headers)).Cache.Salt)
	}
	for _, key := range []string{"", "any"} {
		own := saltOf(key, "ann", "", "my secret")
		if own == saltOf(key, "ann", "", "my guess") || own == saltOf(key, "bob", "", "my secret") {
			t.Errorf("with the key %q, strangers share a cache", key)
		}
		if own != saltOf(key, "ann", "", "my secret", "Yes?", "More.") || saltOf(key, "", "s", "a") != saltOf(key, "", "s", "b") {
			t.Errorf("with the key %q, a client loses its own cache", key)
		}
	}
}

func TestChatsThatBeginAlikeAreSharedAmongProfiles(t *testing.T) {
	for name, chat := range map[string]func(string) *link.Exchange{
		"after a greeting": func(i string) *link.Exchange {
			x := asking("", i)
			x.Prompt = bytes.Replace(x.Prompt, []byte(`"system"`), []byte(`"assistant"`), 1)
			return x
		},
		"of many clients": func(i string) *link.Exchange { return asking(i, "Hello") },
	} {
		second := 0
		for i := range 100 {
			second += draw(chat(fmt.Sprint(i)), []int{0, 1}, func(n int) (uint64, float64) { return uint64(n), 1 })
		}
		if second < 30 || second > 70 {
			t.Errorf("%s: one of two equal profiles got %d of 100", name, second)
		}
	}
}

func TestAClientThatMustWaitGetsOnlyOneCrashFromEachOtherGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers := imitate(1)
		servers[0].run.Store("one")
		pools := gateways(t, 2, declared(VLLM), servers)
		for _, gateway := range []int{0, 0, 1, 1, 0} {
			serveOn(t, pools[gateway], asking("bad", "fatal"), nil)
			time.Sleep(loadingTime + 3*time.Second)
		}
		if n := crashesOf(servers); n != 3 {
			t.Errorf("it crashed the server %d times", n)
		}
	})
}
