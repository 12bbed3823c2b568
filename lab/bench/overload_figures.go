package bench

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tapseal/tapseal/lab/load"
)

// A surge is what became of each client's requests. docs/internals/performance.md explains its figures.
type surge struct {
	*Overload
	capacity                    float64
	heavy, after, modest, other *Trial
}

func (s *surge) figures() (f Figures) {
	calm, length := int(calmBefore.Seconds()), int(s.Duration.Seconds())
	heavy, modest, other := s.heavy.Ordinary, s.modest.Ordinary, s.other.Ordinary

	// Answers take seconds, so only the surge's second half shows how many a second end.
	from := length / 2
	ended := heavy.Between(from, length).Completed + modest.Between(calm+from, calm+length).Completed
	if s.Name != "tap" { // Any other bottleneck serves both links.
		ended += other.Between(calm+from, calm+length).Completed
	}
	f.add(outcome, "capacity", "%.0f", s.capacity)
	carried := float64(ended) / float64(max(length-from, 1))
	s.best = max(s.best, carried) // At a longer delay, a cluster may carry far more than its capacity.
	f.add(outcome, "carried", "%.0f", carried)
	f.add(outcome, "useful", "%.2f", carried/max(s.capacity, s.best))
	f.add(outcome, "refusal_p99", "%.0f", ms(heavy.Between(1, length).Refusal.At(99)))
	var (
		cut, failed int64
		handshake   time.Duration
	)
	for _, t := range []*Trial{s.heavy, s.after, s.modest, s.other} {
		cut, failed = cut+t.Ordinary.Cut, failed+t.Ordinary.Failed
		for _, link := range t.Links {
			handshake = max(handshake, link.Handshake.At(100))
		}
	}
	f.add(outcome, "handshake_max", "%.0f", ms(handshake))
	f.add(outcome, "cut", "%d", cut)
	during := func(g *load.GroupResult) *load.Second { return g.Between(calm, calm+length) }
	f.add(outcome, "modest", "%.3f", answeredShare(during(modest)))
	f.add(outcome, "other", "%.3f", answeredShare(during(other)))
	f.add(outcome, "other_added_p99", "%.0f", ms(during(other).FirstToken.At(99)-other.Between(0, calm).FirstToken.At(99)))
	f.add(outcome, "normal_after_s", "%s", backToNormal(s.after.Ordinary.Timeline))

	f.add("surge", "offered", "%.0f", float64(heavy.Sent)/s.Duration.Seconds())
	f.add("surge", "refused", "%d", heavy.Refused)
	f.add("surge", "not_429", "%d", heavy.Refused-heavy.Reasons["status 429"])
	f.add("surge", "failed", "%d", failed)
	f.add("surge", "first_p99", "%.0f", ms(heavy.FirstToken.At(99)))
	f.add("surge", "modest_first_p99", "%.0f", ms(during(modest).FirstToken.At(99)))
	f.add("surge", "unsent_p99", "%.0f", ms(heavy.Unsent.At(99)))
	f.add("surge", "idle_cores", "%.1f", s.heavy.Host.Idle)
	f.add("surge", "stolen", "%.2f", s.heavy.Host.Stolen)
	return f
}

func answeredShare(s *load.Second) float64 { return float64(s.Answered) / float64(max(s.Sent, 1)) }

// backToNormal returns after how many seconds all the rest were normal, or "never" if even the last was not.
func backToNormal(seconds []*load.Second) string {
	for i, s := range slices.Backward(seconds) {
		if s.Answered == s.Sent && s.FirstToken.At(99) <= normalDelay {
			continue
		} else if i == len(seconds)-1 {
			return "never"
		}
		return fmt.Sprint(i + 1)
	}
	return "0"
}

// aftermath returns what a surge has done to the nodes and the audit.
func (o *Overload) aftermath(ctx context.Context, c *Cluster) (f Figures) {
	ended, peaks := 0, map[string]uint64{}
	for _, n := range c.Nodes {
		if peak, err := peakMemory(n.PID); err == nil {
			peaks[n.Role] = max(peaks[n.Role], peak)
		} else if n.Name != o.Lose {
			ended++
		}
	}
	for _, role := range pathRoles {
		f.add("memory", role+"_peak_mb", "%d", peaks[role]/1e6)
	}
	f.add(outcome, "ended", "%d", ended)
	audit, err := c.Audit(ctx)
	if err == nil {
		f.add(outcome, "matched", "%d", audit.Verdicts)
	} else {
		fmt.Fprintln(o.Log, "the audit:", err)
		f.add(outcome, "matched", "%s", "FAILED")
	}
	findings, err := exec.CommandContext(ctx, c.binary, "findings", "--json", "--dir", string(c.Dir)).Output()
	if err != nil && len(findings) == 0 {
		fmt.Fprintln(o.Log, "tapseal findings:", err)
		return f
	}
	fmt.Fprintf(o.Log, "%s", findings)
	f.add(outcome, "findings", "%d", bytes.Count(findings, []byte("\n")))
	return f
}

// peakMemory returns the most bytes that a process has had resident.
func peakMemory(pid int) (uint64, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	status, err := process.NewStatus()
	return status.VmHWM, err
}
