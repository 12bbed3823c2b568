package api_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"runtime"
	"runtime/metrics"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/monitor"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/lab/openaiclient"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

// A framedClient speaks HTTP/2 a frame at a time, so that it can do what no library would.
type framedClient struct {
	*http2.Framer
	t       *testing.T
	conn    net.Conn
	block   bytes.Buffer
	encoder *hpack.Encoder
}

// dialHTTP2 returns a client whose settings the server has acknowledged.
func (s *stage) dialHTTP2(settings ...http2.Setting) *framedClient {
	conn, in := s.dial(http2.ClientPreface)
	return greet(s.T, conn, in, settings...)
}

// greet exchanges settings on a connection that has had its preface.
func greet(t *testing.T, conn net.Conn, in io.Reader, settings ...http2.Setting) *framedClient {
	c := &framedClient{Framer: http2.NewFramer(conn, in), t: t, conn: conn}
	c.encoder, c.ReadMetaHeaders, c.AllowIllegalWrites = hpack.NewEncoder(&c.block), hpack.NewDecoder(4096, nil), true
	c.WriteSettings(settings...)
	next[*http2.SettingsFrame](c)
	next[*http2.WindowUpdateFrame](c)
	next[*http2.SettingsFrame](c)
	return c
}

func window(size uint32) http2.Setting {
	return http2.Setting{ID: http2.SettingInitialWindowSize, Val: size}
}

// next returns the server's next frame, which must be an F.
func next[F http2.Frame](c *framedClient) F {
	c.t.Helper()
	frame, err := c.ReadFrame()
	f, ok := frame.(F)
	if !ok || err != nil {
		c.t.Fatalf("got %v, %v; want a %T", frame, err, f)
	}
	return f
}

// headers sends pairs of names and values.
func (c *framedClient) headers(id uint32, last bool, fields ...string) {
	c.block.Reset()
	for f := range slices.Chunk(fields, 2) {
		c.encoder.WriteField(hpack.HeaderField{Name: f[0], Value: f[1]})
	}
	c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: c.block.Bytes(), EndHeaders: true, EndStream: last})
}

// begin sends the headers of a request for an answer.
func (c *framedClient) begin(id uint32, fields ...string) {
	c.headers(id, false, append([]string{":method", "POST", ":scheme", "http", ":path", path + "?a=b"}, fields...)...)
}

func (c *framedClient) post(id uint32, body string) {
	c.begin(id)
	for part := range slices.Chunk([]byte(body), 16<<10) {
		c.WriteData(id, false, part)
	}
	c.WriteData(id, true, nil)
}

func (c *framedClient) wantStatus(id uint32, status int) {
	c.t.Helper()
	if f := next[*http2.MetaHeadersFrame](c); f.StreamID != id || f.PseudoValue("status") != strconv.Itoa(status) {
		c.t.Fatalf("stream %d got %v; want %d on stream %d", f.StreamID, f.Fields, status, id)
	}
}

func (c *framedClient) wantReset(id uint32, code http2.ErrCode) {
	c.t.Helper()
	if f := next[*http2.RSTStreamFrame](c); f.StreamID != id || f.ErrCode != code {
		c.t.Fatalf("stream %d was reset with %v; want %v on stream %d", f.StreamID, f.ErrCode, code, id)
	}
}

// wantSilence checks that the connection works, and that nothing else is on its way.
func (c *framedClient) wantSilence() {
	c.t.Helper()
	for range 2 { // the first answer may lead a write that has more
		c.WritePing(false, [8]byte{})
		next[*http2.PingFrame](c)
	}
}

func TestManyStreamsOnOneConnectionEachGetTheirOwnAnswer(t *testing.T) {
	const streams, pieces = 200, 30
	piece := func(call, i int) string { return strings.Repeat(strconv.Itoa(call)+" ", 1+i*i) }
	address := openaitest.Serve(t, func(c *api.Call) (func(wire.FinishReason), error) {
		go func() {
			for i := range pieces {
				openaitest.To(c).Release(&link.Piece{Text: []byte(piece(int(c.Request.MaxTokens), i))}, nil)
				time.Sleep(time.Duration(i%3) * time.Millisecond)
			}
			openaitest.To(c).Release(&link.Piece{Finish: wire.Stop}, nil)
		}()
		return func(wire.FinishReason) {}, nil
	}, api.Options{ClientTimeout: time.Minute})
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	// Both windows run out again and again.
	config := &http.HTTP2Config{MaxReceiveBufferPerStream: 5000, MaxReceiveBufferPerConnection: 64 << 10}
	client := http.Client{Transport: &http.Transport{Protocols: &protocols, HTTP2: config, MaxConnsPerHost: 1}}
	failures := make(chan error)
	for n := 1; n <= streams; n++ {
		go func() {
			body := strings.Replace(streamed, "{", `{"max_tokens":`+strconv.Itoa(n)+","+strings.Repeat(" ", n*n), 1)
			r, err := client.Post("http://"+address+path, "", strings.NewReader(body))
			if err == nil {
				got, _ := io.ReadAll(r.Body)
				var want strings.Builder
				for i := range pieces {
					want.WriteString(piece(n, i))
				}
				if a, err := openaiclient.ReadAnswer(got); err != nil || !a.Done || string(a.Text) != want.String() {
					t.Errorf("stream %d got %.200q: %v", n, got, err)
				}
			}
			failures <- err
		}()
	}
	for range streams {
		if err := await(t, failures); err != nil {
			t.Error(err)
		}
	}
}

func TestAStreamKeepsToItsWindowAndHoldsUpNoOther(t *testing.T) {
	s := newStage(t, api.Options{ClientTimeout: time.Minute})
	c := s.dialHTTP2(window(10))
	wantData := func(id uint32, size int) {
		t.Helper()
		if f := next[*http2.DataFrame](c); f.StreamID != id || len(f.Data()) != size {
			t.Fatalf("got %v, want %d bytes on stream %d", f, size, id)
		}
		c.wantSilence()
	}
	for _, id := range []uint32{1, 3} {
		c.post(id, streamed)
		openaitest.To(await(t, s.calls)).Release(&link.Piece{Text: []byte("a")}, nil)
		c.wantStatus(id, 200)
		wantData(id, 10)
	}
	c.WriteSettings(window(4)) // which leaves both windows at -6
	next[*http2.SettingsFrame](c)
	c.WriteWindowUpdate(3, 9)
	wantData(3, 3)
}

func TestAStreamWhoseWindowStaysShutIsASlowReader(t *testing.T) {
	registry := new(monitor.Metrics)
	s := newStage(t, api.Options{MaxCalls: 1, ClientTimeout: time.Second, Metrics: registry})
	c := s.dialHTTP2(window(0))
	c.post(1, streamed)
	openaitest.To(await(t, s.calls)).Release(&link.Piece{Text: []byte("a")}, nil)
	c.wantStatus(1, 200)
	c.wantReset(1, http2.ErrCodeCancel)
	if why := await(t, s.cancels); why != wire.SlowReader {
		t.Error(why)
	}
	awaitMetric(t, registry, "tapseal_http_calls", 0)
	c.wantSilence()
}

func TestAStalledUploadIsTimedOutButAWaitingStreamIsNot(t *testing.T) {
	s := newStage(t, api.Options{ClientTimeout: time.Second})
	c := s.dialHTTP2()
	c.post(1, unstreamed)
	call := await(t, s.calls)
	c.begin(3, "expect", "100-continue")
	c.wantStatus(3, 100)
	c.WriteData(3, false, []byte("{"))
	c.wantStatus(3, 408)
	next[*http2.DataFrame](c)
	c.WriteData(3, true, []byte("}")) // which comes too late
	openaitest.To(call).Release(&link.Piece{Text: []byte("a"), Finish: wire.Stop}, nil)
	c.wantStatus(1, 200)
}

func TestAMalformedRequestCostsOnlyItsOwnStream(t *testing.T) {
	registry := new(monitor.Metrics)
	s := newStage(t, api.Options{Metrics: registry})
	c, id := s.dialHTTP2(), uint32(1)
	length := func(off int) string { return strconv.Itoa(len(streamed) + off) }
	for _, fields := range [][]string{
		{"content-length", length(1)},
		{"content-length", length(-1)},
		{"content-length", length(0), "content-length", length(0)},
		{"content-length", "-1"},
		{"transfer-encoding", "chunked"},
		{"Capital", "a"},
		{"authorization", "a\r\nb"},
		{":path", path},
	} {
		c.begin(id, fields...)
		c.WriteData(id, true, []byte(streamed))
		c.wantReset(id, http2.ErrCodeProtocol)
		id += 2
	}
	c.begin(id, slices.Repeat([]string{"a", strings.Repeat("b", 1000)}, 20)...)
	c.wantStatus(id, http.StatusRequestHeaderFieldsTooLarge)
	awaitMetric(t, registry, "tapseal_http_calls", 0)
	if len(s.calls) > 0 {
		t.Error("the backend was called")
	}
}

func TestAConnectionThatBreaksTheProtocolIsClosedAndItsCallsAreCancelled(t *testing.T) {
	for name, offend := range map[string]func(*framedClient){
		"an id that is used again": func(c *framedClient) { c.begin(3) },
		"an id that goes back":     func(c *framedClient) { c.begin(1) },
		"an even id":               func(c *framedClient) { c.begin(4) },
		"data before headers":      func(c *framedClient) { c.WriteData(5, true, nil) },
		"a frame that is too long": func(c *framedClient) { c.conn.Write([]byte("\x00\x40\x01\x00\x00\x00\x00\x00\x03")) },
		"a window that overflows":  func(c *framedClient) { c.WriteWindowUpdate(0, 1<<31-1) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, api.Options{})
			c := s.dialHTTP2()
			c.post(3, streamed)
			await(t, s.calls)
			offend(c)
			if f := next[*http2.GoAwayFrame](c); f.ErrCode == http2.ErrCodeNo || f.LastStreamID != 3 {
				t.Error(f)
			}
			if _, err := c.ReadFrame(); err != io.EOF || await(t, s.cancels) != wire.ClientGone {
				t.Error(err)
			}
		})
	}
}

func TestAConnectionHasALimitedNumberOfStreams(t *testing.T) {
	c := newStage(t, api.Options{ClientTimeout: time.Minute}).dialHTTP2()
	for i := range uint32(251) {
		c.begin(2*i + 1)
	}
	c.wantReset(501, http2.ErrCodeRefusedStream)
}

func TestCancellingStreamsDoesNotLetAClientStartCallsWithoutLimit(t *testing.T) {
	const burst, more, rate = 250, 251, 500
	for name, cancel := range map[string]func(*framedClient, uint32){
		"by the client": func(c *framedClient, id uint32) { c.WriteRSTStream(id, http2.ErrCodeCancel) },
		"by the server": func(c *framedClient, id uint32) { c.WriteWindowUpdate(id, 0) },
	} {
		s := newStage(t, api.Options{})
		c, began := s.dialHTTP2(), time.Now()
		for i := range uint32(burst + more) {
			c.post(2*i+1, streamed)
			await(t, s.calls)
			cancel(c, 2*i+1)
			await(t, s.cancels)
		}
		if took := time.Since(began); took < (more-1)*time.Second/rate {
			t.Errorf("%d streams were cancelled %s in %v", burst+more, name, took)
		}
	}
}

func TestARequestThatArrivesWithItsCancellationIsNeverStarted(t *testing.T) {
	s := newStage(t, api.Options{})
	c := s.dialHTTP2()
	c.conn.Write([]byte(framedRequest(1) + http2Frame(3, 0, 1, "\x00\x00\x00\x08") + framedRequest(3)))
	openaitest.To(await(t, s.calls)).Fail(openai.ErrUnavailable)
	c.wantStatus(3, http.StatusServiceUnavailable)
	if len(s.calls)+len(s.cancels) > 0 {
		t.Error("both were started")
	}
}

// framedRequest returns the headers and the body of a request.
func framedRequest(id byte) string {
	return http2Frame(1, 4, id, "\x83\x86\x04\x0d/v1/responses") + http2Frame(0, 1, id, `{"model":"nano","input":"a","stream":true}`)
}

// No limit of the server's counts a stream that has been refused, so it must not keep what its client sent.
func TestARefusalThatWaitsForAWindowKeepsNothingOfItsRequest(t *testing.T) {
	s, long := newStage(t, api.Options{ClientTimeout: time.Minute}), strings.Repeat("x", 5000)
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	for range 10 {
		c := s.dialHTTP2(window(0))
		for id := uint32(1); id < 500; id += 2 {
			c.headers(id, true, ":method", long, ":scheme", "http", ":path", path, "authorization", long, "tapseal-receipts", long)
			c.wantStatus(id, http.StatusMethodNotAllowed)
		}
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	if kept := int64(after.HeapAlloc - before.HeapAlloc); kept > 8<<20 {
		t.Errorf("they keep %d MiB", kept>>20)
	}
}

func TestAcknowledgementsDoNotPileUp(t *testing.T) {
	pings := []byte(strings.Repeat(http2Frame(6, 0, 0, "12345678"), 1000))
	for name, o := range map[string]api.Options{
		"if they are not read": {ClientTimeout: time.Second},
		"before a tick":        {UntilTick: func() time.Duration { return time.Hour }},
	} {
		c := newStage(t, o).dialHTTP2()
		var err error
		for err == nil {
			_, err = c.conn.Write(pings)
		}
		if err.(net.Error).Timeout() {
			t.Errorf("%s: the client was not hung up on", name)
		}
	}
}

func TestALargeRequestHoldsUpNoOtherStreamAndCostsNothingOnceCancelled(t *testing.T) {
	entered, proceed := make(chan struct{}, 1000), make(chan struct{})
	registry := new(monitor.Metrics)
	s := &stage{T: t, address: openaitest.Serve(t, func(c *api.Call) (func(wire.FinishReason), error) {
		if len(c.Request.Prompt) > 300<<10 {
			entered <- struct{}{}
			<-proceed
		}
		return nil, openai.ErrUnavailable
	}, api.Options{Metrics: registry})}
	c, id := s.dialHTTP2(), uint32(1)
	large := strings.Replace(unstreamed, "hi", strings.Repeat("x", 300<<10), 1)
	for range (runtime.GOMAXPROCS(0) + 1) / 2 { // every place for large requests
		c.post(id, large)
		await(t, entered)
		id += 2
	}
	c.post(id, large)
	c.wantSilence() // so that it is waiting for a place
	c.WriteRSTStream(id, http2.ErrCodeCancel)
	c.post(id+2, unstreamed)
	c.wantStatus(id+2, http.StatusServiceUnavailable)
	close(proceed)
	awaitMetric(t, registry, "tapseal_http_calls", 0)
	awaitMetric(t, registry, "tapseal_http_large_body_bytes", 0)
	if len(entered) > 0 {
		t.Error("the cancelled request was started")
	}
}

func TestUnderAScheduleAPingIsAnsweredOnATick(t *testing.T) {
	waiting, tick := make(chan struct{}, 100), make(chan struct{})
	s := newStage(t, api.Options{UntilTick: func() time.Duration {
		waiting <- struct{}{}
		<-tick
		return 0
	}})
	c := s.dialHTTP2()
	c.WritePing(false, [8]byte{})
	await(t, waiting)
	// A cancellation must not wake a writer either.
	c.post(1, streamed)
	await(t, s.calls)
	c.WriteRSTStream(1, http2.ErrCodeCancel)
	await(t, s.cancels)
	c.conn.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
	if f, err := c.ReadFrame(); err == nil {
		t.Errorf("%v came before the tick", f)
	}
	c.conn.SetReadDeadline(time.Now().Add(30 * time.Second))
	close(tick)
	next[*http2.PingFrame](c)
}

func TestUnderAScheduleBreakingTheProtocolBringsNoResponseForward(t *testing.T) {
	tick := make(chan struct{})
	defer close(tick)
	c := newStage(t, api.Options{UntilTick: func() time.Duration { <-tick; return 0 }}).dialHTTP2()
	c.headers(1, true, ":method", "GET", ":scheme", "http", ":path", "/elsewhere")
	c.WritePing(false, [8]byte{})
	c.WriteData(3, true, nil)
	next[*http2.GoAwayFrame](c)
}

func TestAServerThatStopsEndsItsStreamsAndSaysSo(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	calls, served := make(chan *api.Call, 1), make(chan error)
	backend := openaitest.Backend(func(c *api.Call) (func(wire.FinishReason), error) {
		calls <- c
		return func(wire.FinishReason) {}, nil
	})
	go func() { served <- api.Serve(ctx, l, backend, api.Options{Drain: time.Minute}) }()
	c := (&stage{T: t, address: l.Addr().String()}).dialHTTP2()
	c.post(1, unstreamed)
	call := await(t, calls)
	stop()
	c.wantSilence()
	openaitest.To(call).Release(&link.Piece{Text: []byte("a"), Finish: wire.Stop}, nil)
	c.wantStatus(1, 200)
	if !next[*http2.DataFrame](c).StreamEnded() || next[*http2.GoAwayFrame](c).ErrCode != http2.ErrCodeNo || await(t, served) != nil {
		t.Error("it did not end cleanly")
	}
}

// FuzzFrames holds that whatever frames a client sends, its calls end and its room comes back once it has left.
func FuzzFrames(f *testing.F) {
	f.Add(framedRequest(1) + framedRequest(3) + http2Frame(3, 0, 1, "\x00\x00\x00\x08") + http2Frame(8, 0, 3, "\x00\x00\x00\x01"))
	f.Add(http2Frame(4, 0, 0, "\x00\x04\x00\x00\x00\x01") + framedRequest(1) + http2Frame(1, 5, 3, "\x82\x86\x84") + http2Frame(1, 5, 1, ""))
	f.Add(http2Frame(1, 4, 1, "\x83\x86\x04\x0d/v1/responses\x5c\x012") + http2Frame(0, 8, 1, "\x01{ ") + http2Frame(6, 0, 0, "12345678"))
	var open atomic.Int64
	registry := new(monitor.Metrics)
	address := openaitest.Serve(f, func(c *api.Call) (func(wire.FinishReason), error) {
		open.Add(1)
		openaitest.To(c).Release(&link.Piece{Text: []byte("a")}, nil)
		return func(wire.FinishReason) { open.Add(-1) }, nil
	}, api.Options{Metrics: registry})
	f.Fuzz(func(t *testing.T, frames string) {
		conn, in := (&stage{T: t, address: address}).dial(http2.ClientPreface + http2Frame(4, 0, 0, "") + frames)
		conn.(*net.TCPConn).SetLinger(0) // or the machine would run out of ports
		conn.CloseWrite()
		io.Copy(io.Discard, in)
		awaitMetric(t, registry, "tapseal_http_connections", 0)
		if open.Load() != 0 || metric(t, registry, "tapseal_http_calls") != 0 {
			t.Errorf("%d calls were not cancelled, and %v have their room", open.Load(), metric(t, registry, "tapseal_http_calls"))
		}
	})
}

// No limit of the server's counts a stream that has been reset, and its connection may be read only slowly for a long time.
func TestStreamsThatWereResetKeepNothingOfTheirBodies(t *testing.T) {
	if longtest.Race() {
		t.Skip("pools then drop a quarter of their buffers, and the heap would count that garbage")
	}
	s := newStage(t, api.Options{})
	var frames bytes.Buffer
	flood := &framedClient{Framer: http2.NewFramer(&frames, nil)}
	flood.encoder = hpack.NewEncoder(&flood.block)
	for id := uint32(1); id < 2000; id += 2 {
		flood.post(id, "{")
		flood.WriteRSTStream(id, http2.ErrCodeCancel)
	}
	heap := func() int64 {
		runtime.GC()
		runtime.GC() // which empties the pools

		live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}} // without the garbage that the server has made since
		metrics.Read(live)
		return int64(live[0].Value.Uint64())
	}
	before := heap()
	for range 10 {
		s.dialHTTP2().conn.Write(frames.Bytes())
	}
	time.Sleep(300 * time.Millisecond) // if this is too short or too long, the test is only more lenient
	if kept := heap() - before; kept > 2<<20 {
		t.Errorf("they keep %d MiB", kept>>20)
	}
}

// In mid-stream a piece is framed as soon as it is written, unless a window is in its way.
func TestPiecesInMidStreamKeepToBothWindowsAndToTheirOrder(t *testing.T) {
	for name, limit := range map[string]struct{ stream, id uint32 }{"the stream's": {2000, 1}, "the connection's": {1 << 20, 0}} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, api.Options{ClientTimeout: time.Minute})
			c := s.dialHTTP2(window(limit.stream))
			c.post(1, streamed)
			answer := openaitest.To(await(t, s.calls))
			var want, got []byte
			release := func(i int) {
				text := bytes.Repeat([]byte{'a' + byte(i%26)}, 1+i*i%400)
				answer.Release(&link.Piece{Text: text}, nil)
				want = append(want, text...)
			}
			room, i := int(min(limit.stream, 65535)), 0
			for ; len(got) < room; i++ {
				release(i)
				if i == 0 {
					c.wantStatus(1, 200)
				}
				got = append(got, next[*http2.DataFrame](c).Data()...)
			}
			release(i)
			c.wantSilence()
			if len(got) != room {
				t.Fatalf("got %d bytes in a window of %d", len(got), room)
			}
			c.WriteWindowUpdate(limit.id, 1<<20)
			for range 50 {
				i++
				release(i)
			}
			answer.Release(&link.Piece{Finish: wire.Stop}, nil)
			for ended := false; !ended; {
				f := next[*http2.DataFrame](c)
				got, ended = append(got, f.Data()...), f.StreamEnded()
			}
			if a, err := openaiclient.ReadAnswer(got); err != nil || !bytes.Equal(a.Text, want) {
				t.Errorf("got %.200q: %v", got, err)
			}
		})
	}
}
