package engine

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/test/support/enginetest"
)

const unparsed = `"code":500,"message":"The model produced output that does not match the expected peg-native format"`

func TestAClientIsToldToRetryIfTheEngineFailsOnTokensThatItHadNoSayIn(t *testing.T) {
	failing := func(members string) string { return `data: {"error":{` + members + "}}\n\n" }
	plain := func(*link.Exchange) {}
	for _, c := range []struct {
		name, stream string
		change       func(*link.Exchange)
		want         wire.FinishReason
	}{
		{"unparsed output", hello + failing(unparsed), plain, wire.Overloaded},
		{"an unparsed first token", failing(unparsed), plain, wire.Overloaded},
		{"a call with no name", hello + call(0, "", "{}"), plain, wire.Overloaded},
		{"unknown words after a token", hello + failing(`"code":500`), plain, wire.Overloaded},
		{"unknown words before any", failing(`"code":500`), plain, wire.Rejected},
		{"the client's grammar", hello + failing(`"code":500,"message":"`+deadEnd+`"`), plain, wire.Rejected},
		{"its seed", hello + failing(unparsed), func(x *link.Exchange) { x.Seed = new(uint64) }, wire.Rejected},
		{"no sampling", hello + failing(unparsed), func(x *link.Exchange) { x.Temperature = 0 }, wire.Rejected},
		{"noise", hello + failing(unparsed), func(x *link.Exchange) { x.Temperature = 2 }, wire.Rejected},
		{"no end", hello + failing(unparsed), func(x *link.Exchange) { x.IgnoreEOS = true }, wire.Rejected},
	} {
		s, m := scripted(t, Options{}, respond(200, c.stream)), declared(LlamaCpp)
		for _, x := range []*link.Exchange{exchange(true), exchange(false)} {
			c.change(x)
			served := serve(t, m, x, nil, s)
			if served.Finish != c.want || served.Finish.By() != wire.ByInput {
				t.Errorf("%s: got %v, want %v", c.name, served.Finish, c.want)
			}
			wantReplays(t, s, m, x, served)
		}
	}
}

func TestAFalseAnswerIsNotSavedByEndingAsOverloaded(t *testing.T) {
	m, x := declared(LlamaCpp), exchange(true)
	const failure = `data: {"error":{` + unparsed + "}}\n\n"
	checkers := scripted(t, Options{}, respond(200, hello+failure)).Replayer(m)
	for _, text := range []string{event(`"content":"Hullo"`, 1), hello + event(`"content":" secret"`, 2)} {
		a := serve(t, m, x, nil, scripted(t, Options{}, respond(200, text+failure)))
		extents := []link.Extent{a.Extent()}
		job := inference.Job{Exchange: *x, Profile: a.Profile, Metadata: a.Metadata, Finish: a.Finish, Extents: extents}
		hashes, _, err := job.Run(t.Context(), new(wire.Accord), checkers)
		differs := err == nil && hashes[0] != link.HashPrefixes(new(wire.Accord), x, a, extents)[0]
		if a.Finish != wire.Overloaded || !differs && !errors.Is(err, inference.ErrImpossible) {
			t.Errorf("%q ends as %v, and its replay gives %v", a.Text, a.Finish, err)
		}
	}
}

// The test model seldom fails so, unless its prompt has characters that it does not know.
func TestLlamaServerFailingOnItsOwnOutputDoesNotBlameTheClient(t *testing.T) {
	t.Parallel()
	s := startLlama(t, enginetest.Config{})
	m := describe(t, s)
	pool, x := newPool(t, m, 0, s), exchange(true)
	x.Temperature, x.Prompt = 1, link.UserPrompt("Tell me about 世界と東京.")
	for i := range 3000 {
		x.TextSalt = sha256.Sum256(fmt.Append(nil, i))
		if served := serveOn(t, pool, x, nil); !served.Finish.Complete() {
			t.Logf("request %d: %v", i, Explain(replayError(t, s, m, x)))
			if served.Finish != wire.Overloaded {
				t.Errorf("it ends as %v", served.Finish)
			}
			wantReplays(t, s, m, x, served)
			return
		}
	}
	t.Fatal("it never failed")
}

// llama.cpp fails such a request in words that depend on the seed.
func TestNobodyIsToldToRetryASchemaThatNothingFits(t *testing.T) {
	for values, retry := range map[string]bool{`[]`: false, `["a"]`: true} {
		x := exchange(true)
		x.Prompt = []byte(`{"response_format":{"type":"json_schema","json_schema":{"name":"a","schema":{"enum":` + values + `}}},"messages":[]}`)
		if badLuck(x, &refusal{reason: wire.Rejected, ofOutput: true}, true) != retry {
			t.Errorf("with the values %s, a retry is advised: %t", values, !retry)
		}
	}
}
