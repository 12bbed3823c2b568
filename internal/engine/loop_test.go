package engine

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

func (l *Loop) reading() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.conns
}

// piecesOf returns the pieces of a response, and how it ended.
func piecesOf(body io.Reader, engine string, streamed bool) (pieces []link.Piece, _ string) {
	x := exchange(streamed)
	x.MaxTokens = 2 * replayedTokens
	a := newAnswer(x, declared(engine), wire.Hash{1}, func(p *link.Piece) bool {
		kept := *p
		kept.Text, kept.Metadata = slices.Concat(p.Text), slices.Concat(p.Metadata)
		pieces = append(pieces, kept)
		return true
	})
	err := readStream(body, dialects[engine], a, func() {})
	return pieces, fmt.Sprint(err)
}

func FuzzALoopGivesTheSamePiecesHoweverTheBytesAreCut(f *testing.F) {
	for i, r := range responses {
		f.Add([]byte(r.body), uint16(i), i%3 > 0)
	}
	f.Add(bytes.Join(replayedEvents(VLLM), nil), uint16(300), true)
	f.Add(bytes.Join(replayedEvents(LlamaCpp), nil), uint16(4000), false)
	f.Add([]byte(strings.ReplaceAll(hello+hello+ending("stop", 2), "\n", "\r\n")), uint16(0), true)
	f.Add([]byte(hello+event(`"a":"`+strings.Repeat("a", 2*longLine)+`"`, 2)+hello+ending("stop", 3)), uint16(9000), true)
	f.Fuzz(func(t *testing.T, body []byte, size uint16, streamed bool) {
		want, wantErr := piecesOf(bytes.NewReader(body), VLLM, streamed)
		synctest.Test(t, func(t *testing.T) {
			fed := newFeed(t.Context(), nil)
			go func() {
				w := new(pass)
				for part := range slices.Chunk(body, int(size)+1) {
					synctest.Wait() // until the stream is lent, if it is to be
					w.now = time.Now()
					part = slices.Clone(part)
					w.deliver(fed, part[:len(part)/2])
					w.deliver(fed, part[len(part)/2:])
					w.flush()
					clear(part)
				}
				fed.end(io.EOF)
			}()
			if got, err := piecesOf(fed, VLLM, streamed); err != wantErr || !reflect.DeepEqual(got, want) {
				t.Errorf("got %+v, %v; want %+v, %v", got, err, want, wantErr)
			}
			time.Sleep(time.Second) // for the rest of the bytes
		})
	})
}

// The kernel's sockets take another way into the loop than the fake network's.
func TestManyStreamsAreReadFromSocketsWithAndWithoutTLS(t *testing.T) {
	for streams, start := range map[int]func(http.Handler) *httptest.Server{5 * connsInPart: httptest.NewServer, 8: httptest.NewTLSServer} {
		goOn, release := context.WithCancel(t.Context())
		server := start(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			io.Copy(io.Discard, r.Body)
			if r.Method == http.MethodGet {
				reporting(w, r)
				return
			}
			io.WriteString(w, hello)
			w.(http.Flusher).Flush()
			<-goOn.Done()
			trickle(w, r, 0)
		}))
		s := mustServer(t, server.URL, Options{})
		if server.TLS != nil {
			s.transport.secure.RootCAs = server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
		}
		var answers sync.WaitGroup
		for i := range streams {
			answers.Go(func() {
				var whole link.Piece
				_, err := s.Replayer(declared(VLLM)).Replay(t.Context(), exchange(true), nil, func(p *link.Piece) bool { whole.Extend(p); return true })
				if err != nil || string(whole.Text) != strings.Repeat("Hello", 11) {
					t.Errorf("got %q, %v", whole.Text, err)
				}
			})
			for s.loop.reading() <= i && !t.Failed() {
				time.Sleep(time.Millisecond / 10)
			}
		}
		release()
		answers.Wait()
		server.Close()
		for s.loop.reading() > 0 { // It would keep its goroutine and its descriptors.
			time.Sleep(time.Millisecond)
		}
	}
}

// stall keeps a loop's goroutine from reading, as a lack of processor time would, until somebody else has read.
func (l *Loop) stall() {
	l.passing.Lock()
	defer l.passing.Unlock()
	l.rested = time.Now().Add(50 * time.Minute)
}

func TestARoundsReadEmitsEveryTokenThatHasArrived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := completing(t, func(w http.ResponseWriter, r *http.Request, _ bool) { trickle(w, r, time.Second) })
		var emitted atomic.Int64
		cancel := newPool(t, declared(VLLM), 0, s).Start(exchange(true), func(*link.Piece) { emitted.Add(1) })
		defer cancel()
		time.Sleep(time.Second / 2)
		s.loop.stall()
		time.Sleep(3 * time.Second)
		before := emitted.Load()
		s.loop.Read()
		if before != 1 || emitted.Load() != 4 {
			t.Errorf("%d pieces before, and %d after", before, emitted.Load())
		}
	})
}

func TestALoopThatIsLateIsNoSilenceOfTheServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := completing(t, func(w http.ResponseWriter, r *http.Request, _ bool) { trickle(w, r, DefaultTimeout/2) })
		pool := newPool(t, declared(VLLM), 0, s)
		time.AfterFunc(time.Second, s.loop.stall)
		if got := serveOn(t, pool, exchange(true), nil); got.Finish != wire.Stop {
			t.Errorf("got %v", got.Finish)
		}
	})
}

// A stuck sink waits in its first take beyond a turn.
type stuck struct {
	taken int
	goOn  chan struct{}
}

func (k *stuck) take(data []byte, _ *pass) bool {
	if k.taken >= turnBytes {
		<-k.goOn
	}
	k.taken += len(data)
	return true
}

func (k *stuck) end(error) {}

func TestAFloodOnOneConnectionHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := completing(t, func(w http.ResponseWriter, r *http.Request, ofClient bool) {
			if ofClient {
				trickle(w, r, time.Second)
				return
			}
			w.(http.Flusher).Flush()
			time.Sleep(time.Second)
			w.Write(make([]byte, 3*turnBytes))
		})
		response, err := s.send(context.Background(), http.MethodPost, chatPath, nil, nil)
		if err != nil {
			t.Fatal(err)
		}
		flood := &stuck{goOn: make(chan struct{})}
		response.Body.(*conn).follow(flood)
		s.loop.stall()
		time.Sleep(2 * time.Second)
		s.loop.Read()
		pool := newPool(t, declared(VLLM), 0, s)
		if got := serveOn(t, pool, exchange(true), nil); got.Finish != wire.Stop {
			t.Errorf("got %v", got.Finish)
		}
		close(flood.goOn)
		synctest.Wait()
		response.Body.Close()
		if flood.taken != 3*turnBytes {
			t.Errorf("%d bytes of the flood were read", flood.taken)
		}
	})
}

func TestAnEventThatTheWatchdogWasNotToldOfStillCounts(t *testing.T) {
	const soon = DefaultTimeout / grainsInTimeout / 2
	for pause, want := range map[time.Duration]bool{DefaultTimeout - soon/2: true, DefaultTimeout + 2*soon: false} {
		synctest.Test(t, func(t *testing.T) {
			s := completing(t, func(w http.ResponseWriter, r *http.Request, _ bool) {
				for _, wait := range []time.Duration{soon, pause} {
					io.WriteString(w, hello)
					w.(http.Flusher).Flush()
					sleep.For(r.Context(), wait)
				}
				io.WriteString(w, ending("stop", 2))
			})
			if got := serveOn(t, newPool(t, declared(VLLM), 0, s), exchange(true), nil).Finish; got.Complete() != want {
				t.Errorf("after a pause of %v, got %v", pause, got)
			}
		})
	}
}
