package engine

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
)

// routerBefore returns a server that answers as SMG 1.13.0 does.
func routerBefore(t *testing.T, worker *Server) *Server {
	mux := http.NewServeMux()
	mux.Handle("/v1/models", respond(200, `{"data":[{"id":"base","owned_by":"self_hosted"}]}`))
	mux.Handle("/workers", respond(200, fmt.Sprintf(`{"workers":[{"model_id":"base","url":"","is_healthy":false},`+
		`{"model_id":"base","url":%q,"is_healthy":true}]}`, worker)))
	mux.Handle("/v1/chat/completions", answering)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return mustServer(t, server.URL, Options{})
}

func TestARouterHasTheProfileOfItsWorker(t *testing.T) {
	worker := withAdapter(t, wire.Hash{1}, wire.Hash{2})
	router := routerBefore(t, worker)
	m, err := worker.Describe(t.Context(), "base")
	if err != nil {
		t.Fatal(err)
	}
	if routed := describe(t, router); routed.Digest() != m.Digest() {
		t.Errorf("its profile is %+v, want %+v", routed, m)
	}
	if got := serve(t, m, exchange(true), nil, router).Finish; got != wire.Stop {
		t.Errorf("a request ends as %v", got)
	}
	other := routerBefore(t, withAdapter(t, wire.Hash{3}, wire.Hash{2}))
	if err := replayError(t, other, m, exchange(true)); !errors.Is(err, inference.ErrWrongAnswer) {
		t.Errorf("with other weights behind it, got %v", err)
	}
}
