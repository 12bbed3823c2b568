package console

import (
	"slices"
	"time"

	"github.com/tapseal/tapseal/audit"
)

// This file divides a period into steps, each with its traffic, verdicts and coverage. They are the steps of the history
// of compute (compute.go), so that the bars of all four charts (historycharts.go) line up.

// A Step is some consecutive epochs of a period.
type Step struct {
	FirstEpoch uint64    `json:"first_epoch"`
	LastEpoch  uint64    `json:"through_epoch"`
	From       time.Time `json:"from"`
	To         time.Time `json:"to"`
	Totals
	Undrawn int `json:"undrawn_epochs"` // their challenges are not in Totals yet

	// These are about the link that was unrecorded for longest in the step, within the period. The last step
	// also has the time since its last seal.
	MeasuredSeconds   float64 `json:"measured_seconds"` // 0 if nothing is known
	UnrecordedSeconds float64 `json:"unrecorded_seconds"`
	WorstLink         string  `json:"worst_link,omitempty"`
	Concealments      int     `json:"concealments"` // findings, on any link

	Compute ComputeStep `json:"compute"`
}

// history returns the steps of the period that a standing's coverage claim is about, oldest first. The period's epochs
// are given too.
func (s *snapshot) history(a *audit.Accord, c *audit.CoverageClaim, period []*audit.Summary) []Step {
	steps := []Step{}
	for _, compute := range s.computeHistory(period, len(audit.Due(a, period, s.Read))) {
		epochs := s.Epochs[compute.FirstEpoch-1-s.Range.Skip : compute.LastEpoch-s.Range.Skip]
		step := Step{FirstEpoch: compute.FirstEpoch, LastEpoch: compute.LastEpoch, From: compute.From, To: compute.To, Totals: total(epochs...), Compute: compute}
		for _, e := range epochs {
			if !e.Drawn {
				step.Undrawn++
			}
		}
		steps = append(steps, step)
	}
	// Each step is measured from where the last one ended, so that every gap is in some step, whatever the seals' dates.
	from := c.From
	for i := range steps {
		to := steps[i].To.Add(s.Observed.Skew)
		if i == len(steps)-1 || to.After(c.Through) {
			to = c.Through
		}
		if to.After(from) {
			steps[i].measure(c.Links, from, to)
			from = to
		}
	}
	for _, f := range s.findings {
		if f.Kind == "concealment" && len(steps) > 0 && c.Includes(f.Epoch, f.Time) {
			i := slices.IndexFunc(steps[:len(steps)-1], func(step Step) bool { return f.Epoch <= step.LastEpoch })
			if i < 0 {
				i = len(steps) - 1
			}
			steps[i].Concealments++
		}
	}
	return steps
}

// measure fills in the step's coverage, from the parts of the links' gaps that lie between two times.
func (s *Step) measure(links []audit.LinkCoverage, from, to time.Time) {
	s.MeasuredSeconds = to.Sub(from).Seconds()
	for _, l := range links {
		var unrecorded time.Duration
		for _, g := range l.Gaps {
			if g.Cause != audit.LinkUndeclared && g.To.After(from) && g.From.Before(to) {
				unrecorded += min(g.To.Sub(from), to.Sub(from)) - max(g.From.Sub(from), 0)
			}
		}
		if unrecorded.Seconds() > s.UnrecordedSeconds {
			s.UnrecordedSeconds, s.WorstLink = unrecorded.Seconds(), l.Tap
		}
	}
}

// Epochs names the step's epochs, as in "7" or "7 to 12".
func (s Step) Epochs() string {
	if s.FirstEpoch == s.LastEpoch {
		return number(s.LastEpoch)
	}
	return number(s.FirstEpoch) + " to " + number(s.LastEpoch)
}
