package engine

import (
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// dyingOnce returns a pool whose first server to be asked gives one stream and dies. The others give another.
func dyingOnce(t *testing.T, servers int, first, second string) *Pool {
	config := PoolConfig{Model: declared(LlamaCpp), Log: slog.New(slog.DiscardHandler)}
	var asked atomic.Bool
	for _, s := range imitate(servers) {
		server := inMemory(t, func(w http.ResponseWriter, r *http.Request) {
			s.hangUpIfDown()
			if r.Method == http.MethodGet {
				reporting(w, r)
			} else if asked.Swap(true) {
				io.WriteString(w, second)
			} else {
				io.WriteString(w, first)
				s.crash()
			}
		})
		server.url, config.Servers = s.url, append(config.Servers, server)
	}
	return NewPool(t.Context(), config)
}

func TestAnAnswerGoesOnOnlyIfTheSecondServerBeginsItExactlyAlike(t *testing.T) {
	say := func(text string, tokens ...int) string { return event(fmt.Sprintf(`"content":%q`, text), tokens...) }
	start, end := say("ab", 1)+say("cd", 2), say("ef", 3)+ending("stop", 3)
	for name, c := range map[string]struct {
		second string
		whole  bool
	}{
		"the same":         {second: start + end, whole: true},
		"in other chunks":  {second: say("", 1) + say("a", 2) + say("bcdef", 3) + ending("stop", 3), whole: true},
		"only the end":     {second: start + ending("stop", 2), whole: true},
		"other text":       {second: say("ab", 1) + say("cX", 2) + end},
		"another state":    {second: say("ab", 1) + say("cd", 4) + end},
		"a shorter answer": {second: say("ab", 1) + ending("stop", 1)},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				alone := start // as if there were no second server
				if c.whole {
					alone = c.second
				}
				want := serveOn(t, dyingOnce(t, 1, alone, ""), exchange(true), nil)
				got := serveOn(t, dyingOnce(t, 2, start, c.second), exchange(true), nil)
				if named := strings.Fields(got.Server); (len(named) == 2) != c.whole {
					t.Errorf("the answer names %q", named)
				}
				got.Server = want.Server
				if !reflect.DeepEqual(got, want) || got.Finish.Complete() != c.whole || len(got.Text) < 4 {
					t.Errorf("got %+v, want %+v", got, want)
				}
			})
		})
	}
}

// streaming returns a pool of servers that give ten tokens in answerTime. A request with "fatal after N" crashes its
// server after N of them.
func streaming(t *testing.T, servers []*imitation) *Pool {
	config := PoolConfig{Model: declared(VLLM), RestartTime: time.Hour, Log: slog.New(slog.DiscardHandler)}
	for _, s := range servers {
		server := inMemory(t, func(w http.ResponseWriter, r *http.Request) {
			s.hangUpIfDown()
			body, _ := io.ReadAll(r.Body)
			if r.Method == http.MethodGet {
				reporting(w, r)
				return
			}
			for i := range 10 {
				if strings.Contains(string(body), fmt.Sprint("fatal after ", i)) {
					s.crash()
				}
				s.hangUpIfDown()
				io.WriteString(w, event(fmt.Sprintf(`"content":"%d"`, i), i+1))
				w.(http.Flusher).Flush()
				sleep.For(r.Context(), answerTime/10)
			}
			io.WriteString(w, ending("stop", 10))
		})
		server.url, config.Servers = s.url, append(config.Servers, server)
	}
	return NewPool(t.Context(), config)
}

func crashesOf(servers []*imitation) (n int) {
	for _, s := range servers {
		n += int(s.crashes.Load())
	}
	return n
}

func wantDigits(t *testing.T, got *link.Piece) {
	t.Helper()
	if got.Finish != wire.Stop || string(got.Text) != "0123456789" {
		t.Errorf("an answer ends as %v, after %q", got.Finish, got.Text)
	}
}

func TestAFatalRequestThatIsResumedCostsNoOtherItsAnswer(t *testing.T) {
	for _, c := range []struct{ servers, after, crashes int }{{2, 0, 1}, {3, 0, 2}, {3, 2, 2}, {8, 0, 2}, {8, 2, 2}} {
		for try := range 8 { // so that it begins on the pen, and on others
			t.Run(fmt.Sprint(c, try), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					servers := imitate(c.servers)
					pool := streaming(t, servers)
					wantAnswer(t, pool, asking("good", "first"))
					together(20+try, func(i int) {
						if i < 19+try {
							wantDigits(t, serveOn(t, pool, asking("good", fmt.Sprint(try, i)), nil))
						} else {
							serveOn(t, pool, asking("bad", fmt.Sprint(try, " fatal after ", c.after)), nil)
						}
					})
					if n := crashesOf(servers); n != c.crashes {
						t.Errorf("%d servers crashed", n)
					}
				})
			})
		}
	}
}

func TestEveryChoiceOfAnUnstreamedAnswerOutlivesItsServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers, x := imitate(2), exchange(false)
		x.Prompt, x.MaxTokens = (&link.Task{N: 6, MaxTokens: 16}).Prompt(x.Prompt), 6*16
		pool := streaming(t, servers)
		want := serveOn(t, pool, x, nil)
		home := slices.IndexFunc(servers, func(s *imitation) bool { return s.url == want.Server })
		if home < 0 {
			t.Fatalf("the choices name %q", want.Server)
		}
		time.AfterFunc(answerTime/2, servers[home].crash)
		got := serveOn(t, pool, x, nil)
		synctest.Wait()
		got.Server = want.Server
		if !reflect.DeepEqual(got, want) || got.Finish != wire.Stop || pool.fleet.resumed.Load() != 6 {
			t.Errorf("after %d resumptions, got %+v, want %+v", pool.fleet.resumed.Load(), got, want)
		}
	})
}

// A firewall that loses its state drops a connection without a word, and the server passes its check on a new one.
func TestAnAnswerWhoseConnectionFallsSilentGoesOnElsewhere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked atomic.Bool
		server := func(w http.ResponseWriter, r *http.Request) {
			silent := r.Header.Get("X-Request-Id") != "" && !asked.Swap(true)
			for i := range 10 {
				if silent && i == 3 {
					<-r.Context().Done()
					return
				}
				io.WriteString(w, event(fmt.Sprintf(`"content":"%d"`, i), i+1))
				w.(http.Flusher).Flush()
			}
			io.WriteString(w, ending("stop", 10))
		}
		wantDigits(t, serveOn(t, withServers(t, 1, declared(VLLM), server, server)[0], asking("a", "Hello"), nil))
	})
}
