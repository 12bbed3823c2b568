package e2e

import (
	"flag"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/load"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/knownbug"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// The default is 20,000 on 32 cores, of which an idle cluster is allowed three. See journal/loss-at-peak.md.
var lossRate = flag.Int("loss-rate", max(runtime.NumCPU()-3, 1)*20_000/29,
	"the requests a second at which to lose a node, which should be 80% of the most that this machine can serve")

// A killed node's connections close at once. A frozen one's stay open and silent, as when a host loses its power.
func TestLosingAnyNodeAtPeakDelaysTheSurvivingLinksByAtMost100ms(t *testing.T) {
	longtest.Only(t)
	for _, role := range site.Roles {
		t.Run("killed/"+role, func(t *testing.T) {
			if delayed := loseAtPeak(t, role, (*harness.Cluster).Kill); delayed != nil {
				t.Error(delayed)
			}
		})
		t.Run("frozen/"+role, func(t *testing.T) {
			delayed := loseAtPeak(t, role, (*harness.Cluster).Pause)
			if role == "tap" && runtime.NumCPU() >= 32 { // It has shown only at the full rate.
				knownbug.MayShow(t, delayed, "p99 rose by")
			} else if delayed != nil {
				t.Error(delayed)
			}
		})
	}
}

// loseAtPeak returns an error if the surviving links were delayed too much. It fails the test for anything else.
func loseAtPeak(t *testing.T, role string, lose func(*harness.Cluster, ...string)) (delayed error) {
	// These are in seconds. A request counts in the second in which it was due, so the loss comes in the middle of one.
	// Each epoch's audit slows one second, so both periods are two whole epochs.
	const warmup, calm, after = 3, 8, 8
	links := max(2, runtime.NumCPU()/4)
	c := harness.Start(t, fmt.Sprint("--taps=", links), fmt.Sprint("--gateways=", links),
		"--https", "--epoch=4s", "--samples=80")
	for _, n := range c.Nodes() {
		c.WaitReady(n.Name)
	}
	start := time.Now().Add(2 * time.Second).Truncate(time.Second)
	flags := []string{
		"--start=" + start.Format(time.RFC3339), "--timeout=5s",
		fmt.Sprint("--warmup=", warmup, "s"), fmt.Sprint("--duration=", calm+after, "s"),
		fmt.Sprint("--apart=", role == "tap" || role == "gateway"), // the first link is then no survivor
	}

	// Both generators verify every receipt. Only the smaller keeps its answers, since all of them would take gigabytes.
	history, keptRate := filepath.Join(t.TempDir(), "history"), min(*lossRate/2, 200)
	var all, kept *load.Result
	var loading sync.WaitGroup
	defer loading.Wait()
	generate := func(rate int, more ...string) *load.Result {
		return c.Load(slices.Concat(flags, more, []string{fmt.Sprint("--rate=", rate)})...)
	}
	loading.Go(func() { all = generate(*lossRate - keptRate) })
	loading.Go(func() { kept = generate(keptRate, "--history="+history) })
	time.Sleep(time.Until(start.Add((warmup+calm)*time.Second + time.Second/2)))
	lose(c, role+"-0")
	loading.Wait()
	if t.Failed() {
		return nil
	}
	keptAnswers := int(kept.Counts().Answered)
	if err := all.Merge(kept); err != nil {
		t.Fatal(err)
	}

	survivors := all.Group(load.Ordinary)
	if survivors.Answered != survivors.Sent || len(survivors.Timeline) < calm+after {
		t.Fatalf("on the surviving links, in %d s: %+v %v", len(survivors.Timeline), survivors.Counts, survivors.Reasons)
	}
	var p99 []int64
	for _, second := range survivors.Timeline {
		p99 = append(p99, second.Total.At(99).Milliseconds())
	}
	t.Logf("at %d a second, each second's p99 in ms was %v, and after the loss %v", *lossRate, p99[:calm], p99[calm:])
	if rise := slices.Max(p99[calm:]) - slices.Max(p99[:calm]); rise > 100 {
		delayed = fmt.Errorf("the worst second's p99 rose by %d ms", rise)
	}

	c.Restart(role + "-0") // the draws need the office
	c.WaitReady(role + "-0")
	if sealed := c.WantClean().Exchanges; int64(sealed) < all.Counts().Answered {
		t.Errorf("%d exchanges are sealed, but %d were answered", sealed, all.Counts().Answered)
	}
	if got := c.Receipts(history); len(got) != 1 || got["sealed"] < max(keptAnswers, 1) {
		t.Errorf("receipts: %v, want at least %d, all sealed", got, keptAnswers)
	}
	return delayed
}
