package load

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"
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
