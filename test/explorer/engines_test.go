//go:build linux

package explorer

import (
	"cmp"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/engine"
)

// This file serves the model steady from imitations of vLLM, so that gateways use their real adapter, which vets
// servers and resumes a dead one's answers. All gateways share the first three, and the replayers have the last.
var engineAddresses = []string{"127.0.0.3:8000", "127.0.0.3:8001", "127.0.0.3:8002", "127.0.0.3:8003"}

// engineFlags returns the flags of a cluster for [run.startEngines].
func engineFlags() []string {
	flags := []string{"--node-flag=replayer=--replay-engine=steady=http://" + engineAddresses[3]}
	for _, address := range engineAddresses[:3] {
		flags = append(flags, "--node-flag=gateway=--engine=steady=http://"+address)
	}
	return flags
}

// An imitation is one such server.
type imitation struct {
	name, address string
	machine       node.Machine
	process       *http.Server // owned by the action that has taken the name
	hung          atomic.Bool
	open          atomic.Int32 // answers
}

func busiest(engines []*imitation) *imitation {
	return slices.MaxFunc(engines, func(a, b *imitation) int { return cmp.Compare(a.open.Load(), b.open.Load()) })
}

// startEngines starts the servers, declares their model, and returns those that the gateways use.
func (r *run) startEngines() (serving []*imitation) {
	for i, address := range engineAddresses {
		name := fmt.Sprint("engine-", i)
		serving = append(serving, &imitation{name: name, address: address, machine: r.Machine(name)})
		r.startEngine(serving[i])
	}
	server, _ := engine.NewServer("http://"+engineAddresses[3], engine.Options{Network: serving[3].machine})
	m, err := server.Describe(r.healthy, "steady")
	if err != nil {
		r.t.Fatal(err)
	}
	r.Amend(func(t *wire.Terms) { t.Models = accord.WithModel(t.Models, *m) })
	return serving[:3]
}

func (r *run) startEngine(e *imitation) {
	l, err := e.machine.Listen(e.address)
	if err != nil {
		r.violate("%s cannot start: %v", e.name, err)
		return
	}
	e.process = &http.Server{Handler: e}
	go e.process.Serve(l)
}

func (e *imitation) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case "/v1/models":
		io.WriteString(w, `{"data":[{"id":"steady","owned_by":"vllm","max_model_len":100000}]}`)
	case "/version":
		io.WriteString(w, `{"version":"1.0.0"}`)
	case "/v1/chat/completions":
		e.chat(w, r)
	default:
		http.NotFound(w, r)
	}
}

// chat gives 50 tokens a second, which depend only on the messages and the seed.
func (e *imitation) chat(w http.ResponseWriter, r *http.Request) {
	var request struct {
		Messages  json.RawMessage
		Seed      uint64
		MaxTokens int `json:"max_tokens"`
	}
	if body, _ := io.ReadAll(r.Body); json.Unmarshal(body, &request) != nil {
		return // its gateway has died
	}
	e.open.Add(1)
	defer e.open.Add(-1)
	rng := rand.New(rand.NewPCG(request.Seed, uint64(crc32.ChecksumIEEE(request.Messages))))
	tokens := cmp.Or(request.MaxTokens, 100)
	for sent := 0; sent < tokens; {
		if !sleep.For(r.Context(), 20*time.Millisecond) {
			return
		} else if !e.hung.Load() {
			fmt.Fprintf(w, `data: {"choices":[{"delta":{"content":" %d"},"logprobs":{"content":[`+
				`{"token":"token_id:%[1]d","logprob":-0.%[1]d,"top_logprobs":[{"logprob":-0.01}]}]}}]}`+"\n\n",
				1+rng.IntN(999))
			w.(http.Flusher).Flush()
			sent++
		}
	}
	fmt.Fprintf(w, `data: {"choices":[{"delta":{},"finish_reason":"length"}]}`+"\n\n"+
		`data: {"choices":[],"usage":{"prompt_tokens":5,"completion_tokens":%d}}`+"\n\ndata: [DONE]\n\n", tokens)
}

// killEngine ends a server, and starts it again later.
func (a *action) killEngine(e *imitation) {
	a.strike("kill", []string{e.name}, func(...string) { e.process.Close() }, func(...string) { a.startEngine(e) })
}

// hangEngine stops a server's tokens, while it goes on answering all else.
func (a *action) hangEngine(e *imitation) {
	a.strike("hang", []string{e.name}, func(...string) { e.hung.Store(true) }, func(...string) { e.hung.Store(false) })
}
