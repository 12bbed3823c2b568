package rules

import (
	"time"

	"github.com/tapseal/tapseal/internal/replica/kv"
)

// Only an office makes proofs of inclusion, so the receipt window must stand still while none is up. The replicas
// agree on what may be pruned ([State.LastExpired]), which is all that catching up needs. Each then keeps the records
// until it has itself seen an office for a whole window. Time that it did not see does not count.

// attendanceSlack covers the delay with which seals arrive.
const attendanceSlack = time.Second

// An Attendance measures for how much of each epoch an office is up. The zero value is ready to use.
type Attendance struct {
	started       bool
	sealed, drawn uint64        // the last epoch that is noted, and the last that was drawn when an office was heard
	credit        time.Duration // what is not yet noted
}

// Tick adds some time, in which an office was heard or not. It returns the notes for the epochs sealed since the last.
func (a *Attendance) Tick(s State, elapsed time.Duration, heard bool) (change kv.Txn) {
	if !a.started {
		*a = Attendance{started: true, sealed: s.LastSealed(), drawn: s.LastDrawn(), credit: attendanceSlack}
	}
	if heard {
		a.drawn = s.LastDrawn()
	}
	// Draws that keep up show an office that only this replica cannot hear.
	if heard || s.LastDrawn() > a.drawn && s.LastDrawn()+1 >= s.LastSealed() {
		a.credit += elapsed
	}
	for e := range s.View.Range(lengths.name, lengths.at(a.sealed+1).name) {
		covered := min(a.credit, lengths.parse(e))
		a.sealed, a.credit = lengths.numberIn(e.Key), a.credit-covered
		change.Put = append(change.Put, attended.at(a.sealed).entry(covered))
	}
	if len(change.Put) > 0 {
		a.credit = min(a.credit, attendanceSlack)
	}
	return change
}

// LastUnneeded returns the last epoch, up to an expired one, whose records this replica should prune.
func (s State) LastUnneeded(expired uint64) uint64 {
	var since time.Duration
	forgotten := s.LastForgotten()
	for epoch := max(s.LastSealed(), 1) - 1; epoch > forgotten && lengths.at(epoch+1).exists(s); epoch-- {
		since += attended.at(epoch + 1).get(s)
		if since < s.policy(epoch).ReceiptWindow.Duration && lengths.at(epoch).exists(s) {
			expired = min(expired, epoch-1)
		}
	}
	return expired
}
