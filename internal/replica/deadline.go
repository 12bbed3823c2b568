package replica

import (
	"context"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/canon"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// Openings may come slowly because the vaults stall, or because they or we are overloaded, and nobody
// can tell which. So slowness is never taken for refusal, and is never worth anything either:
//
//   - An epoch's reveals are missed after a whole deadline in which no opening came, for it or for an
//     earlier epoch. Each opening can be posted only once, so trickling must end. Vaults answer
//     the oldest epoch first, so none is missed before an earlier one, whose deadline may be longer.
//   - While a replica keeps a vault's call waiting, or cannot say what was drawn, the silence is ours, and
//     half of the deadline is always left. A flood of calls can keep that up for ever, but counts as trickling.
//   - While the replicas have no room for an epoch's openings, its time does not run (full.go).
//   - A draw waits while openings are coming for an epoch well before it, but not beyond the time when they are due.
//   - Openings that come after they are due, or that make the draws fall behind, are a finding.
//   - If they are still coming once they are overdue, service stops until the epoch is settled.

// A pace is the steward's note of how a drawn epoch's reveals are coming.
type pace struct {
	heard stamp  // the draw, or else when it last saw a new opening of this epoch or an earlier one; see also excuses
	owed  uint32 // the challenges that were unrevealed then; 0 also once the deadline has passed
}

func (p *pace) code(c *canon.Coder) {
	p.heard.code(c)
	c.U32(&p.owed)
}

func paceKey(epoch uint64) string { return audit.EpochPrefix(epoch) + "pace" }

// pace is for an epoch that is drawn and not archived, as are the other rules here that take one.
func (b book) pace(epoch uint64) (p pace) {
	if !b.note(paceKey(epoch), &p) {
		p = pace{stamp{b.draw(epoch).At}, b.samples(epoch).count}
	}
	return p
}

// setPace fails if another steward has got there first.
func (b book) setPace(epoch uint64, p pace) kv.Txn {
	next := noteEntry(paceKey(epoch), &p)
	if was, ok := b.Get(next.Key); ok {
		return kv.Txn{Unchanged: []kv.Entry{{Key: was.Key, Revision: was.Revision}}, Put: []kv.Entry{next}}
	}
	return create(next)
}

// heard is the pace's time, or the present if there are openings that the steward has yet to note.
// It is never before the replicas last refused the openings for lack of room.
func (b book) heard(epoch uint64) time.Duration {
	if p := b.pace(epoch); b.unrevealed(epoch) >= int(p.owed) {
		return max(p.heard.at, b.refusedAt(epoch))
	}
	return b.now()
}

// deadline returns the ledger time after which an epoch's reveals are missed, unless more openings come.
func (b book) deadline(epoch uint64) time.Duration {
	d := b.draw(epoch)
	return b.heard(epoch) + d.Due - d.At
}

// answered returns until when an epoch's openings kept later draws waiting.
func (b book) answered(epoch uint64) time.Duration {
	_, due := b.revealPeriod(epoch)
	return min(b.heard(epoch), due)
}

// inFlight is how many epochs the vaults may be answering at once. With one, they would idle
// while the next is proved and read, and short epochs could fall behind for that alone.
const inFlight = 3

// heldUntil returns the ledger time until which an epoch's draw is held back by those before. Otherwise
// draws that come faster than openings, as from an office back from an outage, would pile up.
func (b book) heldUntil(epoch uint64) (until time.Duration) {
	half := b.accord.At(epoch).Policy.Epoch.Duration / 2
	if b.unrevealed(epoch-1) > 0 {
		until = b.draw(epoch-1).At + half
	}
	if old := epoch - inFlight; epoch > inFlight && b.unrevealed(old) > 0 {
		_, due := b.revealPeriod(old)
		until = max(until, min(b.heard(old)+half, due))
	}
	return until
}

// deadlines notes new openings, and in two rounds settles every challenge whose deadline has passed.
func (b book) deadlines() (txns []kv.Txn) {
	busy := false         // on this epoch or an earlier one
	var due time.Duration // the latest deadline of those that are owed openings
	for epoch, drawn := b.frozen()+1, b.drawn(); epoch <= drawn; epoch++ {
		p, owed := b.pace(epoch), uint32(b.unrevealed(epoch))
		if owed < p.owed {
			busy, txns = true, append(txns, b.revealsOverdue(epoch, p.owed)...)
		}
		if owed > 0 && p.owed > 0 {
			due = max(due, b.deadline(epoch))
		}
		switch {
		case p.owed == 0 && owed == 0:
		case p.owed == 0:
			txns = append(txns, b.missed(epoch)...)
		case busy:
			txns = append(txns, unfrozen(epoch, b.setPace(epoch, pace{stamp{b.now()}, owed})))
		case b.now() > due:
			// This note is the commit point, and dates the deadline for the checkers. The misses follow in a later round.
			txns = append(txns, unfrozen(epoch, b.setPace(epoch, pace{heard: stamp{b.heard(epoch) + due - b.deadline(epoch)}})))
		}
	}
	return txns
}

// keptWaiting is how long a call may take at a replica, in ledger time, before that excuses the vault.
const keptWaiting = time.Second

// excuses leave every unsettled epoch half of its deadline. Ledger time alone would not do: a tick
// waits in no queue with the vaults' calls, and writes no file as an opening does.
func (b book) excuses() (txns []kv.Txn) {
	for epoch, drawn := b.frozen()+1, b.drawn(); epoch <= drawn; epoch++ {
		d, p := b.draw(epoch), b.pace(epoch)
		if heard := b.now() - (d.Due-d.At)/2; p.owed > 0 && heard > b.heard(epoch) {
			txns = append(txns, unfrozen(epoch, b.setPace(epoch, pace{stamp{heard}, p.owed})))
			if heard > b.overdueAt(epoch) { // service stops, and there may never be an opening or a miss to say why
				txns = append(txns, b.revealsOverdue(epoch, p.owed)...)
			}
		}
	}
	return txns
}

func (b book) missed(epoch uint64) (txns []kv.Txn) {
	for index := range b.samples(epoch).count {
		if r := (&audit.Reveal{Epoch: epoch, Index: index}); !b.has(r.Key()) {
			txns = append(txns, unfrozen(epoch, create(b.signed(r))))
		}
	}
	return txns
}

// revealsOverdue judges an epoch for which openings have just come, or been excused, when that many were owed.
func (b book) revealsOverdue(epoch uint64, owed uint32) []kv.Txn {
	began, due := b.revealPeriod(epoch)
	taken, policy := b.now()-began, b.accord.At(epoch).Policy
	next := epoch + inFlight
	behind := b.drawn() < next && next <= b.sealed() && b.now()-max(b.sealedAt(next), b.refusedAt(b.drawn()+1)) > policy.Overdue.Duration
	if b.now() > due+longestTick || behind && taken > inFlight*policy.Epoch.Duration { // the steward sees openings a tick late
		return b.find(&audit.Finding{Cause: audit.RevealsOverdue, Subject: "vaults", Epoch: epoch, Length: taken, Count: uint64(owed)})
	}
	return nil
}

// overdueAt returns the ledger time after which openings that are still coming stop service.
func (b book) overdueAt(epoch uint64) time.Duration {
	_, due := b.revealPeriod(epoch)
	return due + b.accord.At(epoch).Policy.Overdue.Duration
}

// stalled returns an epoch after a settled one whose openings are overdue and still coming, or 0.
func (b book) stalled(settled uint64) uint64 {
	for epoch, drawn := max(settled, b.frozen())+1, b.drawn(); epoch <= drawn; epoch++ {
		if b.unrevealed(epoch) > 0 && b.pace(epoch).owed > 0 && b.heard(epoch) > b.overdueAt(epoch) {
			return epoch
		}
	}
	return 0
}

// watchReveals is every replica's duty of deciding, away from the taps' path, whether
// to go on serving, and of owning up when it is what keeps the vaults from being heard.
func (r *replica) watchReveals(ctx context.Context, b book) error {
	r.stalled.Store(b.stalled(r.progress(b).Settled))
	if lately := b.now() - keptWaiting; !r.turns.vaultWaits(lately) && time.Duration(r.unproved.Load()) < lately {
		return nil
	}
	return r.commit(ctx, b.excuses()...)
}
