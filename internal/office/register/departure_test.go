package register

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestLeavingErasesNoBypassThoughItIsUnproven(t *testing.T) {
	for cause, served := range map[evidence.Cause]bool{evidence.Bypassed: true, evidence.BypassUnproven: true, evidence.TapSilent: false} {
		f := new(evidence.Finding)
		f.Cause, f.Epoch = cause, 5
		d := departure{View: &View{Reading: &recount.Reading{Findings: []*evidence.Finding{f}}}}
		if d.servedAfter(4) != served || d.servedAfter(5) {
			t.Errorf("%s in epoch 5 counts as serving after epoch 4: %t", cause, d.servedAfter(4))
		}
	}
}

// Earlier releases let a site's nodes stop before its proposal to leave.
func TestOnlyASiteThatStoppedUnderEarlierRulesMayHaveSealedNothingBeforeItLeft(t *testing.T) {
	a := nodetest.New(t, nil, func(terms *wire.Terms) { terms.Policy.Compute = nodetest.Compute() }).Accord
	stopped := time.Now()
	for rules, want := range map[wire.RuleSet]uint64{wire.Format4Rules: 1, wire.CurrentRules: 4} {
		r := new(recount.Reading)
		for epoch := range uint64(3) {
			r.Epochs = append(r.Epochs, &evidence.Summary{Epoch: epoch + 1, Rules: rules, Time: stopped, Length: time.Minute})
		}
		d := departure{View: &View{Reading: r, Accord: a}, site: evidence.Site{Left: stopped.Add(time.Hour), LastEpoch: 1}}
		if got := d.lastEpoch(); got != want {
			t.Errorf("under the rules %d, it counts through epoch %d", rules, got)
		}
	}
}
