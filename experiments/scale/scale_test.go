package main

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/lab/bench"
)

func TestNothingIsMeasuredWhileAnotherClusterRuns(t *testing.T) {
	c := prepareCmd{Startup: 7 * time.Second, Warmup: 10 * time.Second, Step: 5 * time.Second, Duration: 20 * time.Second, Verdicts: time.Minute}
	sessions := []session{{}, {Bare: true}, {Pace: 50}, {}}
	for i := range sessions {
		sessions[i].Rate, sessions[i].Skew = []float64{100, 200}, []float64{0.7}
	}
	if end := c.schedule(sessions); end != sessions[3].Trials[1].End+c.Verdicts {
		t.Errorf("the timetable ends at %v", end)
	}
	for i, s := range sessions {
		for j, other := range sessions {
			for _, trial := range s.Trials {
				if i != j && other.Begin < trial.End && other.End > trial.Steady {
					t.Errorf("session %d runs while session %d is measured", j, i)
				}
			}
		}
	}
}

func TestTheLinksShareTheWholeRateUnevenly(t *testing.T) {
	load := trial{Rate: 40_000, Skew: 0.7}
	var sum float64
	for link := range 64 {
		sum += load.linkRate(link, 64)
	}
	if busiest := load.linkRate(0, 64) / sum; math.Abs(sum-load.Rate) > 1e-6 || busiest < 0.11 || busiest > 0.12 {
		t.Errorf("%v in all, and %v of it on the busiest link", sum, busiest)
	}
}

func TestARunCountsOnlyIfEveryEpochOfItsLoadClosedWithMatches(t *testing.T) {
	good, bad := bench.Epoch{State: "closed", Challenges: 5, Match: 5}, bench.Epoch{State: "closed", Challenges: 5, Match: 4}
	open := bench.Epoch{State: "drawn", Challenges: 5}
	for i, epochs := range [][]bench.Epoch{{good, good, open}, {good}, {open, good, good}, {good, bad}} {
		if text := verdicts([]record{{Epochs: epochs, LastEpoch: 2}}, 0); strings.Contains(text, "DOES NOT COUNT") != (i > 0) {
			t.Errorf("%v: %s", epochs, text)
		}
	}
}

func TestAStagesQuantilesAreReadFromItsBuckets(t *testing.T) {
	counters := map[string]float64{
		`commit_seconds_bucket{le="0.004"}`: 50, `commit_seconds_bucket{le="0.008"}`: 90, `commit_seconds_bucket{le="0.016"}`: 100,
		`commit_seconds_bucket{le="+Inf"}`: 100, "commit_seconds_count": 100, `other_seconds_bucket{le="0.001"}`: 1000,
	}
	for share, want := range map[float64]float64{0.25: 3, 0.5: 4, 0.7: 6, 0.95: 12} {
		if got := quantile(counters, "commit", share); math.Abs(got-want) > 1e-9 {
			t.Errorf("%v of the times are within %v ms, want %v", share, got, want)
		}
	}
}
