package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
)

// This file says whether a checker believes that every server of a profile would reject a request as its own has.
//
// Two such servers differ only in their resources, and in limits that their flags set. The builds of lab/engine are of
// releases whose source we have read: they name each shortage, and a profile fixes each limit. So any other rejection of
// theirs is believed, whatever its words. Another build's is believed only if [dialect.byInput] lists it.

var (
	// shortage matches the errors that a lack of memory, stack, threads or time can cause.
	shortage = regexp.MustCompile(`bad_alloc|MemoryError|maximum recursion depth exceeded|allocate memory|\[Errno |` +
		`start new thread|temporarily unavailable|(compilation|rendering) timed out|` +
		`Failed to (load image|tokenize prompt)|process mtmd chunk`)

	// blank matches an error without its cause. Python's MemoryError has no message.
	blank = regexp.MustCompile(`(^|:|^Internal server error)\s*$`)

	// changing matches the times and addresses in an error.
	changing = regexp.MustCompile(`0x[0-9a-f]+|\d+`)
)

// unreadBuild is a word in the run of a vLLM that has only the plugin's portable part. It may be another release on another device,
// whose shortages we do not know.
const unreadBuild = " portable "

// forOurBuild returns the dialect in which a replay reads a response from a build of lab/engine.
func (d dialect) forOurBuild() *dialect {
	d.ourBuild = true
	return &d
}

// unmask returns the error of a replay's request, unless that only quotes the words of a shortage from the request, as
// a cheat would have it do. It finds out by misspelling them there, which a quotation then follows.
func (t *target) unmask(ctx context.Context, d *dialect, body []byte, header http.Header, err error) error {
	first, ok := errors.AsType[*refusal](err)
	if !ok || first.byInput || !shortage.MatchString(first.detail) {
		return err
	}
	misspell := func(text []byte) []byte {
		return shortage.ReplaceAllFunc(text, func(words []byte) []byte {
			return slices.Concat(words[:2], bytes.ToUpper(words[2:]))
		})
	}
	unescaped := jsontext.Value(slices.Clone(body))
	if unescaped.Format(lenient) != nil || !shortage.Match(unescaped) {
		return err
	}
	nothing := newAnswer(new(link.Exchange), t.model, t.digest, func(*link.Piece) bool { return false })
	second, ok := errors.AsType[*refusal](t.post(ctx, d, misspell(unescaped), header, nothing))
	steady := func(detail string) []byte { return changing.ReplaceAll([]byte(detail), nil) }
	if ok && bytes.Equal(steady(second.detail), misspell(steady(first.detail))) {
		return second
	}
	return err
}

// llama.cpp says this of a grammar that is wrong, and also if it runs out of memory while it reads one. For a small
// grammar the second is ruled out by the known answers before and after: they need more memory than it does.
// Our own build has other words for it.
const (
	unparsedGrammar = "Failed to initialize samplers: failed to parse grammar"
	smallGrammar    = 256 << 10 // as [guard] measures it
)

const fewStops = "it takes fewer stop strings than clients may send; restart it with VLLM_MAX_STOP_STRINGS=16"

// weigh settles whether a replay's rejection is the input's, where the wording alone does not show that.
func (t *target) weigh(r *refusal, x *link.Exchange) {
	limit := dialects[t.model.Engine].usualStops
	limitIsKnown := slices.ContainsFunc(t.model.KnownAnswers, func(k wire.KnownAnswer) bool { return k.Prompt == mostStopsPrompt })
	switch {
	case r.detail == unparsedGrammar:
		size, err := guard(x.Prompt, latestRules)
		r.byInput = r.byInput || err == nil && size <= smallGrammar
	case limit > 0 && !limitIsKnown && len(stopsOf(x.Prompt)) > limit && invalidRequest.MatchString(r.detail):
		r.byInput, r.what = false, r.what+", and perhaps "+fewStops
	}
}

// maxInput returns the [wire.MaxInput] of a llama-server that embeds or reranks. That limit is a flag, which the server
// tells only in an error.
func (r replayer) maxInput(ctx context.Context) (wire.Feature, error) {
	start := `{"task":{"kind":"embed"},`
	if slices.Contains(r.model.Accepts, wire.Rerank) {
		start = `{"task":{"kind":"rerank"},"query":"a",`
	}
	prompt := fmt.Appendf(nil, `%s"inputs":["%s"]}`, start, strings.Repeat("a ", int(r.model.Context)+1))
	x := &link.Exchange{Request: link.Request{Model: r.model.Name, MaxTokens: taskRoom, Prompt: prompt}}
	_, err := r.Replay(ctx, x, nil, func(*link.Piece) bool { return false })
	tooLong, ok := errors.AsType[*refusal](err)
	if err != nil && (!ok || tooLong.reason != wire.ContextTooLong) {
		return "", err
	} else if ok && tooLargeToPool.MatchString(tooLong.detail) {
		batch := r.model.Context
		fmt.Sscan(tooLargeToPool.FindStringSubmatch(tooLong.detail)[1], &batch)
		return wire.MaxInput + wire.Feature(fmt.Sprint(min(batch, r.model.Context))), nil
	}
	return wire.MaxInput + wire.Feature(fmt.Sprint(r.model.Context)), nil
}

// declaredMaxInput returns a profile's feature of that kind, or "".
func declaredMaxInput(m *wire.Model) wire.Feature {
	for _, f := range m.Accepts {
		if strings.HasPrefix(string(f), string(wire.MaxInput)) {
			return f
		}
	}
	return ""
}

// checkMaxInput returns an error if the server has another limit on its inputs than the profile.
func (r replayer) checkMaxInput(ctx context.Context) error {
	want := declaredMaxInput(r.model)
	if want == "" {
		return nil
	}
	got, err := r.maxInput(ctx)
	if err == nil && got != want {
		return fmt.Errorf("%w: it has %s, and not %s; restart it with that --ubatch-size", inference.ErrWrongAnswer, got, want)
	}
	return err
}
