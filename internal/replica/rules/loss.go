package rules

import (
	"fmt"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// If a majority of the replicas' disks is restored from old copies, the ledger looks healthy but may have forgotten a
// published seal. The office therefore keeps sending the replicas the last seal that it accepted. This file compares
// the ledger with that seal, and marks the ledger if they differ. loss.go in package replica acts on the mark.

// Contradiction says how the ledger differs from a seal that was once published, or returns "" if it does not. A
// difference means that a majority of the disks were restored from old copies. s must come from a quorum read that
// began after the seal was published. Otherwise a replica that merely lags would find a difference too.
func (s State) Contradiction(accepted *audit.Seal) string {
	epoch, root := accepted.Epoch, accepted.Root()
	if epoch > s.LastPublished() {
		return fmt.Sprintf("the office accepted epoch %d, and the ledger has published only %d", epoch, s.LastPublished())
	}
	held := root
	if seal := s.Seal(epoch); seal != nil {
		held = seal.Root()
	} else if summary := summaries.at(epoch).get(s); summary != nil {
		held = summary.Root
	}
	if held != root {
		return fmt.Sprintf("epoch %d had the root %s, and now has %s", epoch, root, held)
	}
	return ""
}

// RecordRollback returns the transaction that marks the ledger as an old copy, for good.
func RecordRollback(why string) kv.Txn { return create(lostKey.entry(why)) }

// RolledBack reports whether the ledger is marked as an old copy, and why.
func (s State) RolledBack() (why string, marked bool) { return lostKey.lookup(s) }
