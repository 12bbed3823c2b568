package api_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/lab/openaiclient"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

const (
	unstreamed = `{"model":"nano","messages":[{"role":"user","content":"hi"}]}`
	streamed   = `{"model":"nano","messages":[{"role":"user","content":"hi"}],"stream":true}`
	path       = "/v1/chat/completions"
)

// A stage is a running server whose backend is the test itself, which receives each call and answers it.
type stage struct {
	*testing.T
	address, url string
	client       *http.Client
	tls          *tls.Config // for clients, if the server has TLS
	calls        chan *api.Call
	cancels      chan wire.FinishReason
}

func newStage(t *testing.T, o api.Options) *stage {
	s := &stage{T: t, calls: make(chan *api.Call, 100), cancels: make(chan wire.FinishReason, 100)}
	s.address = openaitest.Serve(t, func(c *api.Call) (func(wire.FinishReason), error) {
		s.calls <- c
		return func(why wire.FinishReason) { s.cancels <- why }, nil
	}, o)
	s.url, s.client = "http://"+s.address, &http.Client{Transport: new(http.Transport)}
	return s
}

// newTLSStage is newStage over HTTPS.
func newTLSStage(t *testing.T, o api.Options) *stage {
	server, client := certificates()
	o.TLS = server
	s := newStage(t, o)
	s.url, s.tls, s.client.Transport = "https://"+s.address, client, &http.Transport{TLSClientConfig: client.Clone()}
	return s
}

// certificates returns the TLS settings of a server, and of a client that trusts it.
func certificates() (server, client *tls.Config) {
	donor := httptest.NewTLSServer(nil) // only its certificate is used
	defer donor.Close()
	roots := donor.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	return &tls.Config{Certificates: donor.TLS.Certificates}, &tls.Config{RootCAs: roots, ServerName: "127.0.0.1"}
}

// withAndWithoutTLS runs a test over HTTP/1.1 twice.
func withAndWithoutTLS(t *testing.T, o api.Options, test func(*stage)) {
	t.Run("http1", func(t *testing.T) { test(newStage(t, o)) })
	t.Run("http1+tls", func(t *testing.T) { test(newTLSStage(t, o)) })
}

// overEachProtocol runs a test over HTTP/1.1 and HTTP/2, each with and without TLS.
func overEachProtocol(t *testing.T, o api.Options, test func(*stage)) {
	withAndWithoutTLS(t, o, test)
	overHTTP2 := func(s *stage) {
		protocols := new(http.Protocols)
		protocols.SetHTTP2(s.tls != nil)
		protocols.SetUnencryptedHTTP2(s.tls == nil)
		s.client.Transport.(*http.Transport).Protocols = protocols
		test(s)
	}
	t.Run("http2", func(t *testing.T) { overHTTP2(newStage(t, o)) })
	t.Run("http2+tls", func(t *testing.T) { overHTTP2(newTLSStage(t, o)) })
}

func await[T any](t *testing.T, c <-chan T) (v T) {
	t.Helper()
	select {
	case v = <-c:
	case <-time.After(30 * time.Second):
		t.Fatalf("no %T came", v)
	}
	return v
}

// post sends a request in the background, with pairs of header names and values.
func (s *stage) post(body string, header ...string) <-chan *http.Response {
	done := make(chan *http.Response, 1)
	request, _ := http.NewRequestWithContext(s.Context(), "POST", s.url+path, strings.NewReader(body))
	for ; len(header) > 0; header = header[2:] {
		request.Header.Set(header[0], header[1])
	}
	client := s.client
	go func() {
		if response, err := client.Do(request); err == nil {
			done <- response
		}
	}()
	return done
}

// A rawConn is a TCP or TLS connection.
type rawConn interface {
	net.Conn
	CloseWrite() error
}

// dial sends raw bytes, through TLS if the server has it.
func (s *stage) dial(request string) (rawConn, *bufio.Reader) {
	conn, err := net.Dial("tcp", s.address)
	if err != nil {
		s.Fatal(err)
	}
	s.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(30 * time.Second))
	if s.tls != nil {
		conn = tls.Client(conn, s.tls)
	}
	io.WriteString(conn, request)
	return conn.(rawConn), bufio.NewReader(conn)
}

func head(length int) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n", path, length)
}

func (s *stage) read(in *bufio.Reader) *http.Response {
	s.Helper()
	response, err := http.ReadResponse(in, nil)
	if err != nil {
		s.Fatal(err)
	}
	return response
}

func (s *stage) body(r *http.Response) string {
	s.Helper()
	body, err := io.ReadAll(r.Body)
	if err != nil {
		s.Fatal(err)
	}
	return string(body)
}

func (s *stage) wantError(r *http.Response, status int, code string) {
	s.Helper()
	var e struct {
		Error struct{ Message, Type, Code string }
	}
	body := s.body(r)
	if json.Unmarshal([]byte(body), &e) != nil || r.StatusCode != status || e.Error.Code != code || e.Error.Message == "" ||
		e.Error.Type == "" || r.Header.Get("Content-Type") != "application/json" || strings.Contains(body, "Secret") {
		s.Errorf("got %d %s, want %d %s", r.StatusCode, body, status, code)
	}
}

func TestReceiptsAndErrorsHaveTheirPlacesInAStream(t *testing.T) {
	for _, c := range []struct {
		receipts, first string
		reason          wire.FinishReason
		want            string
	}{
		{"", "", wire.Stop, "a|b|R2|[DONE]|"},
		{"", "R1", wire.Stop, "a|: tapseal-interim R1|b|R2|[DONE]|"},
		{openai.EveryRelease, "R1", wire.Stop, "a|R1|b|R2|[DONE]|"},
		{"", "", wire.Aborted, "a|b|R2|unavailable|"},
	} {
		overEachProtocol(t, api.Options{}, func(s *stage) {
			response := s.post(streamed, openai.ReceiptsHeader, c.receipts)
			call := await(s.T, s.calls)
			openaitest.To(call).Release(&link.Piece{Text: []byte("a")}, []byte(c.first))
			openaitest.To(call).Release(&link.Piece{Text: []byte("b"), Finish: c.reason}, []byte("R2"))
			openaitest.To(call).Release(&link.Piece{Text: []byte("late")}, nil)
			got := ""
			for event := range strings.SplitSeq(strings.TrimSuffix(s.body(await(s.T, response)), "\n\n"), "\n\n") {
				if a, err := openaiclient.ReadAnswer([]byte(event)); err == nil && !strings.Contains(event, "interim") {
					event = string(a.Text) + a.Receipt + a.ErrorCode
				}
				got += strings.TrimPrefix(event, "data: ") + "|"
			}
			if got != c.want || len(s.cancels) > 0 {
				s.Errorf("got %s and %d cancellations, want %s", got, len(s.cancels), c.want)
			}
		})
	}
}

func TestBadInputNeverReachesTheBackend(t *testing.T) {
	overEachProtocol(t, api.Options{MaxBody: func() int { return 1000 }, MaxTokens: 10}, func(s *stage) {
		s.wantError(await(s.T, s.post(`{"Secret`)), 400, "invalid_json")
		s.wantError(await(s.T, s.post("")), 400, "invalid_json")
		s.wantError(await(s.T, s.post(strings.Replace(streamed, "nano", "Secret", 1))), 404, "model_not_found")
		s.wantError(await(s.T, s.post(strings.Replace(streamed, "{", `{"max_tokens":0,`, 1))), 400, "invalid_value")
		s.wantError(await(s.T, s.post(strings.Replace(streamed, `"nano"`, `"example/plain-1.5B","stop":"Secret"`, 1))), 400, "unsupported_by_model")
		// These tools fit in the body, but not once their defaults are filled in.
		tools := strings.Repeat(`,{"function":{"name":"f"}}`, 20)
		s.wantError(await(s.T, s.post(strings.Replace(streamed, "{", `{"tools":[`+tools[1:]+"],", 1))), 413, "request_too_large")
		s.wantError(await(s.T, s.post(streamed, openai.ReceiptsHeader, "Secret")), 400, "invalid_header")
		s.wantError(await(s.T, s.post(streamed+strings.Repeat(" ", 1000))), 413, "request_too_large")
		must := func(r *http.Response, err error) *http.Response {
			if err != nil {
				s.Fatal(err)
			}
			return r
		}
		undeclared := io.MultiReader(strings.NewReader(streamed + strings.Repeat(" ", 1000)))
		s.wantError(must(s.client.Post(s.url+path, "", undeclared)), 413, "request_too_large")
		s.wantError(must(s.client.Get(s.url+"/Secret")), 404, "unknown_url")
		s.wantError(must(s.client.Get(s.url+"/v1/responses/Secret")), 404, "unknown_url")
		s.wantError(must(s.client.Get(s.url+"/v1/responses")), 405, "method_not_allowed")
		s.wantError(must(s.client.Get(s.url+path)), 405, "method_not_allowed")
		if len(s.calls) > 0 {
			s.Error("the backend was called")
		}
	})
}

func TestTheLargestBodyIsServedAndOneByteMoreIsNot(t *testing.T) {
	withAndWithoutTLS(t, api.Options{}, func(s *stage) {
		body := strings.Replace(unstreamed, "hi", strings.Repeat("x", openai.MaxBody-len(unstreamed)+2), 1)
		response := s.post(body)
		openaitest.To(await(s.T, s.calls)).Release(&link.Piece{Text: []byte("a"), Finish: wire.Stop}, nil)
		if r := await(s.T, response); r.StatusCode != 200 {
			s.Error(r.Status)
		}
		s.wantError(await(s.T, s.post(body+" ")), 413, "request_too_large")

		// Many clients read nothing until they have sent everything.
		conn, in := s.dial(head(len(body) + 1))
		if _, err := io.WriteString(conn, body+" "); err != nil {
			s.Fatal(err)
		}
		s.wantError(s.read(in), 413, "request_too_large")
	})
}

func TestAStalledClientIsTimedOutButAWaitingOneIsNot(t *testing.T) {
	s := newStage(t, api.Options{ClientTimeout: 500 * time.Millisecond})
	_, waiting := s.dial(head(len(streamed)) + streamed)
	call := await(t, s.calls)
	openaitest.To(call).Release(&link.Piece{Text: []byte("a")}, nil)

	_, in := s.dial(head(len(streamed)) + streamed[:10])
	s.wantError(s.read(in), 408, "request_timeout")
	_, in = s.dial(head(1)[:20])
	if _, err := io.ReadAll(in); err != nil {
		t.Errorf("a stalled head was not hung up on: %v", err)
	}

	openaitest.To(call).Release(&link.Piece{Text: []byte("b"), Finish: wire.Stop}, nil)
	if body := s.body(s.read(waiting)); !strings.HasSuffix(body, "[DONE]\n\n") {
		t.Errorf("got %s", body)
	}
}

func TestAClientThatLeavesIsCancelled(t *testing.T) {
	overEachProtocol(t, api.Options{}, func(s *stage) {
		response := s.post(streamed)
		openaitest.To(await(s.T, s.calls)).Release(&link.Piece{Text: []byte("a")}, nil)
		await(s.T, response).Body.Close()
		if why := await(s.T, s.cancels); why != wire.ClientGone {
			s.Error(why)
		}
	})
	s := newStage(t, api.Options{})
	conn, _ := s.dial(head(len(unstreamed)) + unstreamed)
	await(t, s.calls)
	conn.Close()
	if why := await(t, s.cancels); why != wire.ClientGone {
		t.Error(why)
	}
}

func TestASlowReaderOnAFullServerIsCancelledAndBlocksNobody(t *testing.T) {
	overEachProtocol(t, api.Options{MaxCalls: 1, ClientTimeout: time.Second}, func(s *stage) {
		s.post(streamed)
		call, text := await(s.T, s.calls), []byte(strings.Repeat("x", 32<<10))
		for tick, limit := time.Tick(time.Millisecond), time.After(30*time.Second); len(s.cancels) == 0; {
			select {
			case <-tick:
				openaitest.To(call).Release(&link.Piece{Text: text}, nil)
			case <-limit:
				s.Fatal("it was never cancelled")
			}
		}
		if why := <-s.cancels; why != wire.SlowReader {
			s.Error(why)
		}
	})
}

// disconnectedForNotReading returns what a client then reads, and how its reading ends.
func disconnectedForNotReading(s *stage) (body []byte, _ error) {
	if longtest.Race() && testing.Short() {
		s.Skip("left to .ci/long")
	}
	posted := s.post(streamed)
	call := await(s.T, s.calls)
	openaitest.To(call).Release(&link.Piece{Text: []byte("a")}, nil)
	response := await(s.T, posted)
	defer response.Body.Close()
	openaitest.To(call).Release(&link.Piece{Text: []byte(strings.Repeat("x", 24<<20))}, nil) // more than the kernel takes
	if why := await(s.T, s.cancels); why != wire.SlowReader {
		s.Error(why)
	}
	return io.ReadAll(response.Body)
}

func TestAClientThatIsDisconnectedCannotTakeItsStreamForWhole(t *testing.T) {
	overEachProtocol(t, api.Options{MaxCalls: 1, ClientTimeout: time.Second}, func(s *stage) {
		if _, err := disconnectedForNotReading(s); err == nil {
			s.Error("its body ends with no error")
		}
	})
}

// The kernel takes far more than the server would keep, and only it knows that the client is not reading.
func TestAClientIsBehindBeforeTheKernelsBufferIsFull(t *testing.T) {
	s := newStage(t, api.Options{})
	conn, err := net.Dial("tcp", strings.TrimPrefix(s.url, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	raw, _ := conn.(*net.TCPConn).SyscallConn()
	raw.Control(func(fd uintptr) { _, err = unix.IoctlGetInt(int(fd), 0x894B) })
	if err != nil {
		t.Skip("this kernel does not say what it has yet to send")
	}
	fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: tap\r\nContent-Length: %d\r\n\r\n%s", path, len(streamed), streamed)
	call, text := await(t, s.calls), []byte(strings.Repeat("x", 2<<10))
	if call.Behind() {
		t.Error("it is behind from the start")
	}
	for openaitest.To(call).Release(&link.Piece{Text: text}, nil) {
		for call.Backlogged() { // until the connection has taken it, or is closed
			time.Sleep(time.Millisecond)
		}
		if call.Behind() {
			return
		}
	}
	t.Fatal("it was cut off, and never found to be behind")
}

// A deafConn stops reading once deaf is set, as a client does when its machine hangs.
type deafConn struct {
	net.Conn
	deaf *atomic.Bool
	done <-chan struct{}
}

func (c deafConn) Read(b []byte) (int, error) {
	if c.deaf.Load() {
		<-c.done
	}
	return c.Conn.Read(b)
}

func TestAnHTTP2ConnectionThatIsNotReadGivesUpItsRoom(t *testing.T) {
	s := newStage(t, api.Options{MaxCalls: 1, ClientTimeout: time.Second})
	var deaf atomic.Bool
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	s.client.Transport = &http.Transport{Protocols: &protocols, DialContext: func(_ context.Context, network, address string) (net.Conn, error) {
		conn, err := net.Dial(network, address)
		return deafConn{conn, &deaf, t.Context().Done()}, err
	}, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1 << 30}} // so that TCP holds the server back, and not HTTP/2
	s.post(streamed)
	call := await(t, s.calls)
	deaf.Store(true)
	openaitest.To(call).Release(&link.Piece{Text: []byte(strings.Repeat("x", 32<<20))}, nil)

	s.client = &http.Client{Transport: new(http.Transport)}
	for limit := time.After(30 * time.Second); ; {
		select {
		case r := <-s.post(unstreamed):
			s.wantError(r, 429, "overloaded")
			time.Sleep(50 * time.Millisecond)
		case <-s.calls:
			return
		case <-limit:
			t.Fatal("there was never room")
		}
	}
}

func TestExcessIsRefusedAtOnceAndRoomComesBack(t *testing.T) {
	overEachProtocol(t, api.Options{MaxCalls: 2, MaxOpenBytes: 100 << 10}, func(s *stage) {
		large := unstreamed + strings.Repeat(" ", 100<<10)
		first := s.post(large)
		held := await(s.T, s.calls)
		s.wantError(await(s.T, s.post(large)), 429, "overloaded")
		admit := func(body string) { // once the server has let go of the last call
			for limit := time.After(30 * time.Second); ; {
				select {
				case <-s.post(body):
				case <-s.calls:
					return
				case <-limit:
					s.Fatal("there was never room")
				}
			}
		}
		admit(unstreamed)
		s.wantError(await(s.T, s.post(unstreamed)), 429, "overloaded")
		openaitest.To(held).Fail(openai.ErrUnavailable)
		await(s.T, first)
		admit(large)
	})
}

func TestOneConnectionCarriesEveryKindOfRequest(t *testing.T) {
	withAndWithoutTLS(t, api.Options{}, func(s *stage) {
		go func() {
			for i := range 5 {
				openaitest.To(<-s.calls).Release(&link.Piece{Text: fmt.Append(nil, "answer ", i), Finish: wire.Stop}, nil)
			}
		}()
		// All are sent before any is answered.
		_, in := s.dial(head(len(streamed)) + streamed + head(1) + "{" + head(len(unstreamed)) + unstreamed +
			"POST " + path + " HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n" + fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(streamed), streamed) +
			"GET /v1/models/nano HTTP/1.1\r\nHost: x\r\n\r\n" +
			strings.Replace(head(len(streamed)), "Host:", "Expect: 100-continue\r\nHost:", 1) + streamed +
			strings.Replace(head(len(streamed)), "Host:", "Connection: close\r\nHost:", 1) + streamed)
		for _, want := range []string{"answer 0", "invalid_json", "answer 1", "answer 2", `"id":"nano"`, "", "answer 3", "answer 4"} {
			if body := s.body(s.read(in)); !strings.Contains(body, want) {
				s.Fatalf("got %s, want %s", body, want)
			}
		}
		if _, err := in.ReadByte(); err != io.EOF {
			s.Errorf("the connection stayed open: %v", err)
		}
	})
}

func TestAFailureReleasesNothingAndQuotesNothing(t *testing.T) {
	overEachProtocol(t, api.Options{}, func(s *stage) {
		response := s.post(streamed)
		openaitest.To(await(s.T, s.calls)).Release(&link.Piece{Finish: wire.Overloaded}, []byte("R"))
		s.wantError(await(s.T, response), 429, "overloaded")

		response = s.post(unstreamed)
		call := await(s.T, s.calls)
		openaitest.To(call).Release(&link.Piece{Text: []byte("Secret")}, nil)
		openaitest.To(call).Fail(errors.New("Secret"))
		s.wantError(await(s.T, response), 503, "unavailable")
	})
}

// signing returns the options of a server that signs its connections, and knows the same of every Host.
func signing(own, another bool) api.Options {
	return api.Options{Sign: func(wire.Statement) {}, WhoseLink: func(string) (bool, bool) { return own, another }}
}

func TestAStreamIsUnsignedIfItMayHavePassedAProxyThatDoesNotSaySo(t *testing.T) {
	for _, c := range []struct{ own, another, alpn, unsigned bool }{
		{own: true, alpn: true}, {alpn: true},
		{own: true, unsigned: true}, {unsigned: true}, {another: true, alpn: true, unsigned: true},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			s := newTLSStage(t, signing(c.own, c.another))
			if c.alpn {
				s.tls.NextProtos = []string{"http/1.1"}
			}
			s.dial(fmt.Sprintf("POST %s HTTP/1.1\r\nHost: link.example\r\nContent-Length: %d\r\n\r\n%s",
				path, len(streamed), streamed))
			call := await(t, s.calls)
			if call.Unsigned != c.unsigned {
				t.Errorf("Unsigned is %v", call.Unsigned)
			}
			openaitest.To(call).Release(&link.Piece{Finish: wire.Stop}, []byte("R"))
		})
	}
}

func TestAStreamIsUnsignedUnlessItsClientCanVerifyTheConnection(t *testing.T) {
	overEachProtocol(t, signing(true, false), func(s *stage) {
		for i, header := range [][]string{nil, {"X-Forwarded-For", "192.0.2.1"}, {openai.UsageHeader, "running"}, nil} {
			posted := s.post(streamed, header...)
			call := await(s.T, s.calls)
			if call.Unsigned != (s.tls == nil || header != nil) {
				s.Errorf("with the header %q, Unsigned is %v", header, call.Unsigned)
			}
			openaitest.To(call).Release(&link.Piece{Finish: wire.Stop}, []byte("R"))
			response := await(s.T, posted)
			if signed := response.Header.Get(openai.ConnectionHeader) != ""; i == 0 && signed != (s.tls != nil) {
				s.Errorf("the connection is signed: %v", signed)
			}
			if response.Header.Get("X-Accel-Buffering") != "no" {
				s.Error("nginx would part the text from its receipt")
			}
			s.body(response)
		}
	})
}
