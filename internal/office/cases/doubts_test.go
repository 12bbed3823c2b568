package cases

import (
	"testing"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/support/evidencetest"
)

func TestAClosedCasesFileCannotLackADoubtThatTheOfficeSaw(t *testing.T) {
	p := evidencetest.New(t)
	facts := p.ExplainedCase(oneMismatch)[:3]
	doubt := *facts[2].(*evidence.Opinion)
	doubt.Supports = false
	p.Self("checker-2").Sign(&doubt)
	doubted := evidence.Cases{}.With(facts...).With(&doubt)
	closure, err := Close(p.Self("office-0"), doubted.All()[0], doubt.Reply, true, evidence.Remark{Author: "Bo"})
	if err != nil {
		t.Fatal(err)
	}
	if c, err := evidence.VerifyCaseFile(p.Accord, doubted.With(closure).All()[0].File(p.Accord)); err != nil || !c.Explained() {
		t.Errorf("the whole file gives %+v: %v", c, err)
	}
	trimmed := evidence.Cases{}.With(facts...).With(closure)
	if _, err := evidence.VerifyCaseFile(p.Accord, trimmed.All()[0].File(p.Accord)); err == nil {
		t.Error("it verifies without the doubt")
	}
}
