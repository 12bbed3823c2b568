package engine

import (
	"io"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/link"
)

func TestAServerThatTellsItsStatusButHasHungLeavesService(t *testing.T) {
	var hung atomic.Bool
	s := scripted(t, Options{Timeout: time.Second}, func(w http.ResponseWriter, r *http.Request) {
		if hung.Load() {
			stalling(w, r)
		} else {
			io.WriteString(w, hello+ending("stop", 1))
		}
	})
	m := declared(VLLM)
	if err := s.addKnownAnswer(t.Context(), m, audit.KnownAnswer{Prompt: plainPrompts[0]}); err != nil {
		t.Fatal(err)
	}
	pool := NewPool(t.Context(), PoolConfig{
		Servers: []*Server{s}, Log: slog.New(slog.DiscardHandler), Model: func() (*audit.Model, audit.Hash) { return m, m.Digest() },
	})
	waitInService := func(want int) {
		t.Helper()
		for deadline := time.Now().Add(20 * time.Second); pool.InService() != want; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%d servers are in service, want %d", pool.InService(), want)
			}
		}
	}
	waitInService(1)
	hung.Store(true)
	defer pool.Start(exchange(true), func(*link.Piece) {})()
	waitInService(0)
	hung.Store(false)
	waitInService(1)
}
