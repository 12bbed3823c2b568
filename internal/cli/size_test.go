package cli

import (
	"math"
	"strings"
	"testing"
	"time"
)

// The cores are those of two runs in journal/sizing.md.
func TestSizeGivesTheCoresThatWereMeasured(t *testing.T) {
	for _, run := range []struct {
		rate, prompt float64
		links        uint32
		cores        [4]float64
	}{{2000, 1155, 8, [4]float64{3.06, 1.89, 0.78, 0.90}}, {1000, 2310, 4, [4]float64{1.80, 1.28, 0.97, 0.87}}} {
		c := sizeCmd{Rate: run.rate, PromptTokens: run.prompt, AnswerTokens: 211, Links: run.links, Epoch: 5 * time.Minute, Samples: 3000, Pace: 50, Prefill: 5000}
		run.cores[1] += run.rate * 211 * adapterToken / 1e6
		for i, r := range c.rows()[:4] {
			if busy := r.Busy * r.Nodes; math.Abs(busy/run.cores[i]-1) > 0.2 || r.Cores < 2*r.Busy {
				t.Errorf("at %v a second, %v cores were measured, and the row is %+v", run.rate, run.cores[i], r)
			}
		}
		if replays := c.rows()[4].Replays; replays != 9 { // Twice 3,000 an hour, for about 5.2 s each.
			t.Errorf("a checker is given %v replays at once", replays)
		}
	}
}

func TestSizeRefusesWhatNoSiteCanHave(t *testing.T) {
	for want, change := range map[string]func(*sizeCmd){
		"":              func(c *sizeCmd) { c.AnswerTokens = 0 },
		"above 0":       func(c *sizeCmd) { c.AnswerTokens = -1 },
		"several sites": func(c *sizeCmd) { c.Rate = 1e8 },
		"at most 256":   func(c *sizeCmd) { c.Links = 257 },
		"--hold":        func(c *sizeCmd) { c.Hold = math.MaxUint32 },
		"--samples":     func(c *sizeCmd) { c.Samples = 9e8 },
	} {
		c := sizeCmd{Rate: 1000, PromptTokens: 1155, AnswerTokens: 211, Epoch: 5 * time.Minute, Samples: 3000, Pace: 50, Prefill: 5000}
		change(&c)
		if err := c.Run(); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%+v gives %v", c, err)
		}
	}
}
