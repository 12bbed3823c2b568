package roles

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/idle"
)

func TestAnIdleWorkerIsGivenTheEnginesKey(t *testing.T) {
	var got atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		got.Store(r.Header.Get("Authorization"))
	}))
	defer server.Close()
	keyFile := filepath.Join(t.TempDir(), "key")
	if err := os.WriteFile(keyFile, []byte("staff\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	worker, err := AcceleratorFlags{}.remoteWorker(rpc.TCP{}, server.URL, keyFile)
	if err != nil {
		t.Fatal(err)
	}
	worker.Work(t.Context(), idle.Task{}) // which gets no result
	if got.Load() != "Bearer staff" {
		t.Errorf("it got %q", got.Load())
	}
}
