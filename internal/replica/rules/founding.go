package rules

import (
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// A genesis says that its disk has lost nothing. If somebody runs it again, on disks that are lost, that is false.
//
//   - While any disk has the history, a genesis counts as a lost disk: see package lanes.
//   - If none has, the replicas found a second history. Each then draws a random number, its origin, which it puts into its
//     bookmarks and milestones. One that is shown its own signature on another origin stops for good. It needs no other
//     replica's word for that, so a liar can neither hide a second genesis nor feign one.

// SecondGenesis is why a replica stops in that case.
const SecondGenesis = `the accord has another history, and "tapseal genesis" was run a second time`

// AwaitFounders returns the change that makes a genesis wait for the office and the checkers, of whom it has never heard.
func AwaitFounders() kv.Txn { return put(foundingKey.entry("")) }

// HasPast reports whether the ledger has a lane or a seal, so that there is something to lose.
func (s State) HasPast() bool { return s.LastSealed() > 0 || laneClaims.any(s) }

// isFounding reports whether the replica is beginning a history, and has yet to serve.
func (s State) isFounding() bool {
	over, founder := foundingKey.lookup(s)
	return founder && over == "" && (s.Origin() != 0 || !s.HasPast()) // Earlier formats deleted the key, which may come back.
}

// Origin returns this disk's, or 0 if it was filled after the history had begun.
func (s State) Origin() uint64 { return originKey.get(s) }

// FoundedBefore reports whether an origin that this replica has signed is that of another founding.
func (s State) FoundedBefore(signed uint64) bool {
	return signed != 0 && s.Origin() != 0 && signed != s.Origin()
}

// JoinFounding returns the change that makes a replica a founder, if it is catching up for the first time, and too few
// of its sources have a history for one of them to be honest. An empty disk can be a founder too, since it may be filled
// from geneses. That the facts have a past shows nothing, as a liar can bring those in.
func (s State) JoinFounding(sources []ColdNotes, origin uint64) kv.Txn {
	established := 0
	for _, n := range sources {
		if n.established {
			established++
		}
	}
	caughtUpBefore := s.IsWhole() && (waitingKey.exists(s) || countKey.exists(s)) // Only then does it make bookmarks.
	if s.Origin() != 0 || caughtUpBefore || established >= s.Accord.Overlap() {
		return kv.Txn{}
	}
	if s.IsWhole() {
		return put(originKey.entry(origin))
	}
	return put(originKey.entry(origin), foundingKey.entry(""))
}

// isEstablished reports whether the disk is whole, and has a history that has served.
func (s State) isEstablished() bool {
	waiting, started := waitingKey.lookup(s)
	served := s.HasPast() || foundingKey.get(s) != "" || started && waiting == ""
	return s.IsWhole() && served && !s.isFounding() && !lostKey.exists(s)
}
