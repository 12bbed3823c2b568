package engine

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/engine/placement"
	"github.com/tapseal/tapseal/proto/fleetpb"
)

// roundTripper runs a server's handler with no network, so that the fake clock works.
type roundTripper func(*http.Request, io.Writer)

func (handle roundTripper) RoundTrip(r *http.Request) (*http.Response, error) {
	body, w := io.Pipe()
	go func() {
		if r.Method == http.MethodGet {
			io.WriteString(w, `{"data":[{"id":"m","owned_by":"vllm","max_model_len":100}]}`)
		} else {
			handle(r, w)
		}
		w.CloseWithError(context.Cause(r.Context()))
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func TestAReplayWaitsItsTurnOnAServerWithOneSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, slot := mustServer(t, "http://engine", Options{Timeout: time.Second}), make(chan struct{}, 1)
		s.client.Transport = roundTripper(func(r *http.Request, w io.Writer) {
			select {
			case slot <- struct{}{}:
				defer func() { <-slot }()
			case <-r.Context().Done():
				return
			}
			for range 10 {
				time.Sleep(time.Second / 2)
				io.WriteString(w, hello)
			}
			io.WriteString(w, ending("stop", 10))
		})
		var replays sync.WaitGroup
		for range 3 {
			replays.Go(func() {
				if err := replayError(t, s, declared(VLLM), exchange(true)); err != nil {
					t.Error(err)
				}
			})
		}
		replays.Wait()
	})
}

func TestARequestThatHangsTimesOutThoughLaterOnesGetTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q queue
		var expired atomic.Bool
		defer q.join(time.Second, 1, func() { expired.Store(true) }).leave()
		for range 6 {
			time.Sleep(time.Second / 2)
			later := q.join(time.Second, 1, func() { t.Error("a later request timed out") })
			later.progress()
			later.leave()
		}
		if !expired.Load() {
			t.Error("it is still waiting")
		}
	})
}

// Otherwise the check that follows the second request's failure would withdraw the engine, and so end the first.
func TestARequestWaitsBehindOneThatIsAllowedLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q queue
		var expired atomic.Int64
		defer q.join(time.Second, 8, func() { expired.Add(1) }).leave()
		time.Sleep(time.Millisecond)
		defer q.join(time.Second, 1, func() { expired.Add(1) }).leave()
		for _, step := range []struct {
			wait time.Duration
			want int64
		}{{7 * time.Second, 0}, {3 * time.Second, 2}} {
			time.Sleep(step.wait)
			if n := expired.Load(); n != step.want {
				t.Errorf("%d have timed out, want %d", n, step.want)
			}
		}
	})
}

func TestReadingALongPromptIsNoTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := mustServer(t, "http://engine", Options{})
		s.client.Transport = roundTripper(func(r *http.Request, w io.Writer) {
			select {
			case <-time.After(5 * time.Minute):
				io.WriteString(w, hello+ending("stop", 1))
			case <-r.Context().Done():
			}
		})
		for words, want := range map[int]bool{10: false, 10_000: true} {
			x := exchange(true)
			x.Prompt = link.UserPrompt(strings.Repeat("word ", words))
			if err := replayError(t, s, declared(VLLM), x); (err == nil) != want {
				t.Errorf("a prompt of %d words that takes five minutes gives %v", words, err)
			}
		}
	})
}

func TestAShortRequestWaitsWhileALongPromptIsReadButNotForItsAnswer(t *testing.T) {
	for _, c := range []struct {
		otherGateway bool
		tokens       int // of the long request's answer, at one a second
		want         wire.FinishReason
	}{{false, 1, wire.Stop}, {true, 1, wire.Stop}, {false, 90, wire.Overloaded}} {
		synctest.Test(t, func(t *testing.T) {
			slot := make(chan struct{}, 1)
			gateway := func() *Pool {
				s := mustServer(t, "http://engine", Options{})
				s.client.Transport = roundTripper(func(r *http.Request, w io.Writer) {
					select {
					case slot <- struct{}{}:
						defer func() { <-slot }()
					case <-r.Context().Done():
						return
					}
					if r.ContentLength > 10_000 {
						time.Sleep(5 * time.Minute)
						for range c.tokens {
							io.WriteString(w, event(`"content":"a"`))
							time.Sleep(time.Second)
						}
					}
					io.WriteString(w, hello+ending("stop", 1))
				})
				return newPool(t, declared(VLLM), time.Hour, s)
			}
			first, long := gateway(), exchange(true)
			second := first
			if c.otherGateway {
				second = gateway()
				follow(t, &second.fleet.placements, &first.fleet.placements)
			}
			long.Prompt = link.UserPrompt(strings.Repeat("word ", 10_000))
			var running sync.WaitGroup
			defer running.Wait()
			running.Go(func() { serveOn(t, first, long, nil) })
			time.Sleep(5 * time.Second)
			if got := serveOn(t, second, exchange(true), nil).Finish; got != c.want {
				t.Errorf("%+v: got %v", c, got)
			}
		})
	}
}

func TestABegunStreamWaitsWhileALongPromptIsReadAtTheServersSpeed(t *testing.T) {
	const long = 8 * readPerTimeout
	for name, c := range map[string]struct {
		own, others int
		before      time.Duration // what an earlier long prompt took, if there was one
		cutAfter    time.Duration
	}{
		"no long prompt":    {100, 0, 0, time.Minute},
		"the first":         {long, 0, 0, 9 * time.Minute},
		"another gateway's": {100, long, 0, 9 * time.Minute},
		"a slow server":     {long, 0, 5 * time.Minute, 9 * time.Minute},
		"a quick server":    {long, 0, time.Second, 64 * time.Second},
		"very many":         {100, 100 * long, 0, 16 * time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			var q queue
			send := func(size int, expire func()) *watchdog {
				w := q.join(time.Minute, 1, expire)
				w.ofClient = true
				w.allowToRead(size, func() int { return c.others })
				t.Cleanup(w.leave)
				return w
			}
			if c.before > 0 {
				earlier := send(long, func() {})
				time.Sleep(c.before)
				earlier.progress()
			}
			cut, began := make(chan struct{}), time.Now()
			send(100, func() { close(cut) }).progress()
			send(c.own, func() {})
			<-cut
			if took := time.Since(began); took != c.cutAfter {
				t.Errorf("%s: the stream was cut after %v", name, took)
			}
		})
	}
}

// follow has one gateway hear another's placements, until the test ends.
func follow(t *testing.T, hearer, teller *placement.Table) {
	news := make(chan *fleetpb.News)
	go func() {
		defer close(news)
		teller.Tell(t.Context(), func(n *fleetpb.News) error { news <- proto.CloneOf(n); return nil })
	}()
	go hearer.Hear(func() (*fleetpb.News, error) {
		if n, ok := <-news; ok {
			return n, nil
		}
		return nil, io.EOF
	})
}
