package register

import (
	"testing"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/recount"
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
