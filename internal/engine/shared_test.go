package engine

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"reflect"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/engine/streams"
	"github.com/tapseal/tapseal/internal/tenant"
)

// A plugged is a server that offers a shared connection, and answers with ten digits in answerTime. A request with
// "fatal after N" crashes it after N of them.
type plugged struct {
	*imitation
	declines int         // the status, if it does
	wrong    bool        // its compact events have other bits
	deaf     atomic.Bool // it has stopped reading its shared connections
	full     atomic.Bool // it refuses clients

	shared, alone, running atomic.Int64 // clients' requests
	connections            sync.Map     // of *pluggedConn, while they are open
	logged                 logLines
}

type logLines struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (l *logLines) Write(b []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(b)
}

func (l *logLines) count(words string) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return strings.Count(l.text.String(), words)
}

type pluggedConn struct {
	net.Conn
	writing sleep.Mutex
}

func (c *pluggedConn) send(kind streams.Kind, stream uint32, data string) {
	c.writing.Lock()
	defer c.writing.Unlock()
	httputil.NewChunkedWriter(c).Write(streams.Append(nil, kind, stream, []byte(data)))
}

func (s *plugged) each(f func(*pluggedConn)) (n int) {
	for c := range s.connections.Range {
		f(c.(*pluggedConn))
		n++
	}
	return n
}

// cut breaks the shared connections.
func (s *plugged) cut() { s.each(func(c *pluggedConn) { c.Close() }) }

func (s *plugged) die() {
	s.crash()
	s.run.Store(fmt.Sprint("run ", s.crashes.Load()))
	s.cut()
}

func (s *plugged) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.hangUpIfDown()
	run := s.run.Load().(string)
	w.Header().Set(runHeader, run)
	switch want := r.Header.Get(runHeader); {
	case want != "" && want != run:
		w.WriteHeader(http.StatusPreconditionFailed)
	case r.Method == http.MethodGet:
		w.Header().Set(streams.Offer, "1")
		reporting(w, r)
	case r.URL.Path != streams.Path:
		s.answer(w, r)
	case s.declines != 0:
		w.Header().Set("Connection", "close") // or the library would wait for the body's end
		w.WriteHeader(s.declines)
	default:
		s.share(w)
	}
}

func (s *plugged) answer(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	ofClient := r.Header.Get("X-Request-Id") != ""
	if _, shared := w.(*framed); shared && ofClient {
		s.shared.Add(1)
	} else if ofClient {
		s.alone.Add(1)
	}
	if r.Header.Get("Authorization") == "wrong" {
		w.WriteHeader(http.StatusUnauthorized)
		return
	} else if ofClient && s.full.Load() {
		w.WriteHeader(http.StatusTooManyRequests)
		return
	}
	s.running.Add(1)
	defer s.running.Add(-1)
	w.WriteHeader(http.StatusOK)
	for i := range 10 {
		if bytes.Contains(body, fmt.Append(nil, "fatal after ", i)) {
			s.die()
		}
		s.hangUpIfDown()
		if ofClient && !sleep.For(r.Context(), answerTime/10) {
			return
		}
		io.WriteString(w, event(fmt.Sprintf(`"content":"%d"`, i), i+1))
		w.(http.Flusher).Flush()
	}
	io.WriteString(w, ending("stop", 10))
}

func (s *plugged) share(w http.ResponseWriter) {
	raw, buffered, _ := w.(http.Hijacker).Hijack()
	c := &pluggedConn{Conn: raw}
	s.connections.Store(c, true)
	defer s.connections.Delete(c)
	defer c.Close()
	all, hangUp := context.WithCancel(context.Background())
	defer hangUp()
	io.WriteString(c, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n")
	var splitter streams.Splitter
	cancels, body, buffer := map[uint32]func(){}, httputil.NewChunkedReader(buffered), make([]byte, 4096)
	for {
		n, err := body.Read(buffer)
		for s.deaf.Load() {
			time.Sleep(answerTime / 10)
		}
		frames, _ := splitter.Split(nil, buffer[:n])
		for _, f := range frames {
			if f.Kind == streams.Cancel {
				cancels[f.Stream]()
				continue
			}
			head, body, _ := strings.Cut(string(f.Data), "\n\n")
			r, _ := http.ReadRequest(bufio.NewReader(strings.NewReader("POST " + strings.Replace(head, "\n", " HTTP/1.1\n", 1) + "\n\n")))
			r.Body = io.NopCloser(strings.NewReader(body))
			ctx, cancel := context.WithCancel(all)
			cancels[f.Stream] = cancel
			go func() {
				defer func() { recover() }() // It has crashed.
				s.ServeHTTP(&framed{httptest.NewRecorder(), s, c, f.Stream, false}, r.WithContext(ctx))
				c.send(streams.End, f.Stream, "")
			}()
		}
		if err != nil {
			return
		}
	}
}

// A framed writes a response to a shared connection, with compact events.
type framed struct {
	*httptest.ResponseRecorder
	server *plugged
	conn   *pluggedConn
	stream uint32
	begun  bool
}

func (f *framed) WriteHeader(status int) {
	f.conn.send(streams.Head, f.stream, fmt.Sprint(status, "\ntapseal-run:", f.Header().Get(runHeader)))
}

var stockToken = regexp.MustCompile(`\{"id".*"content":("\d").*"token_id:(\d+)","logprob":([-.\d]+).*`)

func (f *framed) WriteString(event string) (int, error) {
	compact := `[$2,$1,"",$3]`
	if f.server.wrong {
		compact = `[$2,$1,"",${3}1]`
	}
	f.conn.send(streams.Data, f.stream, stockToken.ReplaceAllString(event, compact))
	return len(event), nil
}

func plug(n int) (servers []*plugged) {
	for _, s := range imitate(n) {
		s.run.Store("first")
		servers = append(servers, &plugged{imitation: s})
	}
	return servers
}

// sharingPool returns a pool that has had the time to compare both ways, and to connect. It logs to the first server's lines.
func sharingPool(t *testing.T, servers []*plugged, changes ...func(*Server)) *Pool {
	config := PoolConfig{Model: declared(VLLM), RestartTime: time.Hour, Log: slog.New(slog.NewTextHandler(&servers[0].logged, nil))}
	for _, s := range servers {
		server := inMemory(t, s.ServeHTTP)
		server.url, config.Servers = s.url, append(config.Servers, server)
		for _, change := range changes {
			change(server)
		}
	}
	pool := NewPool(t.Context(), config)
	time.Sleep(answerTime)
	return pool
}

func (s *plugged) want(t *testing.T, shared, alone int64) {
	t.Helper()
	if got, gotAlone := s.shared.Swap(0), s.alone.Swap(0); got != shared || gotAlone != alone {
		t.Errorf("%d requests shared a connection and %d had their own, want %d and %d", got, gotAlone, shared, alone)
	}
}

func strikesOf(pool *Pool, key string) int {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	return pool.crashes.clients[tenant.Of(&asking(key).Headers)].strikes
}

func TestWhenASharedConnectionBreaksItsAnswersGoOnAndNobodyIsBlamed(t *testing.T) {
	for _, stream := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			servers := plug(1) // so that no answer can move
			s, pool := servers[0], sharingPool(t, servers)
			ask := func() *link.Piece { x := asking("new", "Hello"); x.Stream = stream; return serveOn(t, pool, x, nil) }
			want := ask()
			s.want(t, 1, 0)
			wantDigits(t, want)
			const answers = 100 // The last few have had no token yet.
			time.AfterFunc(answers*7*time.Millisecond, s.cut)
			together(answers, func(int) {
				if got := ask(); !reflect.DeepEqual(got, want) {
					t.Errorf("got %+v, want %+v", got, want)
				}
			})
			s.want(t, answers, answers)
			time.Sleep(time.Minute)
			if strikesOf(pool, "new") > 0 || s.logged.count("level=WARN") != 1 || s.logged.count("level=ERROR") > 0 {
				t.Errorf("after %d strikes, the log has:\n%s", strikesOf(pool, "new"), &s.logged.text)
			}
			ask()
			s.want(t, 0, 1) // It does not wait for the next connection.
			ask()
			s.want(t, 1, 0)
		})
	}
}

func TestAnAnswerThatHasOutlivedABreakCanStillMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers := plug(3)
		pool := sharingPool(t, servers)
		for _, s := range servers {
			time.AfterFunc(answerTime*35/100, s.cut)
		}
		time.AfterFunc(answerTime, func() { // It has got beyond where it was.
			for _, s := range servers {
				if s.running.Load() > 0 {
					s.die()
				}
			}
		})
		if got := serveOn(t, pool, asking("good", "Hello"), nil); len(strings.Fields(got.Server)) != 2 {
			t.Errorf("the answer names %q", got.Server)
		} else {
			wantDigits(t, got)
		}
	})
}

func TestAnAnswerMovesIfItsServerHasNoRoomForItAfterABreak(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers := plug(3)
		pool := sharingPool(t, servers)
		time.AfterFunc(answerTime*55/100, func() {
			for _, s := range servers {
				s.full.Store(s.running.Load() > 0)
				s.cut()
			}
		})
		wantDigits(t, serveOn(t, pool, asking("good", "Hello"), nil))
	})
}

func TestARequestThatCrashesASharingServerIsFoundAndCostsNoOtherItsAnswer(t *testing.T) {
	for _, after := range []int{0, 2} {
		synctest.Test(t, func(t *testing.T) {
			servers := plug(3)
			pool := sharingPool(t, servers)
			wantAnswer(t, pool, asking("good", "first"))
			together(21, func(i int) {
				if i < 20 {
					wantDigits(t, serveOn(t, pool, asking("good", fmt.Sprint(i)), nil))
					return
				}
				time.Sleep(answerTime / 5) // Whatever has yet to begin is a suspect too.
				if serveOn(t, pool, asking("bad", fmt.Sprint("fatal after ", after)), nil).Finish.Complete() {
					t.Error("the fatal request has an answer")
				}
			})
			time.Sleep(time.Minute)
			var crashes, shared int64
			for _, s := range servers {
				crashes, shared = crashes+s.crashes.Load(), shared+s.shared.Load()
			}
			if bad, good := strikesOf(pool, "bad"), strikesOf(pool, "good"); crashes != 2 || bad != 2 || good != 0 || shared < 22 {
				t.Errorf("after %d crashes, its client has %d strikes, and the other %d; %d requests were shared", crashes, bad, good, shared)
			}
		})
	}
}

func TestRefusalsAndCancellationsPassThroughASharedConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers := plug(1)
		s, pool := servers[0], sharingPool(t, servers)
		together(3, func(i int) {
			switch i {
			case 0:
				wantDigits(t, serveOn(t, pool, asking("good", "Hello"), nil))
			case 1:
				if got := serveOn(t, pool, asking("wrong", "Hello"), nil).Finish; got != wire.Unauthorized {
					t.Errorf("with a wrong key: %v", got)
				}
			default:
				got := serveOn(t, pool, asking("good", "Hello"), func(cancel func()) { cancel() }).Finish
				time.Sleep(answerTime / 10)
				if got != wire.Cancelled || s.running.Load() != 1 {
					t.Errorf("it ends as %v, and the server works on %d", got, s.running.Load())
				}
			}
		})
		s.want(t, 3, 0)
	})
}

func TestAServerThatDeclinesOrAnswersDifferentlyGetsStockRequests(t *testing.T) {
	for words, change := range map[string]func(*plugged){
		"a proxy":        func(s *plugged) { s.declines = http.StatusMisdirectedRequest },
		"status 404":     func(s *plugged) { s.declines = http.StatusNotFound },
		"another answer": func(s *plugged) { s.wrong = true },
	} {
		synctest.Test(t, func(t *testing.T) {
			servers := plug(1)
			change(servers[0])
			s, pool := servers[0], sharingPool(t, servers)
			for range 2 {
				wantDigits(t, serveOn(t, pool, asking("good", "Hello"), nil))
				time.Sleep(2 * lately)
			}
			s.want(t, 0, 2)
			if s.logged.count(words) != 1 {
				t.Errorf("the log has:\n%s", &s.logged.text)
			}
		})
	}
}

func TestRequestsPassASharedConnectionThatIsFullOrSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers := plug(1)
		s, pool := servers[0], sharingPool(t, servers)
		ask := func(size int) { wantDigits(t, serveOn(t, pool, asking("good", strings.Repeat("a", size)), nil)) }
		ask(streams.MaxData)
		s.want(t, 0, 1)

		s.deaf.Store(true)
		time.AfterFunc(3*answerTime, func() { s.deaf.Store(false) })
		together(20, func(int) { ask(streams.MaxData / 5) })
		s.want(t, 5, 15) // One is being sent, and four wait.

		time.Sleep(answerTime) // for their last frames
		s.deaf.Store(true)
		time.AfterFunc(5*answerTime, func() { s.deaf.Store(false) })
		together(2, func(i int) { time.Sleep(time.Duration(i) * longestUnanswered); ask(1) })
		s.want(t, 1, 1)
		ask(1)
		s.want(t, 1, 0)
	})
}

// The first requests after the loss are on the shared connection before its silence can show.
func TestARequestLeavesASharedConnectionThatNeverAnswersIt(t *testing.T) {
	for _, vanishes := range []bool{true, false} { // the whole machine, or only that connection
		synctest.Test(t, func(t *testing.T) {
			servers := plug(2)
			var gone atomic.Bool
			lost, pool := servers[0], sharingPool(t, servers, func(s *Server) {
				connect := s.transport.dial
				s.transport.dial = func(ctx context.Context, address string) (net.Conn, error) {
					if s.url == servers[0].url && gone.Load() {
						<-ctx.Done()
						return nil, &net.OpError{Op: "dial", Err: ctx.Err()}
					}
					return connect(ctx, address)
				}
			})
			gone.Store(vanishes)
			lost.deaf.Store(true)
			defer lost.deaf.Store(false)
			var slow atomic.Int64
			together(8, func(i int) {
				began := time.Now()
				wantDigits(t, serveOn(t, pool, asking("new", fmt.Sprint(i)), nil))
				if took := time.Since(began); took > longestSilence+statusTimeout+2*answerTime {
					t.Errorf("an answer took %v", took)
				} else if took > statusTimeout {
					slow.Add(1)
				}
			})
			if slow.Load() == 0 || strikesOf(pool, "new") > 0 {
				t.Errorf("%d went to that server, and their client has %d strikes", slow.Load(), strikesOf(pool, "new"))
			}
		})
	}
}

func TestASharedConnectionEndsWithItsAnswersOnceTheServerIsStoppingOrUnused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers := plug(1)
		s, pool := servers[0], sharingPool(t, servers)
		open := func() int { synctest.Wait(); return s.each(func(*pluggedConn) {}) }
		together(2, func(i int) {
			if i == 1 {
				s.each(func(c *pluggedConn) { c.send(streams.GoAway, 0, "") })
				time.Sleep(answerTime / 10)
			}
			wantDigits(t, serveOn(t, pool, asking("good", "Hello"), nil))
		})
		s.want(t, 1, 1)
		if open() != 0 {
			t.Error("it keeps a server from stopping")
		}
		time.Sleep(recheckInterval)
		wantAnswer(t, pool, asking("good", "Hello"))
		used := open()
		time.Sleep(lately)
		if unused := open(); used != 1 || unused != 0 {
			t.Errorf("there were %d connections, and later %d", used, unused)
		}
	})
}

func TestAFrameOfAnUnknownKindBreaksOnlyTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers := plug(1)
		s, pool := servers[0], sharingPool(t, servers)
		time.AfterFunc(answerTime*55/100, func() { // between two tokens
			s.each(func(c *pluggedConn) { c.send(streams.Data, 1, `data: [1,"half an eve`); c.send('?', 1, "") })
		})
		wantDigits(t, serveOn(t, pool, asking("good", "Hello"), nil))
		s.want(t, 1, 1)
	})
}

// This has the kernel's sockets, and so the real clock.
func TestAConnectionIsSharedOverTLSWithTheServersKey(t *testing.T) {
	s := plug(1)[0]
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "Bearer key" || r.URL.Path == streams.Path && r.Header.Get(streams.From) != r.RemoteAddr {
			t.Errorf("a request from %s has %v", r.RemoteAddr, r.Header)
		}
		s.ServeHTTP(w, r)
	}))
	defer server.Close()
	client, m := mustServer(t, server.URL, Options{Key: "key"}), declared(VLLM)
	client.transport.secure.RootCAs = server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	target := &target{Server: client, model: m, digest: m.Digest(), run: "first"}
	if err := target.compareWays(t.Context(), slog.New(slog.DiscardHandler)); err != nil {
		t.Error(err)
	}
}
