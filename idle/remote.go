package idle

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/tapseal/tapseal/core/wire"
)

// This file carries [Worker] over HTTP, so that a program in any language can supply it. There is one call:
//
//	POST /idle  {"rows": 1024, "width": 16384, "steps": 256, "seed": "64 hex digits"}
//	200         {"result": "64 hex digits"}
//
// The server answers when the unit is done. Any other status means that it has no result.

// maxMessage is more than any request or response needs.
const maxMessage = 1 << 10

type request struct {
	wire.IdleShape
	Seed wire.Hash `json:"seed"`
}

type response struct {
	Result wire.Hash `json:"result"`
}

// Remote is a [Worker] that has a server compute each unit.
type Remote struct {
	URL    string // such as http://10.0.0.7:9000, without /idle
	Client *http.Client
}

// Work implements [Worker].
func (r Remote) Work(ctx context.Context, shape wire.IdleShape, seed wire.Hash) (wire.Hash, error) {
	body, err := json.Marshal(request{shape, seed})
	if err != nil {
		return wire.Hash{}, err
	}
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, r.URL+"/idle", bytes.NewReader(body))
	if err != nil {
		return wire.Hash{}, err
	}
	post.Header.Set("Content-Type", "application/json")
	reply, err := r.Client.Do(post)
	if err != nil {
		return wire.Hash{}, err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return wire.Hash{}, fmt.Errorf("the idle worker at %s answered %s: see its log", r.URL, reply.Status)
	}
	return readResult(reply.Body)
}

func readResult(r io.Reader) (wire.Hash, error) {
	var got response
	err := json.NewDecoder(io.LimitReader(r, maxMessage)).Decode(&got)
	if err != nil || got.Result == (wire.Hash{}) {
		return wire.Hash{}, errors.New(`an idle worker must answer {"result": "64 hex digits"}`)
	}
	return got.Result, nil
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
		result, err := worker.Work(r.Context(), unit.IdleShape, unit.Seed)
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(response{result})
	})
	return mux
}

func readRequest(r io.Reader) (request, error) {
	var unit request
	err := json.NewDecoder(io.LimitReader(r, maxMessage)).Decode(&unit)
	if err != nil {
		return unit, err
	}
	return unit, unit.Validate()
}
