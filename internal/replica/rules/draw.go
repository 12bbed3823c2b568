package rules

import (
	"fmt"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// Once an epoch is published, the office draws its samples, which are then called challenges. This file decides when a replica
// takes a draw. A root has only one draw, so the replicas need not agree on it. Saving it starts the deadline by which the vaults
// must open the samples (deadline.go).

// Draw returns an epoch's draw, or nil if the epoch is not drawn or is archived.
func (s State) Draw(epoch uint64) *wire.Draw { return drawKey(epoch).get(s) }

// AdmitDraw checks the office's draw, and adds the times and this replica's signature. An epoch with more samples than usual
// gets more time in proportion.
func (s State) AdmitDraw(d *wire.Draw) error {
	switch {
	case d.Epoch == 0 || d.Epoch > s.LastSealed():
		return fmt.Errorf("%w: epoch %d is not published", ErrNotYet, d.Epoch)
	case d.Epoch <= s.LastArchived():
		return ErrFrozen
	case d.Epoch > s.LastDrawn()+1 || s.Seal(d.Epoch) == nil:
		return fmt.Errorf("%w: epoch %d is not drawn", ErrNotYet, d.Epoch-1)
	case s.Draw(d.Epoch) != nil: // The office may repeat a draw.
	case s.NoRoomFor(d.Epoch):
		return fmt.Errorf("%w: the replica has no room for epoch %d", ErrNotYet, d.Epoch)
	case s.Now() < s.DrawHeldUntil(d.Epoch):
		return fmt.Errorf("%w: the vaults are still answering the epochs before %d", ErrNotYet, d.Epoch)
	}
	seal := s.Seal(d.Epoch)
	picked, err := d.Samples(s.AccordFor(seal), seal)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrRejected, err)
	}
	d.At, d.Due = s.Now(), s.Now()+evidence.RevealWindow(s.policy(d.Epoch), len(picked))
	s.Sign(d)
	return nil
}

// InFlight is how many epochs the vaults may be answering at once. If it were one, the vaults would
// idle while the next epoch is proved and read, and short epochs could fall behind for that reason alone.
const InFlight = 3

// DrawHeldUntil returns the ledger time before which an epoch may not be drawn, because the vaults are busy with
// earlier ones. Without this backpressure, an office that came back from an outage would start all the waiting epochs'
// deadlines at once. Two earlier epochs can hold a draw back, each only while it lacks reveals. For the draw of epoch
// 10, they are:
//
//   - Epoch 9, the previous one. It holds the draw for at most half an epoch's length after its own draw.
//   - Epoch 7, which is InFlight epochs before. It holds the draw for as long as its openings keep coming.
//     It lets go after half of its own length with no opening, and in any case when its openings are due.
//
// So vaults that keep answering set the rate of draws, but vaults that withhold cannot stop them.
// With epochs of 60 s, a silent vault delays each draw by 30 s, and a backlog of draws still shrinks.
func (s State) DrawHeldUntil(epoch uint64) (until time.Duration) {
	halfEpoch := s.policy(epoch).Epoch.Duration / 2
	if s.Unrevealed(epoch-1) > 0 {
		until = s.timeOf(drawTimes.at(epoch-1)) + halfEpoch
	}
	if old := epoch - InFlight; epoch > InFlight && s.Unrevealed(old) > 0 {
		until = max(until, min(s.quietSince(old)+max(halfEpoch, s.length(old)/2), s.dueAt(old)))
	}
	return until
}

// UndrawnTooLong reports whether the oldest epoch that lacks its draw has been overdue for the policy's whole Patience.
// Until then an absent office stops no link.
func (s State) UndrawnTooLong() bool {
	drawn, sealed, policy := s.LastDrawn(), s.LastSealed(), s.OpenPolicy()
	return evidence.Between(s.Accord, drawn+1, sealed) > evidence.SaturatingAdd(policy.Overdue.Duration, policy.LongestWait())
}
