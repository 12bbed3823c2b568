package console

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tapseal/tapseal/audit"
)

// This file has the history of accounted compute. historycharts.go draws it.

// A ComputeStep is some consecutive epochs in the history of accounted compute. Its hours are accelerator-hours, and
// are the sums of the epochs' own accounts.
type ComputeStep struct {
	State      string    `json:"state"`
	FirstEpoch uint64    `json:"first_epoch"`
	LastEpoch  uint64    `json:"through_epoch"`
	From       time.Time `json:"from"`
	To         time.Time `json:"to"`

	CapacityHours    float64 `json:"capacity_hours"`
	VerifiedHours    float64 `json:"verified_hours"`
	UnexplainedHours float64 `json:"unexplained_hours"`
	Unexplained      float64 `json:"unexplained"` // as a share of the capacity; 1 unless the step is accounted for
	UnprovedHours    float64 `json:"unproved_hours"`
	Unproved         float64 `json:"unproved"` // likewise
	Budget           float64 `json:"budget"`

	// These keep one bad epoch from being lost in the average of many good ones.
	EpochsOverBudget int    `json:"epochs_over_budget"`
	FailedSamples    uint64 `json:"failed_samples"` // mismatches and missed reveals among the samples by credit
}

// These are the states of a [ComputeStep]. Only an accounted one has hours and a budget.
const (
	accounted    = "accounted"
	beingChecked = "being-checked" // its verdicts are not due yet
	notAccounted = "not-accounted" // epoch 1, and epochs for which the accord declares no capacity
)

// computeSteps is about the most steps in a history. That many bars fit a telephone's screen.
const computeSteps = 36

// account returns an epoch's account of compute, or nil if it has none.
func (s *snapshot) account(epoch uint64) *audit.ComputeAccount {
	i, found := slices.BinarySearchFunc(s.accounts, epoch, func(c audit.ComputeAccount, epoch uint64) int { return cmp.Compare(c.LastEpoch, epoch) })
	if !found {
		return nil
	}
	return &s.accounts[i]
}

// computeHistory divides a period's epochs into steps, oldest first. The verdicts of the first due of them are due.
// Epochs of different states never share a step, so accounted epochs cannot cover for others.
func (s *snapshot) computeHistory(period []*audit.Summary, due int) []ComputeStep {
	steps := []ComputeStep{}
	epochsPerStep := uint64((len(period) + computeSteps - 1) / computeSteps)
	for i, e := range period {
		account, state := s.account(e.Epoch), accounted
		if account == nil {
			state = notAccounted
		} else if i >= due {
			state = beingChecked
		}
		// Steps begin at multiples of their size, so that they do not all change whenever the period moves on.
		if i == 0 || steps[len(steps)-1].State != state || e.Epoch%epochsPerStep == 0 {
			steps = append(steps, ComputeStep{State: state, FirstEpoch: e.Epoch, From: s.began(e), Unexplained: 1, Unproved: 1})
		}
		step := &steps[len(steps)-1]
		step.LastEpoch, step.To = e.Epoch, e.Time.UTC()
		step.FailedSamples += uint64(e.ByCredit.Mismatch + e.ByCredit.Missed)
		if state == accounted {
			step.add(account)
		}
	}
	return steps
}

// began returns the date of the seal before an epoch. For the snapshot's first epoch, it goes by the epoch's length.
func (s *snapshot) began(e *audit.Summary) time.Time {
	if before := s.Epoch(e.Epoch - 1); before != nil {
		return before.Time.UTC()
	}
	return e.Time.Add(-e.Length).UTC()
}

func (s *ComputeStep) add(c *audit.ComputeAccount) {
	toleratedHours := s.Budget*s.CapacityHours + c.Budget*c.CapacityHours
	s.CapacityHours += c.CapacityHours
	s.UnexplainedHours += c.UnexplainedHours
	s.UnprovedHours += c.UnprovedHours
	s.VerifiedHours = s.CapacityHours - s.UnexplainedHours
	if s.CapacityHours > 0 {
		s.Unexplained, s.Budget = s.UnexplainedHours/s.CapacityHours, toleratedHours/s.CapacityHours
		s.Unproved = s.UnprovedHours / s.CapacityHours
	}
	if c.OverBudget() {
		s.EpochsOverBudget++
	}
}

// mark returns the sign above the step's bar, which says without colour what is wrong with it.
func (s ComputeStep) mark() string {
	switch {
	case s.FailedSamples > 0:
		return "×"
	case s.EpochsOverBudget > 0:
		return "!"
	case s.State == notAccounted:
		return "?"
	}
	return ""
}

// describe puts the step into words, for whoever points at its bar. unit is what to call its hours.
func (s ComputeStep) describe(unit string) string {
	switch s.State {
	case notAccounted:
		return "not accounted for"
	case beingChecked:
		return "being checked"
	}
	return fmt.Sprintf("at most %s of %s %s is unexplained and %s unproved, with %s over budget and %s",
		percent(s.Unexplained), audit.FormatHours(s.CapacityHours), unit, percent(s.Unproved), count(s.EpochsOverBudget, "epoch"), count(s.FailedSamples, "failed sample"))
}
