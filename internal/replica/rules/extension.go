package rules

import (
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// Service stops when a seal is overdue, because the operator may be what holds it up (seal.go). But a seal may also be
// waiting for a node that is absent, to rule out a rollback (package recovery). That is usually somebody else's fault,
// so the seal waits, and the links go on. The aim is that nothing served meanwhile escapes the audit, and that the
// operator gains nothing by causing such a wait.
//
//  1. While the seal waits only for named nodes that are absent, the epoch's limit stays up to one Overdue ahead of its
//     age. So once they are back, the seal has about its usual time. Whatever else holds it up extends nothing.
//  2. The limit grows by at most the policy's Patience.
//  3. If the operator's own nodes could end the wait, the limit grows only as far as the epoch's samples grow with its length.
//  4. The epoch's length counts all the time up to the limit, so that it gets more samples.
//
// For example, take epochs of 5 minutes and an Overdue of 15, so that the limit is 20 minutes. All nodes restart, but
// for one checker. If that returns after 3 hours, the epoch is sealed with a length of 3 hours, and has 36 times the
// usual samples. If it does not, service stops after 24 hours and 20 minutes. Had it been a vault, service would have
// stopped after 64 epochs' time, which is 5 hours and 20 minutes.

// ServiceLimitOf returns the age of the open epoch, or of the one before it, at which replicas refuse the taps' appends.
func (s State) ServiceLimitOf(epoch uint64) time.Duration {
	return max(ServiceLimit(s.policy(epoch)), s.timeOf(extendedTo.at(epoch)))
}

// Extend applies rules 1 to 3 to the open epoch, which has the given age, and whose seal is waiting. The change is empty
// most of the time, so that a long wait causes few writes.
func (s State) Extend(age time.Duration, operatorsWait bool) kv.Txn {
	epoch, policy := s.LastSealed()+1, s.OpenPolicy()
	most := evidence.SaturatingAdd(ServiceLimit(policy), policy.LongestWait())
	if operatorsWait {
		most = min(most, policy.LongestSampled())
	}
	limit, wanted := s.ServiceLimitOf(epoch), min(age+policy.Overdue.Duration, most)
	if wanted <= limit || limit-age > policy.Overdue.Duration*3/4 {
		return kv.Txn{}
	}
	change := put(extendedTo.at(epoch).entry(wanted))
	for earlier := range extendedTo.epochs(s) {
		if earlier+1 < epoch {
			change.DeletePrefix = append(change.DeletePrefix, extendedTo.at(earlier).name)
		}
	}
	return change
}

// UndrawnTooLong reports whether the oldest epoch that lacks its draw has been overdue for the policy's whole Patience.
// Until then an absent office stops no link.
func (s State) UndrawnTooLong() bool {
	drawn, sealed, policy := s.LastDrawn(), s.LastSealed(), s.OpenPolicy()
	return evidence.Between(s.Accord, drawn+1, sealed) > evidence.SaturatingAdd(policy.Overdue.Duration, policy.LongestWait())
}
