package monitor

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestMetricsAreWrittenAsPrometheusReadsThem(t *testing.T) {
	var m Metrics
	m.Gauge(`lag{peer="a"}`, "Lag.", func() float64 { return 1.5 })
	m.Gauge(`lag{peer="b"}`, "Lag.", func() float64 { return 2 })
	count := m.CounterBy("code", "errors_total", "Errors.")
	for _, code := range []string{"x", `"y"`, "x"} {
		count(code)
	}
	var got strings.Builder
	m.Write(&got)
	want := `# HELP tapseal_errors_total Errors.
# TYPE tapseal_errors_total counter
tapseal_errors_total{code="x"} 2
tapseal_errors_total{code="\"y\""} 1
# HELP tapseal_lag Lag.
# TYPE tapseal_lag gauge
tapseal_lag{peer="a"} 1.5
tapseal_lag{peer="b"} 2
`
	if got.String() != want {
		t.Errorf("got\n%swant\n%s", &got, want)
	}
}

func TestAStageCountsInEveryBucketThatHoldsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m Metrics
		end := m.Stage("commit", "Commits.")
		for _, took := range []time.Duration{0, time.Millisecond, time.Millisecond + 1, time.Minute} {
			end(time.Now().Add(-took))
		}
		var got strings.Builder
		m.Write(&got)
		for _, line := range []string{
			`_bucket{le="0.000125"} 1`, `_bucket{le="0.0005"} 1`, `_bucket{le="0.001"} 2`, `_bucket{le="0.002"} 3`,
			`_bucket{le="4.096"} 3`, `_bucket{le="32.768"} 3`, `_bucket{le="65.536"} 4`, `_bucket{le="262.144"} 4`,
			`_bucket{le="+Inf"} 4`, `_sum 60.002000001`, `_count 4`, ` histogram`,
		} {
			if !strings.Contains(got.String(), "tapseal_commit_seconds"+line+"\n") {
				t.Errorf("%s is not in\n%s", line, &got)
			}
		}
	})
}

func TestTheProcessSaysWhenItStarted(t *testing.T) {
	var page strings.Builder
	WriteProcess(&page)
	_, rest, _ := strings.Cut(page.String(), "\nprocess_start_time_seconds ")
	var start int64
	_, err := fmt.Sscan(rest, &start)
	if age := time.Since(time.Unix(start, 0)); err != nil || age < 0 || age > time.Hour {
		t.Errorf("it started %v ago (%v):\n%s", age, err, &page)
	}
}
