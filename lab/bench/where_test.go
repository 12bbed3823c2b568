package bench

import (
	"fmt"
	"testing"
	"time"
)

func TestTheSlowestRequestsOfTheMeasuredPeriodAreComparedWithAll(t *testing.T) {
	from := time.Unix(1e9, 0).UTC()
	var log []byte
	add := func(n int, at time.Duration, tap string, vaults, generation int) {
		for range n {
			log = fmt.Appendf(log, `{"time":%q,"link":%q,"ms":{"retain":%d,"generation":%d}}`+"\n", from.Add(at).Format(time.RFC3339), tap, vaults, generation)
		}
	}
	add(5, -time.Second, "tap-0", 900, 0) // in the warm-up
	add(196, 0, "tap-0", 2, 0)
	add(2, 0, "tap-1", 102, 0)
	add(2, time.Second, "tap-2", 2, 5000)
	add(5, 2*time.Second, "tap-0", 900, 0) // in the next trial
	log = append(log, `{"time":"torn`...)

	for pace, want := range map[float64]string{
		0:  "in_retain=3.0/2.0 retain_p99=102.0 in_generation=50.0/5000.0 slowest_at=tap-2:100% logged=200",
		50: "in_retain=3.0/102.0 in_generation=50.0/0.0 slowest_at=tap-1:100% logged=200",
	} {
		var f Figures
		addSlowest(&f, appendRequests(nil, log, from, Plan{Duration: 2 * time.Second, Pace: pace}))
		wantFigures(t, f, want)
	}
}

func TestAStagesTailIsBoundedByItsBuckets(t *testing.T) {
	m := Metrics{"a_count": 1000, `a_bucket{le="0.001"}`: 989, `a_bucket{le="0.002"}`: 990, `a_bucket{le="+Inf"}`: 1000, `ab_bucket{le="0.001"}`: 1000}
	if got := m.p99("a"); got != 0.002 {
		t.Errorf("the p99 is under %v", got)
	}
}
