package evidence

import (
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// This file finds the statements that a replaced key may have made since, and counts who holds them: see [wire.Signing.HeldByTwo].

// RestsOnReplacedKeys returns a name for each part of a verified fact that is signed with a key which is not in force in an epoch.
// It passes over the kinds of fact that need no second holder.
func RestsOnReplacedKeys(a *wire.Accord, epoch uint64, f wire.Fact) (parts []wire.Hash) {
	if a.AmendmentCount() == 0 || f == nil || !wire.SigningOf(f.Kind()).HeldByTwo {
		return nil
	}
	replaced := func(s wire.Statement) bool { return a.SignedWithReplacedKey(s, epoch) }
	check := func(s wire.Statement) {
		if replaced(s) {
			parts = append(parts, sha256.Sum256(wire.Marshal(s)))
		}
	}
	switch f := f.(type) {
	default:
		check(f)
	case *RosterNotice:
		if replaced(f) {
			parts = append(parts, f.Roster.Latest().Digest()) // The signers may differ.
		}
	case *Certificate: // A date may be in any epoch, and brings its finding with it.
		if f.Decides(Time) && !f.IsTimesheet() && f.HasReplacedKey(a, epoch) {
			parts = append(parts, sha256.Sum256(canon.Encode(f.Endorsement().Body))) // The signers may differ.
		}
	case *Withdrawal:
		if !f.signedSince(a, epoch) {
			parts = append(parts, sha256.Sum256([]byte(f.Key())))
		}
	case *Measurement, *Incident:
		for _, m := range IncidentOf(f).Measurements() {
			check(&m)
		}
	case *Exhibit:
		proof := f.TapsStatements()
		for i := range f.Probes {
			proof = append(proof, &f.Probes[i])
		}
		for i := range f.Votes {
			proof = append(proof, &f.Votes[i])
		}
		if slices.ContainsFunc(proof, replaced) {
			parts = append(parts, sha256.Sum256([]byte(f.Key()))) // Honest replicas may hold different exhibits on one topic.
		}
	}
	return parts
}

// HasReplacedKey reports whether any signature of a verified certificate is by a key that was replaced before an epoch.
func (f *Certificate) HasReplacedKey(a *wire.Accord, epoch uint64) bool {
	e := f.Endorsement()
	return slices.ContainsFunc(append(slices.Clone(f.Others), f.Signed), func(signed wire.Signed) bool {
		e.Signed = signed
		return a.SignedWithReplacedKey(e, epoch)
	})
}

// maxOffers bounds what one replica can make a [Vouching] remember.
const maxOffers = 1 << 18

// A Vouching remembers which replicas have offered the parts that [RestsOnReplacedKeys] names. The zero value is ready, and is safe
// for concurrent use.
type Vouching struct {
	mu     sync.Mutex
	first  map[wire.Hash]string // who first offered each part, or "" once a second has
	offers map[string]int
}

// Offer notes that a replica holds some parts, and reports whether two replicas have now offered each.
func (v *Vouching) Offer(replica string, parts []wire.Hash) (vouched bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.first == nil {
		v.first, v.offers = map[wire.Hash]string{}, map[string]int{}
	}
	vouched = true
	for _, part := range parts {
		first, offered := v.first[part]
		if offered && first != replica {
			v.first[part] = ""
			continue
		}
		vouched = false
		if !offered && v.offers[replica] < maxOffers {
			v.first[part] = replica
			v.offers[replica]++
		}
	}
	return vouched
}
