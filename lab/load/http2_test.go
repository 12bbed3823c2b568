package load

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
)

// standardServer runs net/http with both protocols and small windows, and returns its URL.
func standardServer(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Config.HTTP2 = &http.HTTP2Config{MaxConcurrentStreams: 10, MaxReceiveBufferPerStream: 1000, MaxReceiveBufferPerConnection: 64 << 10}
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

func TestRequestsShareConnectionsUpToTheGivenNumberOfStreams(t *testing.T) {
	var mu sync.Mutex
	open, most := map[string]int{}, 0
	count := func(r *http.Request, n int) {
		mu.Lock()
		defer mu.Unlock()
		open[r.RemoteAddr] += n
		most = max(most, open[r.RemoteAddr])
	}
	c := Config{Streams: 5, Rate: 300, Duration: 300 * time.Millisecond, Long: 0.05}
	c.Links = []string{standardServer(t, func(w http.ResponseWriter, r *http.Request) {
		count(r, 1)
		defer count(r, -1)
		if n, _ := io.Copy(io.Discard, r.Body); n == r.ContentLength && r.ProtoMajor == 2 {
			time.Sleep(100 * time.Millisecond)
			w.WriteHeader(http.StatusTooManyRequests)
		}
	})}
	if n := run(t, c).Counts(); n.Refused != n.Sent || most != c.Streams {
		t.Errorf("%+v, with up to %d streams on a connection", n, most)
	}
	c.Streams = 11
	if got := run(t, c).Group(Ordinary); got.Reasons[errNoHTTP2.Error()] != got.Sent {
		t.Errorf("with more streams than the server allows: %+v: %v", got.Counts, got.Reasons)
	}
}

func TestAStreamThatIsSilentOrResetFails(t *testing.T) {
	for reason, handler := range map[string]http.HandlerFunc{
		"timed out":    func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
		"stream reset": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
	} {
		c := Config{Links: []string{standardServer(t, handler)}, Streams: 5, Rate: 100, Duration: 100 * time.Millisecond, Timeout: time.Second}
		if got := run(t, c).Group(Ordinary); got.Reasons[reason] != got.Sent {
			t.Errorf("want %q, got %+v: %v", reason, got.Counts, got.Reasons)
		}
	}
}

// leavingServer answers the first request of some connections with GOAWAY, and refuses all others with status 500. If
// processed is set, the GOAWAY covers that request. It returns its URL.
func leavingServer(t *testing.T, leaves int64, processed bool) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	var left atomic.Int64
	serve := func(conn net.Conn) {
		defer conn.Close()
		io.CopyN(io.Discard, conn, int64(len(http2.ClientPreface)))
		framer := http2.NewFramer(conn, conn)
		framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30})
		framer.WriteWindowUpdate(0, 1<<30)
		for {
			frame, err := framer.ReadFrame()
			if err != nil {
				return
			}
			switch id := frame.Header().StreamID; {
			case frame.Header().Type != http2.FrameData || !frame.Header().Flags.Has(http2.FlagDataEndStream):
			case left.Add(1) > leaves:
				const status500 = 0x8e
				framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: []byte{status500}, EndHeaders: true, EndStream: true})
			case processed:
				framer.WriteGoAway(id, http2.ErrCodeNo, nil)
				return
			default:
				framer.WriteGoAway(0, http2.ErrCodeNo, nil)
			}
		}
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go serve(conn)
		}
	}()
	return "http://" + listener.Addr().String()
}

func TestARequestIsSentAgainOnlyIfAGoAwaySaysThatItWasNotProcessed(t *testing.T) {
	send := func(leaves int64, processed bool) *Result {
		return run(t, Config{Links: []string{leavingServer(t, leaves, processed)}, Streams: 1, Rate: 100, Duration: 100 * time.Millisecond})
	}
	result, report := send(2, false), new(strings.Builder)
	result.Print(report)
	if got := result.Group(Ordinary); got.Refused != got.Sent || got.Resent != 2 || !strings.Contains(report.String(), "2 × sent again") {
		t.Errorf("two were not processed:\n%s", report)
	}
	if got := send(2, true).Group(Ordinary); got.Failed != 2 || got.Resent != 0 {
		t.Errorf("two may have been processed: %+v, %d sent again", got.Counts, got.Resent)
	}
	if got := send(1<<30, false).Group(Ordinary); got.Failed != got.Sent || got.Resent != maxResends*got.Sent {
		t.Errorf("none is ever processed: %+v, %d sent again", got.Counts, got.Resent)
	}
}
