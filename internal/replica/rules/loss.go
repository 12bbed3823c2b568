package rules

import (
	"fmt"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// If a majority of the replicas' disks is restored from old copies, the replicas look healthy but may have forgotten a
// published seal. The office therefore keeps sending them the last seal that it accepted. This file compares the store with that
// seal, and marks it if they differ. loss.go in package replica acts on the mark. Each replica marks only itself.

// Contradiction says how the store differs from a seal that was once published, or returns "" if it does not. If s has all that a
// majority had saved after the seal was published, a difference means that a majority of the disks were restored from old copies.
//
// A liar can gather a seal's cosignatures, and show the result only to the office. But each honest cosigner saved its
// cosignature first, so that is no difference.
func (s State) Contradiction(accepted *wire.Seal) string {
	epoch, root := accepted.Epoch, accepted.Root()
	if epoch > s.LastSealed() {
		for co := range cosignatures.below(epoch).values(s) {
			if co.LogRoot == accepted.LogRoot() {
				return ""
			}
		}
		return fmt.Sprintf("the office accepted epoch %d, and the replicas have published only %d", epoch, s.LastSealed())
	}
	held := root
	if seal := s.Seal(epoch); seal != nil {
		held = seal.Root()
	} else if archive := s.Archive(epoch); archive != nil {
		held = archive.Summary.Root
	}
	if held != root {
		return fmt.Sprintf("epoch %d had the root %s, and now has %s", epoch, root, held)
	}
	return ""
}

// RecordRollback returns the change that marks the store as an old copy, for good.
func RecordRollback(why string) kv.Txn { return put(lostKey.entry(why)) }

// RolledBack reports whether the store is marked as an old copy, and why.
func (s State) RolledBack() (why string, marked bool) { return lostKey.lookup(s) }
