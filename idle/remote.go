package idle

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/tapseal/tapseal/core/wire"
)

// This file carries [Worker] over HTTP, so that a program in any language can supply it. There is one call:
//
//	POST /idle  {"rows": 1024, "width": 16384, "steps": 256, "seed": "64 hex digits"}
//	200         {"result": "64 hex digits"}
//
// The server answers when the unit is done. Any other status means that it has no result. A request is a [Task], so it
// may also have "bands" and "band".

// maxMessage is more than any request or response needs.
const maxMessage = 16 << 10

type response struct {
	Result string `json:"result"` // in hex
}

// Remote is a [Worker] that has a server compute each unit.
type Remote struct {
	URL    string // such as http://10.0.0.7:9000, without /idle
	Client *http.Client
}

// Work implements [Worker].
func (r Remote) Work(ctx context.Context, t Task) ([]byte, error) {
	body, err := json.Marshal(t)
	if err != nil {
		return nil, err
	}
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, r.URL+"/idle", bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	post.Header.Set("Content-Type", "application/json")
	reply, err := r.Client.Do(post)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the idle worker at %s answered %s: see its log", r.URL, reply.Status)
	}
	return readResult(reply.Body, t)
}

// A Pinger is a [Worker] in another process.
type Pinger interface {
	// Ping returns nil if that process answers, which it does even while its accelerators are busy.
	Ping(ctx context.Context) error
}

// Ping implements [Pinger]. Any status will do, so a server needs no code for it.
func (r Remote) Ping(ctx context.Context) error {
	get, err := http.NewRequestWithContext(ctx, http.MethodGet, r.URL+"/idle", nil)
	if err != nil {
		return err
	}
	reply, err := r.Client.Do(get)
	if err != nil {
		return err
	}
	return reply.Body.Close()
}

func readResult(r io.Reader, t Task) ([]byte, error) {
	size := len(wire.Hash{})
	if t.wantsBits() {
		size = int(t.Bands / 8)
	}
	var got response
	err := json.NewDecoder(io.LimitReader(r, maxMessage)).Decode(&got)
	result, hexErr := hex.DecodeString(got.Result)
	if err != nil || hexErr != nil || len(result) != size || slices.Max(result) == 0 {
		return nil, fmt.Errorf(`for a shape with %d bands, an idle worker must answer {"result": "%d hex digits"}: `+
			"see docs/spec/idle.md", t.Bands, 2*size)
	}
	return result, nil
}

// Handler serves a worker to [Remote]. It computes whatever shape it is asked for, and has no authentication, so
// let nothing but the site's own gateways or replayers reach it.
func Handler(worker Worker) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /idle", func(w http.ResponseWriter, r *http.Request) {
		unit, err := readRequest(r.Body)
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		result, err := worker.Work(r.Context(), unit)
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(response{hex.EncodeToString(result)})
	})
	return mux
}

func readRequest(r io.Reader) (Task, error) {
	var unit Task
	err := json.NewDecoder(io.LimitReader(r, maxMessage)).Decode(&unit)
	if err != nil {
		return unit, err
	}
	return unit, unit.Validate()
}
