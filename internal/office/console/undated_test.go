package console

import (
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestAnUndatedFindingIsShownWithNoDate(t *testing.T) {
	undated := &evidence.Finding{Cause: evidence.LaneForked, Subject: "tap-0", Lane: 1, Epoch: 7, Time: time.Now(),
		Measurements: make([]evidence.Measurement, 2)}
	dated := *undated
	dated.Dating = new(evidence.Certificate)
	all := listFindings(nodetest.New(t, nil).Accord, &recount.Reading{Findings: []*evidence.Finding{undated, &dated}})
	if all[0].Epoch != 0 || !all[0].Time.IsZero() || all[1].Epoch != 7 || all[0].version() == all[1].version() {
		t.Errorf("the findings are %+v and %+v", all[0], all[1])
	}
	if extent := groups(all)[0].Extent(); !strings.Contains(extent, "not yet agreed on a date") {
		t.Error(extent)
	}
}
