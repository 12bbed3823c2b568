package relay

import (
	"math/bits"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
)

// The vaults need only one tap, so in a large accord a draw is first left to the [quorum.FewTaps] that are on duty for
// it. The others neither fetch its proofs nor sign standbys. Each time that it gains no reveal for a few seconds,
// twice as many step in. A tap goes by what a majority of the replicas says, so the operator has no new way to signal.

// A duty is a tap's part in the oldest unsettled draw.
type duty struct {
	epoch, reveals uint64    // that draw, or 0 if there is none, and how many of its challenges have reveals
	moved          time.Time // when either last changed
	excused        bool      // the tap may leave the draw to others
}

// noteDuty brings r.duty up to date with the replicas' replies. The caller holds r.mu.
func (r *Relay) noteDuty() {
	d, epoch := &r.duty, r.status.Settled+1
	if epoch > r.status.Drawn {
		*d = duty{}
		return
	} else if epoch != d.epoch {
		*d = duty{epoch: epoch, moved: time.Now()}
	}
	reveals := r.agreed(d.reveals, func(a reply) (n uint64) {
		for _, b := range a.Revealed[epoch] {
			n += uint64(bits.OnesCount8(b))
		}
		return n
	})
	if reveals > d.reveals {
		d.reveals, d.moved = reveals, time.Now()
	}
	taps := r.self.Admitted(wire.Tap)
	wave := bits.Len64(quorum.DutyRank(slices.Index(taps, r.self.Name), len(taps), epoch) / quorum.FewTaps)
	timeout := min(r.self.Accord().InForce(epoch).Policy.Deadline.Duration/8, quorum.GiveUpAfter)
	d.excused = len(r.draws) == 0 && time.Since(d.moved) < timeout*time.Duration(wave)
}

// crowding is 1 in a small accord, and grows with its taps. Those share the work of following verdicts.
func (r *Relay) crowding() uint64 {
	return 1 + uint64(len(r.self.Accord().Directory().StayingNames(wire.Tap))-1)/16
}
