package checker

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
)

// asCurl returns a template whose customer is l, and reaches the server whatever the link's name.
func asCurl(server *httptest.Server, address string, l *library, body string) probeTemplate {
	base := server.Client().Transport.(*http.Transport).Clone()
	base.DialContext = func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	return probeTemplate{
		Headers: map[string]string{"User-Agent": l.agent, "Authorization": "Bearer key"}, Body: []byte(body),
		customer: newCustomer(base, curlsLink, l),
	}
}

const curlsLink = "https://example.com"

// A wiretap is a listener that ends TLS, and notes each handshake and the content of each record.
type wiretap struct {
	net.Listener
	config *tls.Config

	mu   sync.Mutex
	seen []string
}

func (w *wiretap) note(s string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	// Where the settings are acknowledged depends on when they arrive.
	s = strings.Replace(s, "\x00\x00\x00\x04\x01\x00\x00\x00\x00", "", 1)
	if s != "" {
		w.seen = append(w.seen, s)
	}
}

func (w *wiretap) Accept() (net.Conn, error) {
	conn, err := w.Listener.Accept()
	return tappedConn{tls.Server(conn, w.config), w, new(bytes.Buffer)}, err
}

type tappedConn struct {
	net.Conn
	tap    *wiretap
	record *bytes.Buffer
}

func (c tappedConn) Read(b []byte) (int, error) {
	if c.record.Len() == 0 {
		record := make([]byte, 1<<16)
		n, err := c.Conn.Read(record)
		if n == 0 {
			return 0, err
		}
		c.tap.note(string(record[:n]))
		c.record.Write(record[:n])
	}
	return c.record.Read(b)
}

// seenByAFront returns all that a front has had from a client when it must choose whether to bypass the tap.
func seenByAFront(certificates []tls.Certificate, protocol string, client func(address string)) (seen []string) {
	tap := &wiretap{config: &tls.Config{Certificates: certificates, NextProtos: []string{protocol}}}
	tap.config.GetConfigForClient = func(h *tls.ClientHelloInfo) (*tls.Config, error) {
		tap.note(fingerprint(h))
		return nil, nil
	}
	front := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		tap.mu.Lock()
		defer tap.mu.Unlock()
		seen = slices.Clone(tap.seen)
	}))
	tap.Listener, front.Listener, front.Config.Protocols = front.Listener, tap, new(http.Protocols)
	front.Config.Protocols.SetHTTP1(true)
	front.Config.Protocols.SetUnencryptedHTTP2(true)
	front.Start()
	client(tap.Addr().String())
	front.Close()
	tap.mu.Lock()
	defer tap.mu.Unlock()
	return seen
}

func TestAProbeThatNamesCurlSendsWhatCurlDoes(t *testing.T) {
	version, _ := exec.Command("curl", "-V").Output()
	if !bytes.Contains(version, []byte("libcurl/7.88.1 OpenSSL/3.0.")) {
		t.Skip("this needs the curl that probes imitate, which is Debian 12's")
	}
	authority := httptest.NewTLSServer(nil)
	defer authority.Close()
	a, certificates := newBench(t).Accord, authority.TLS.Certificates
	s := &sender{accord: func() *wire.Accord { return a }}
	const kind, key = "Content-Type: application/json", "Authorization: Bearer key"
	for _, protocol := range []string{"h2", "http/1.1"} {
		for size, headers := range map[int][2]string{100: {kind, key}, 40_000: {key, kind}} {
			body := strings.Repeat("x", size)
			curl := seenByAFront(certificates, protocol, func(address string) {
				out, err := exec.Command("curl", "-q", "-sSk", "--noproxy", "*", "--connect-to", "::"+address,
					curlsLink+probePaths[0], "-H", headers[0], "-H", headers[1], "-d", body).CombinedOutput()
				if err != nil {
					t.Fatalf("%v: %s", err, out)
				}
			})
			var probes [][]string
			for _, l := range libraries {
				if strings.HasPrefix(l.agent, "curl/") {
					probes = append(probes, seenByAFront(certificates, protocol, func(address string) {
						template := asCurl(authority, address, l, body)
						s.send(t.Context(), curlsLink, template, time.Minute)
						template.customer.closeIdleConnections()
					}))
				}
			}
			if !slices.ContainsFunc(probes, func(probe []string) bool { return slices.Equal(probe, curl) }) {
				t.Errorf("in %s curl sends\n%.400q\nand probes send\n%.400q", protocol, curl, probes)
			}
		}
	}
}

func TestAProbeThatNamesCurlDoesNotShakeHandsLikeGo(t *testing.T) {
	authority := httptest.NewTLSServer(nil)
	defer authority.Close()
	a := newBench(t).Accord
	s := &sender{accord: func() *wire.Accord { return a }}
	handshake := func(agent string) string {
		return seenByAFront(authority.TLS.Certificates, "http/1.1", func(address string) {
			s.send(t.Context(), curlsLink, asCurl(authority, address, libraryOf(agent), "{}"), time.Minute)
		})[0]
	}
	if handshake("curl/8") == handshake("OpenAI/Go 3") {
		t.Error("it has Go's handshake")
	}
}

func TestCurlsProbesPassEveryHonestFront(t *testing.T) {
	a := newBench(t).Accord
	s := &sender{accord: func() *wire.Accord { return a }}
	for name, c := range map[string]struct {
		http2      http.HTTP2Config
		protocols  []string // of one connection after another
		hangsUp    bool
		answer     int
		handshakes int32
	}{
		"an ordinary one":          {handshakes: 1},
		"no table of headers":      {http2: http.HTTP2Config{MaxDecoderHeaderTableSize: 1}, handshakes: 1},
		"a small table":            {http2: http.HTTP2Config{MaxDecoderHeaderTableSize: 200}, handshakes: 1},
		"a small window":           {http2: http.HTTP2Config{MaxReceiveBufferPerStream: firstWindow, MaxReadFrameSize: framePayload}, handshakes: 1},
		"more than curl's windows": {answer: curlWindow + 1, handshakes: 1},
		"one that hangs up":        {hangsUp: true, handshakes: 4},
		"a mixed pool":             {protocols: []string{"h2", "http/1.1"}, hangsUp: true, handshakes: 4},
	} {
		t.Run(name, func(t *testing.T) {
			var handshakes, requests atomic.Int32
			long := strings.Repeat("~", 2*framePayload)
			front := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				if c.hangsUp {
					w.Header().Set("Connection", "close")
				}
				fmt.Fprintln(w, r.Host, r.UserAgent(), r.Header.Get("Content-Type"), r.Header.Get("Long") == long, len(body))
				if requests.Add(1) == 2 {
					w.Write(make([]byte, c.answer))
				}
			}))
			front.EnableHTTP2, front.Config.HTTP2 = true, &c.http2
			front.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
				config := front.TLS.Clone()
				if n := int(handshakes.Add(1)); c.protocols != nil {
					config.NextProtos = []string{c.protocols[n%len(c.protocols)]}
				}
				return config, nil
			}}
			front.StartTLS()
			defer front.Close()
			l := libraryOf("curl/8")
			template := asCurl(front, front.Listener.Addr().String(), l, strings.Repeat("x", 200_000))
			template.Headers["Long"], template.Headers["Connection"] = long, "keep-alive"
			want, more := fmt.Sprintln("example.com", l.agent, "application/json true 200000"), 0
			for range 4 {
				x := s.send(t.Context(), curlsLink, template, time.Minute)
				if x.err != nil || !bytes.HasPrefix(x.response, []byte(want)) {
					t.Fatalf("status %d, the body %.100q, and the error %v", x.status, x.response, x.err)
				}
				more += len(x.response) - len(want)
			}
			if more != c.answer || handshakes.Load() != c.handshakes {
				t.Errorf("%d more bytes came, after %d handshakes", more, handshakes.Load())
			}
		})
	}
}

// A proxy resets the stream when its tap is killed, and may be killed itself.
func TestCurlsProbeThatIsCutOffAccusesNobody(t *testing.T) {
	a := newBench(t).Accord
	s := &sender{accord: func() *wire.Accord { return a }}
	for _, killed := range []bool{false, true} {
		for _, begun := range []bool{false, true} {
			front := httptest.NewUnstartedServer(nil)
			front.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				io.Copy(io.Discard, r.Body)
				if begun {
					http.NewResponseController(w).Flush()
				}
				if killed {
					front.CloseClientConnections()
				}
				panic(http.ErrAbortHandler)
			})
			front.EnableHTTP2 = true
			front.StartTLS()
			defer front.Close()
			template := pickTemplate(nil, probeForm{stream: true}, a, []string{"nano"})
			template.customer = asCurl(front, front.Listener.Addr().String(), libraryOf("curl/8"), "").customer
			x := s.send(t.Context(), curlsLink, template, time.Minute)
			if got, _ := x.examine(a, "tap-0"); got != dark || !x.connected {
				t.Errorf("after %v it counts as %q", x.err, got)
			}
		}
	}
}
