package engine

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// This file measures each server's exchanges. The metrics follow OpenTelemetry's conventions for generative AI
// (https://opentelemetry.io/docs/specs/semconv/gen-ai/gen-ai-metrics/), spelled as its exporter to Prometheus does.

// A measurement is of one exchange that has just ended.
type measurement struct {
	began, first time.Time // first is that of the server's first event, or zero
	finish       wire.FinishReason
	usage        wire.Usage
	cached       uint32 // of the prompt's tokens, as the server says
}

// A meter adds up the measurements of one server. It is safe for concurrent use.
type meter struct {
	mu     sync.Mutex
	totals map[operation]*totals
	pace   pace
}

// An operation is a kind of call to a model.
type operation struct{ name, model string }

// operationNames has OpenTelemetry's names for the tasks that it knows, and ours for the others.
var operationNames = map[link.TaskKind]string{
	link.Complete: "text_completion", link.Embed: "embeddings", link.Rerank: "rerank", link.Count: "count_tokens",
}

func operationName(x *link.Exchange) string {
	rest, ok := bytes.CutPrefix(x.Prompt, []byte(link.TaskStart+`{"kind":"`))
	if !ok {
		return "chat"
	}
	kind, _, _ := bytes.Cut(rest, []byte(`"`))
	return operationNames[link.TaskKind(kind)]
}

type totals struct {
	duration, firstToken, perToken, input, output histogram
	cached                                        uint64
	failed                                        map[wire.FinishReason]histogram // like duration
}

// A histogram's bounds begin at one of these, and each is four times the last.
const (
	leastSeconds      = 0.01
	leastTokenSeconds = 0.0001
	leastTokens       = 4.0
	bounds            = 9
)

type histogram struct {
	counts [bounds + 1]uint64 // the last has no bound
	sum    float64
}

func (h *histogram) add(value, bound float64) {
	i := 0
	for ; i < bounds && value > bound; i++ {
		bound *= 4
	}
	h.counts[i]++
	h.sum += value
}

func (h histogram) write(w io.Writer, name, labels string, bound float64) {
	if h == (histogram{}) {
		return
	}
	var n uint64
	for _, count := range h.counts[:bounds] {
		n += count
		fmt.Fprintf(w, "%s_bucket{%s,le=\"%v\"} %d\n", name, labels, bound, n)
		bound *= 4
	}
	n += h.counts[bounds]
	fmt.Fprintf(w, "%s_bucket{%s,le=\"+Inf\"} %d\n%[1]s_count{%[2]s} %[3]d\n", name, labels, n)
	fmt.Fprintf(w, "%s_sum{%s} %v\n", name, labels, h.sum)
}

func (m *meter) add(x *link.Exchange, e measurement) {
	now, op := time.Now(), operation{operationName(x), x.Model}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.totals == nil {
		m.totals = map[operation]*totals{}
	}
	t := m.totals[op]
	if t == nil {
		t = &totals{failed: map[wire.FinishReason]histogram{}}
		m.totals[op] = t
	}
	if !e.first.IsZero() {
		t.input.add(float64(e.usage.Prompt), leastTokens)
		t.output.add(float64(e.usage.Completion), leastTokens)
		t.cached += uint64(e.cached)
	}
	if !e.finish.Complete() {
		failed := t.failed[e.finish]
		failed.add(now.Sub(e.began).Seconds(), leastSeconds)
		t.failed[e.finish] = failed
		return
	}
	t.duration.add(now.Sub(e.began).Seconds(), leastSeconds)
	t.firstToken.add(e.first.Sub(e.began).Seconds(), leastSeconds)
	m.pace.firstToken.add(e.first.Sub(e.began))
	if e.usage.Completion > 1 {
		each := now.Sub(e.first) / time.Duration(e.usage.Completion-1)
		t.perToken.add(each.Seconds(), leastTokenSeconds)
		m.pace.perToken.add(each)
	}
}

// measure returns a function like emit, which also measures the exchange by its pieces.
func (m *meter) measure(x *link.Exchange, emit func(*link.Piece)) func(*link.Piece) {
	e := measurement{began: time.Now()}
	return func(p *link.Piece) {
		if (p.Profile != wire.Hash{} || p.Finish.Complete()) && e.first.IsZero() { // in this order, since e is not in the cache
			e.first = time.Now()
		}
		if p.Finish != wire.Open {
			e.finish, e.usage = p.Finish, p.Usage
			m.add(x, e)
		}
		emit(p)
	}
}

// collect adds a copy of each of the meter's totals to a map, under its labels. server has those that name the server.
func (m *meter) collect(into map[string]totals, profile wire.Hash, server string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for op, t := range m.totals {
		copied := *t
		copied.failed = maps.Clone(t.failed)
		const labels = `gen_ai_operation_name=%q,gen_ai_request_model=%q,%s,tapseal_profile="%x"`
		into[fmt.Sprintf(labels, op.name, op.model, server, profile[:4])] = copied
	}
}

// WriteMetrics writes the measurements of each model and server, in Prometheus's text format.
func (r *Router) WriteMetrics(w io.Writer) {
	to, all := r.routes.Load(), map[string]totals{}
	for profile, m := range to.builtIn {
		m.collect(all, profile, `gen_ai_provider_name="tapseal"`)
	}
	for profile, pool := range to.all() {
		for _, m := range pool.list() {
			u, _ := parseURL(m.server.url) // NewServer has checked it
			server := fmt.Sprintf("gen_ai_provider_name=%q,server_address=%q,server_port=%q",
				dialects[pool.config.Model.Engine].owner, u.Hostname(), portOf(u))
			if u.Path != "" { // A proxy may have a path for each server.
				server += fmt.Sprintf(",url_path=%q", u.EscapedPath())
			}
			m.meter.collect(all, profile, server)
		}
	}
	order := slices.Sorted(maps.Keys(all))
	family := func(name, kind, help string, write func(name, labels string, t totals)) {
		fmt.Fprintf(w, "# HELP %s %s\n# TYPE %[1]s %[3]s\n", name, help, kind)
		for _, labels := range order {
			write(name, labels, all[labels])
		}
	}
	family("gen_ai_client_token_usage", "histogram", "Tokens in a prompt, or in an answer.",
		func(name, labels string, t totals) {
			t.input.write(w, name, labels+`,gen_ai_token_type="input"`, leastTokens)
			t.output.write(w, name, labels+`,gen_ai_token_type="output"`, leastTokens)
		})
	family("gen_ai_server_request_duration_seconds", "histogram", "From choosing a server to the end of its answer.",
		func(name, labels string, t totals) {
			t.duration.write(w, name, labels, leastSeconds)
			for reason, h := range t.failed {
				h.write(w, name, fmt.Sprintf("%s,error_type=%q", labels, reason), leastSeconds)
			}
		})
	family("gen_ai_server_time_per_output_token_seconds", "histogram", "A whole answer's mean time between tokens.",
		func(name, labels string, t totals) { t.perToken.write(w, name, labels, leastTokenSeconds) })
	family("gen_ai_server_time_to_first_token_seconds", "histogram", "From choosing a server to its first token.",
		func(name, labels string, t totals) { t.firstToken.write(w, name, labels, leastSeconds) })
	family("gen_ai_usage_cache_read_input_tokens_total", "counter", "Tokens of prompts that a server had in its cache.",
		func(name, labels string, t totals) { fmt.Fprintf(w, "%s{%s} %d\n", name, labels, t.cached) })
}
