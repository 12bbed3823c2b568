package tap

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestUnearnedTimeShowsNoMoreThanThePaddedLength(t *testing.T) {
	terms := wire.Compute{Accelerators: 1, Rate: 1e6}
	model := &wire.Profile{Context: 4096, MetadataPerToken: 1, TokenWork: 100, PromptWork: 10}
	unearned := func(tokens uint32) uint64 {
		x := &exchange{call: new(api.Call), input: 64, counts: counts{model: model}}
		x.length = length{alone: 1024, padded: true}
		return x.unearned(terms, &link.Piece{Finish: wire.Stop, Usage: wire.Usage{Prompt: 20, Completion: tokens}})
	}
	if short, long := unearned(130), unearned(320); short != long || long < terms.Credit(322, model.TokenWork) {
		t.Errorf("130 tokens count as %d, and 320 as %d", short, long)
	}
}

// Such work would otherwise be left unexplained, and give a finding against the operator.
func TestUnearnedTimeCoversManyChoicesAndInputs(t *testing.T) {
	terms := wire.Compute{Accelerators: 1, Rate: 1e6}
	model := &wire.Profile{Context: 4096, MetadataPerToken: 1, TokenWork: 100, PromptWork: 10}
	for _, usage := range []wire.Usage{{Prompt: 20, Completion: 30_000}, {Prompt: 4000}, {Prompt: 80_000}} {
		for _, padded := range []bool{false, true} {
			last := &link.Piece{Finish: wire.Stop, Usage: usage, Metadata: make([]byte, usage.Completion+32)}
			x := &exchange{call: new(api.Call), input: 4 * usage.Prompt, counts: counts{model: model}}
			x.length = length{alone: 1024, padded: padded}
			x.transcript = *link.NewTranscript(nodetest.New(t, nil).Accord, new(link.Exchange))
			x.transcript.Add(last)
			cost := terms.Credit(usage.Completion, model.TokenWork) + terms.Credit(usage.Prompt, model.PromptWork)
			if got := x.unearned(terms, last); got < cost {
				t.Errorf("%+v, padded %t, cost %d and count as %d", usage, padded, cost, got)
			}
		}
	}
}

func TestUnearnedTimeCoversWorkThatTheTapNeverSaw(t *testing.T) {
	terms := wire.Compute{Accelerators: 1000, Rate: 1e6}
	numbers := openai.Shape{OnlyNumbers: true}
	for name, c := range map[string]struct {
		shape      openai.Shape
		finish     wire.FinishReason
		work, cost uint64
	}{
		"an unstreamed chat":            {openai.Shape{}, wire.Cancelled, 100, 3000 * 100},
		"one that had too little time":  {openai.Shape{}, wire.Cancelled, 1 << 40, 16e6},
		"embeddings":                    {numbers, wire.Stop, 100, 9000 * 100},
		"those of a model without work": {numbers, wire.Stop, 0, 16e6},
		"those that were cut short":     {numbers, wire.Cancelled, 100, 16e6},
	} {
		synctest.Test(t, func(t *testing.T) {
			x := &exchange{input: 40_000, admitted: time.Now().Add(-time.Second)}
			x.call = &api.Call{Shape: c.shape, Request: link.Request{MaxTokens: 3000}}
			x.counts.model = &wire.Profile{Context: 4096, MetadataPerToken: 1, TokenWork: c.work}
			if !c.shape.OnlyNumbers {
				x.counts.model.PromptWork = 1
			}
			got := x.unearned(terms, &link.Piece{Finish: c.finish, Usage: wire.Usage{Prompt: 9000}})
			if got < c.cost || got >= 2*c.cost {
				t.Errorf("%s: %d counts as %d", name, c.cost, got)
			}
		})
	}
}

func TestUnearnedTimeCoversAChatsPromptWithoutPromptWork(t *testing.T) {
	x := &exchange{call: new(api.Call), input: 16_000}
	x.counts.model = &wire.Profile{Context: 4096, MetadataPerToken: 1, TokenWork: 100}
	last := &link.Piece{Finish: wire.Length, Usage: wire.Usage{Prompt: 4000, Completion: 1}}
	if got := x.unearned(wire.Compute{Accelerators: 1, Rate: 1e6}, last); got < 4000*100 {
		t.Errorf("a long prompt counts as only %d", got)
	}
}

func TestAnUnpricedPromptExcusesNoMoreThanItsSizeAndItsWaitAllow(t *testing.T) {
	for name, c := range map[string]struct {
		model wire.Profile
		want  uint64
	}{
		"priced":       {wire.Profile{TokenWork: 10, PromptWork: 1}, 0},
		"late, priced": {wire.Profile{TokenWork: 10, PromptWork: 8, Accepts: []wire.Feature{wire.LateNonce}}, 1 << 13},
		"a small one":  {wire.Profile{TokenWork: 10}, 1 << 20},
		"a large one":  {wire.Profile{TokenWork: 1e9}, 1 << 24},
		"without work": {wire.Profile{}, 1 << 24},
	} {
		synctest.Test(t, func(t *testing.T) {
			x := &exchange{call: new(api.Call), input: 1000, admitted: time.Now().Add(-time.Second)}
			x.counts.model = &c.model
			if got := x.unpricedReading(wire.Compute{Accelerators: 1000, Rate: 1e6}); got != c.want {
				t.Errorf("%s: got %d, want %d", name, got, c.want)
			}
		})
	}
}
