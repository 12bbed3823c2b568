package rules

import (
	"fmt"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// Once an epoch is published, the office draws its samples. This file decides when a draw may be written, and starts
// the deadline by which the vaults must open the samples (deadline.go). A sample in the ledger is called a challenge.
// Each has a proof of inclusion, which shows the record that the sample falls in. The proofs are too large for the
// ledger, so they are stored as blobs.

// Chunks are the hashes of the blobs that, joined in order, hold something too large for one blob.
type Chunks []audit.Hash

func (ch *Chunks) code(c *canon.Coder) { canon.List(c, (*[]audit.Hash)(ch), codeHash) }

// samples records how many samples a draw picked, and where their proofs of inclusion are.
type samples struct {
	count  uint32
	proofs Chunks
}

func (s *samples) code(c *canon.Coder) {
	c.U32(&s.count)
	s.proofs.code(c)
}

// Draw returns an epoch's draw, or nil if the epoch is not drawn or is archived.
func (s State) Draw(epoch uint64) *audit.Draw { return drawKey(epoch).get(s) }

// ChallengeCount returns how many samples an epoch's draw picked, or 0 if the epoch is not drawn or is archived.
func (s State) ChallengeCount(epoch uint64) uint32 { return samplesKey(epoch).get(s).count }

// ProofChunks returns the blobs that hold the proofs of a drawn epoch that is not archived.
func (s State) ProofChunks(epoch uint64) Chunks { return samplesKey(epoch).get(s).proofs }

// Reveal returns a challenge's reveal, or nil if the ledger has none.
func (s State) Reveal(epoch uint64, index uint32) *audit.Reveal {
	return keyOf(&audit.Reveal{Epoch: epoch, Index: index}).get(s)
}

// Unrevealed returns how many of an epoch's challenges have neither an opening nor a recorded miss.
func (s State) Unrevealed(epoch uint64) int {
	return int(s.ChallengeCount(epoch)) - reveals(epoch).count(s)
}

// AdmitDraw checks the office's draw, and returns its samples. The office may repeat a draw until the epoch is frozen.
func (s State) AdmitDraw(d *audit.Draw) ([]audit.Sample, error) {
	isNew := d.Epoch > s.LastDrawn()
	switch {
	case d.Epoch == 0 || d.Epoch > s.LastPublished():
		return nil, fmt.Errorf("%w: epoch %d is not published", ErrNotYet, d.Epoch)
	case d.Epoch <= s.LastFrozen():
		return nil, ErrFrozen
	case d.Epoch > s.LastDrawn()+1:
		return nil, fmt.Errorf("%w: epoch %d is not drawn", ErrNotYet, d.Epoch-1)
	case isNew && s.NoRoomFor(d.Epoch):
		return nil, fmt.Errorf("%w: the replicas have no room for epoch %d", ErrNotYet, d.Epoch)
	case isNew && s.Now() < s.DrawHeldUntil(d.Epoch):
		return nil, fmt.Errorf("%w: the vaults are still answering the epochs before %d", ErrNotYet, d.Epoch)
	}
	picked, err := d.Samples(s.Accord, s.Seal(d.Epoch))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrRejected, err)
	}
	return picked, nil
}

// RecordDraw returns the transaction that writes an admitted draw and starts its deadline. A majority
// must already hold the proofs. An epoch with more samples than usual gets more time in proportion.
//
// The transaction is valid only until the next tick. If it could be applied later,
// part of the vaults' time would be gone before they could see the draw.
func (s State) RecordDraw(d audit.Draw, picked []audit.Sample, proofs Chunks) kv.Txn {
	d.At = s.Now()
	d.Due = d.At + audit.RevealWindow(s.policy(d.Epoch), len(picked))
	drawn := samples{count: uint32(len(picked)), proofs: proofs}
	return s.duringThisTick(unlessFrozen(d.Epoch, create(s.signed(&d), samplesKey(d.Epoch).entry(drawn))))
}

// inFlight is how many epochs the vaults may be answering at once. If it were one, the vaults would
// idle while the next epoch is proved and read, and short epochs could fall behind for that reason alone.
const inFlight = 3

// DrawHeldUntil returns the ledger time before which an epoch may not be drawn, because the vaults are busy with
// earlier ones. Without this backpressure, an office that came back from an outage would start all the waiting epochs'
// deadlines at once. Two earlier epochs can hold a draw back, each only while it lacks reveals. For the draw of epoch
// 10, they are:
//
//   - Epoch 9, the previous one. It holds the draw for at most half an epoch's length after its own draw.
//   - Epoch 7, which is inFlight epochs before. It holds the draw for as long as its openings keep coming.
//     It lets go after half an epoch's length with no opening, and in any case when its openings are due.
//
// So vaults that keep answering set the rate of draws, but vaults that withhold cannot stop them.
// With epochs of 60 s, a silent vault delays each draw by 30 s, and a backlog of draws still shrinks.
func (s State) DrawHeldUntil(epoch uint64) (until time.Duration) {
	halfEpoch := s.policy(epoch).Epoch.Duration / 2
	if s.Unrevealed(epoch-1) > 0 {
		until = s.Draw(epoch-1).At + halfEpoch
	}
	if old := epoch - inFlight; epoch > inFlight && s.Unrevealed(old) > 0 {
		_, due := s.revealPeriod(old)
		until = max(until, min(s.quietSince(old)+halfEpoch, due))
	}
	return until
}
