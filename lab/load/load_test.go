package load

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/lab/bare"
	"github.com/tapseal/tapseal/lab/model"
	"github.com/tapseal/tapseal/lab/openaiclient"
	"github.com/tapseal/tapseal/receipt/bodies"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

// A release is what a stand-in tap is about to send. A test may spoil it.
type release struct {
	link.Piece
	receipt func(*wire.Receipt) []byte // returns what is sent in place of the true one
	delay   time.Duration
}

// serve starts a stand-in tap that answers in two releases, and returns a load for it.
func serve(t *testing.T, spoil func(*release)) Config {
	c := nodetest.New(t, nil)
	address := openaitest.Serve(t, func(call *api.Call) (func(wire.FinishReason), error) {
		tap := openaitest.Bind(c, "tap-0", call)
		go func() {
			for i, finish := range []wire.FinishReason{wire.Open, wire.Length} {
				r := release{Piece: link.Piece{Finish: finish}}
				if call.Request.Stream || finish != wire.Open {
					r.Text = bytes.Repeat([]byte("é\n"), (int(call.Request.MaxTokens)+i)/2)
				}
				if finish != wire.Open && !call.Request.IgnoreEOS { // one release with several events
					r.Text = append(r.Text, "\xfaf\xfb{}\xfag\xfb"...)
				}
				if finish != wire.Open {
					r.Usage.Completion = call.Request.MaxTokens
				}
				r.receipt = func(r *wire.Receipt) []byte { return r.Append(nil) }
				spoil(&r)
				time.Sleep(r.delay)
				part, receipt := tap.Encode(&r.Piece)
				openaitest.To(call).Send(part, &r.Piece, r.receipt(receipt), nil)
				call.Flush()
			}
		}()
		return func(wire.FinishReason) {}, nil
	}, api.Options{})
	return Config{Links: []string{"http://" + address}, Accord: c.Accord, Rate: 200, Duration: 300 * time.Millisecond, Unstreamed: 0.3}
}

func run(t *testing.T, c Config) *Result {
	t.Helper()
	r, err := Run(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	if r.Counts().Sent == 0 {
		t.Fatal("nothing was sent")
	}
	return r
}

func honest(*release) {}

func noReceipt(*wire.Receipt) []byte { return nil }

// rewriting puts a proxy in front of a load's link, which replaces some bytes of each response.
func rewriting(t *testing.T, c Config, old, new string) Config {
	target, _ := url.Parse(c.Links[0])
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(r *http.Response) error {
		defer r.Body.Close()
		body, err := io.ReadAll(r.Body)
		r.Body = io.NopCloser(strings.NewReader(strings.Replace(string(body), old, new, 1)))
		return err
	}
	c.Links = []string{standardServer(t, proxy.ServeHTTP)}
	return c
}

func TestHonestAnswersCountAndTheirHistoryVerifies(t *testing.T) {
	for i := range 4 {
		var history bytes.Buffer
		c, every := serve(t, honest), i%2 == 1
		c.Streams = i / 2 * 3
		c.History, c.EveryRelease, c.Long, c.Features = &history, every, 0.05, 0.5
		r := run(t, c)
		if n := r.Counts(); n.Answered != n.Sent || r.Group(Long).Answered == 0 || int64(bytes.Count(history.Bytes(), []byte("\n"))) != n.Sent {
			t.Fatalf("%+v: %v", n, r.Group(Ordinary).Reasons)
		}
		for line := range bytes.Lines(history.Bytes()) {
			var e openaiclient.HistoryEntry
			if err := json.Unmarshal(line, &e); err != nil || bytes.Contains(e.Response, []byte("tapseal-receipt")) {
				t.Fatalf("%v in %s", err, e.Response)
			}
			if _, err := bodies.NewVerifier(c.Accord).CheckBodies(e.Request, e.Response, e.Receipt); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestTheMixOfFeaturesUsesEveryPartOfTheAPI(t *testing.T) {
	engine := model.NewEngine(model.Options{})
	defer engine.Close()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	seen := &watchedEngine{Engine: engine}
	go bare.Serve(t.Context(), l, seen, []*wire.Model{new(model.Named("nano").Declaration()), new(model.Named("small").Declaration())}, api.Options{})
	c := Config{Links: []string{"http://" + l.Addr().String()}, Rate: 400, Duration: 300 * time.Millisecond, Unstreamed: 0.3}
	for _, c.Features = range []float64{0, 0.8} {
		if got := run(t, c).Group(Ordinary); got.Answered != got.Sent {
			t.Errorf("%+v: %v", got.Counts, got.Reasons)
		}
		seen.Lock()
		for _, sign := range []string{`"tools"`, `"tool_call_id"`, `"json_schema"`, `"json_object"`, `"stop"`, `"reasoning_effort"`, `"image_url"`, "\xf9", "\xfa"} {
			if found := bytes.Contains(seen.traffic, []byte(sign)); found != (c.Features > 0) {
				t.Errorf("with a share of %g, it is %t that the traffic has %q", c.Features, found, sign)
			}
		}
		seen.Unlock()
	}
}

// A watchedEngine keeps every prompt and answer.
type watchedEngine struct {
	inference.Engine
	sync.Mutex
	traffic []byte
}

func (e *watchedEngine) Start(x *link.Exchange, emit func(*link.Piece)) func() {
	keep := func(text []byte) {
		e.Lock()
		defer e.Unlock()
		e.traffic = append(e.traffic, text...)
	}
	keep(x.Prompt)
	return e.Engine.Start(x, func(p *link.Piece) { keep(p.Text); emit(p) })
}

func TestNoSpoiledAnswerCounts(t *testing.T) {
	t.Run("http1", func(t *testing.T) { noSpoiledAnswerCounts(t, 0) })
	t.Run("http2", func(t *testing.T) { noSpoiledAnswerCounts(t, 4) })
}

func noSpoiledAnswerCounts(t *testing.T, streams int) {
	serve := func(t *testing.T, spoil func(*release)) Config {
		c := serve(t, spoil)
		c.Streams = streams
		return c
	}
	last := func(spoil func(*release)) func(*release) {
		return func(r *release) {
			if r.Finish != wire.Open {
				spoil(r)
			}
		}
	}
	for reason, spoil := range map[string]func(*release){
		"text without a receipt":             last(func(r *release) { r.receipt = noReceipt }),
		"an answer of the wrong length":      last(func(r *release) { r.Usage.Completion-- }),
		"a malformed event":                  last(func(r *release) { r.Text[0] = 0xf0 }),
		"stream aborted with an error event": last(func(r *release) { r.Finish = wire.Aborted }),
		"status 429": func(r *release) {
			*r = release{Piece: link.Piece{Finish: wire.Overloaded},
				receipt: noReceipt}
		},
	} {
		if got := run(t, serve(t, spoil)).Group(Ordinary); got.Answered > 0 || got.Reasons[reason] == 0 {
			t.Errorf("want %q, got %+v: %v", reason, got.Counts, got.Reasons)
		}
	}

	for old, new := range map[string]string{"é": "è",
		`"prompt_tokens":0,"completion_tokens"`: `"completion_tokens":0,"prompt_tokens"`} {
		if got := run(t, rewriting(t, serve(t, honest), old,
			new)).Group(Ordinary); got.Reasons["an invalid receipt"] != got.Sent {
			t.Errorf("with %s in place of %s: %+v: %v", new, old, got.Counts, got.Reasons)
		}
	}

	c := serve(t, func(r *release) {
		if r.Finish == wire.Open {
			r.receipt = noReceipt
		}
	})
	c.EveryRelease, c.Unstreamed = true, 0
	if n := run(t, c).Counts(); n.Wrong != n.Sent {
		t.Errorf("with a release that lacks its receipt: %+v", n)
	}

	c = serve(t, func(r *release) { r.receipt, r.Finish = noReceipt, wire.Aborted })
	c.EveryRelease, c.Unstreamed = true, 0
	if n := run(t, c).Counts(); n.Wrong != n.Sent {
		t.Errorf("with such a release, and then an abort: %+v", n)
	}

	c.Links = []string{standardServer(t, func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		http.Error(w, "An answer.", http.StatusCreated)
	})}
	if n := run(t, c).Counts(); n.Wrong != n.Sent {
		t.Errorf("with a status that is no error: %+v", n)
	}
}

func TestAShortAnswerIsRightOnlyIfItFillsTheContext(t *testing.T) {
	context := nodetest.Model("nano").Context
	for total, right := range map[uint32]bool{context - 1: false, context: true, context + 1: false} {
		n := run(t, serve(t, func(r *release) {
			if r.Finish != wire.Open {
				r.Usage.Completion--
				r.Usage.Prompt = total - r.Usage.Completion
			}
		})).Counts()
		if right && n.Answered != n.Sent || !right && n.Wrong != n.Sent {
			t.Errorf("with %d tokens in a context of %d: %+v", total, context, n)
		}
	}
}

func TestWaitingForAConnectionIsLatency(t *testing.T) {
	c := serve(t, func(r *release) { r.delay = 10 * time.Millisecond })
	c.Connections, c.Unstreamed = 1, 0
	got := run(t, c).Group(Ordinary)
	if least := time.Duration(got.Sent)*20*time.Millisecond - c.Duration; got.Answered != got.Sent || got.Total.At(100) < least || got.WorstSecond() < least {
		t.Errorf("%+v, the slowest in %v; want at least %v", got.Counts, got.Total.At(100), least)
	}
	if most := int64(c.Duration / (20 * time.Millisecond)); got.Completed > most {
		t.Errorf("%d completed in time, where at most %d can", got.Completed, most)
	}
	if got.Gap.At(50) < 5*time.Millisecond || got.FirstToken.At(50) >= got.Total.At(50) {
		t.Errorf("the medians are: gap %v, first token %v, total %v", got.Gap.At(50), got.FirstToken.At(50), got.Total.At(50))
	}
}

func TestUnrulyClientsDoEverythingAndAreCountedApart(t *testing.T) {
	c := serve(t, honest)
	c.Unruly, c.Rate = 0.7, 500
	r := run(t, c)
	ordinary, unruly := r.Group(Ordinary), r.Group(Unruly)
	if ordinary.Answered != ordinary.Sent || unruly.Wrong > 0 || unruly.Answered == 0 || len(unruly.Reasons) != 5 {
		t.Errorf("ordinary %+v; unruly %+v: %v", ordinary.Counts, unruly.Counts, unruly.Reasons)
	}
}

func TestSilenceTimesOutAndARunCanBeStopped(t *testing.T) {
	silent := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	}))
	defer silent.Close()
	c := Config{Links: []string{silent.URL}, Rate: 100, Duration: 100 * time.Millisecond, Timeout: 200 * time.Millisecond}
	if n := run(t, c).Counts(); n.Failed != n.Sent {
		t.Errorf("%+v", n)
	}

	ctx, stop := context.WithCancel(t.Context())
	c.Duration, c.Timeout, c.Progress = time.Hour, time.Hour, func(Counts) { stop() }
	if r, err := Run(ctx, c); err != nil || r.Counts().Sent > 0 || r.Seconds > 100 || r.Group(Ordinary).FirstToken.At(100) < 500*time.Millisecond {
		t.Errorf("%+v, with a longest wait of %v", r, r.Group(Ordinary).FirstToken.At(100))
	}
}

func TestTheTimeThatStoppingTakesIsNoDelayOfTheServers(t *testing.T) {
	hungUp := make(chan time.Time, 1)
	server := httptest.NewUnstartedServer(nil)
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			hungUp <- time.Now()
		}
	}
	server.StartTLS()
	defer server.Close()

	// The only client stops the run from within its handshake, and is then slow to notice.
	ctx, stop := context.WithCancel(t.Context())
	began, stopped := time.Now(), time.Time{}
	slow := &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(tls.ConnectionState) error {
		stop()
		stopped = <-hungUp
		time.Sleep(2 * stopped.Sub(began))
		return nil
	}}
	rate := 0.8 / overlap.Seconds() // too low for a connection to be opened ahead of the run
	r, err := Run(ctx, Config{Links: []string{server.URL}, TLS: slow, Connections: 1, Rate: rate, Duration: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	if got, most := r.Group(Ordinary).FirstToken.At(100), stopped.Sub(r.Start); got == 0 || got > most+most/100 {
		t.Errorf("a stream waited %v, in a run of %v", got, most)
	}
}

func TestWhatIsReadWhileStoppingIsNotTimed(t *testing.T) {
	ours, theirs := net.Pipe()
	defer theirs.Close()
	go io.WriteString(theirs, "a token, read late because thousands of connections are closing")
	ctx, stop := context.WithCancel(t.Context())
	stop()
	if n, err := (&conn{Conn: ours, ctx: ctx, timeout: time.Hour}).Read(make([]byte, 100)); n > 0 || err == nil {
		t.Errorf("read %d bytes: %v", n, err)
	}
}

func TestIdleConnectionsThatTheServerClosedCostNoRequest(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		w.WriteHeader(http.StatusTooManyRequests)
	}))
	const rate = 101
	var accepted atomic.Int32
	server.Config.ConnState = func(c net.Conn, state http.ConnState) {
		if state == http.StateNew && accepted.Add(1) <= int32(rate*overlap.Seconds()) { // those opened ahead of the run
			c.Close()
		}
	}
	server.Start()
	defer server.Close()
	c := Config{Links: []string{server.URL}, Rate: rate, Start: time.Now().Add(2 * time.Second), Duration: 200 * time.Millisecond}
	if got := run(t, c).Group(Ordinary); got.Refused != got.Sent {
		t.Errorf("%+v: %v", got.Counts, got.Reasons)
	}
}

func TestResultsMergeAsIfFromOneGenerator(t *testing.T) {
	start := time.Now()
	whole, parts := newResult(start), []*Result{newResult(start), newResult(start)}
	for i := range 1000 {
		s := &sample{outcome: outcome(i % 7 / 5), reason: "r", tokens: i, stream: true, first: 1e6, gap: 2e6, total: time.Duration(i*i) * 1e3}
		whole.Group(Ordinary).record(i%3, s)
		parts[i/900].Group(Ordinary).record(i%3, s)
	}
	encode := func(results ...*Result) *bytes.Buffer {
		var b bytes.Buffer
		for _, r := range results {
			json.NewEncoder(&b).Encode(r)
		}
		return &b
	}
	merged, err := Merged(encode(parts...))
	if err != nil || encode(merged).String() != encode(whole).String() {
		t.Errorf("%v; got %s, want %s", err, encode(merged), encode(whole))
	}
	if _, err := Merged(encode(whole, newResult(start.Add(time.Minute)))); err == nil {
		t.Error("runs at different times were merged")
	}
}

func TestALargePoolDialsFromSeveralAddresses(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux answers on all of 127/8")
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	address := l.Addr().String()
	p := &pool{generator: &generator{ctx: t.Context(), Config: Config{Timeout: time.Minute}}, url: &url.URL{Scheme: "http", Host: address}, address: address, limit: 50_000}
	sources := map[string]bool{}
	for range 8 {
		conn, _, err := p.dial()
		if err != nil {
			t.Fatal(err)
		}
		sources[conn.LocalAddr().(*net.TCPAddr).IP.String()] = true
		conn.Close()
	}
	if len(sources) != 4 {
		t.Error(sources)
	}
}

// FuzzReadResponse holds that a body is read as net/http reads it, whenever both read one.
func FuzzReadResponse(f *testing.F) {
	f.Add("HTTP/1.1 200 OK\r\nContent-Length: 2\r\nTapseal-Receipt: r\r\n\r\nhi")
	f.Add(fmt.Sprintf("HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n1\r\na\r\n1000\r\n%4096s\r\n0\r\n\r\n", ""))
	f.Fuzz(func(t *testing.T, response string) {
		in := bufio.NewReader(strings.NewReader(response))
		h, err := readHead(in)
		if err != nil {
			return
		}
		got, err := readBody(in, h, nil, nil)
		twin, twinErr := http.ReadResponse(bufio.NewReader(strings.NewReader(response)), nil)
		if err != nil || twinErr != nil || twin.StatusCode != 200 {
			return
		}
		if want, err := io.ReadAll(twin.Body); err == nil && !bytes.Equal(got, want) {
			t.Fatalf("read %q, not %q", got, want)
		}
	})
}

// The time that the pace should have taken would otherwise be left out of the latency, and hide a delay.
func TestAServerThatIsFasterThanItsPaceFailsTheRun(t *testing.T) {
	c := serve(t, honest)
	c.Pace = 1
	if r := run(t, c); r.Counts().Wrong == 0 || r.Group(Ordinary).Reasons["an answer that came faster than the stated pace"] == 0 {
		t.Errorf("%+v: %v", r.Counts(), r.Group(Ordinary).Reasons)
	}
}
