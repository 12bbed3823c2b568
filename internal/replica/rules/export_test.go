package rules

import (
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

const (
	MaxDarkProbes   = maxDarkProbes
	MaxProbeReports = maxProbeReports
)

var (
	Successor = successor
	FactEntry = factEntry
	Create    = create
)

// Remembers reports whether the cache holds a count for an epoch.
func (c *VoteCountCache) Remembers(epoch uint64) bool { return c.byEpoch[epoch] != nil }

// ForceSeal returns a transaction that writes a seal without checking it, as a faulty replica might.
func (s State) ForceSeal(seal *audit.Seal) kv.Txn {
	return create(s.signed(seal), sealTimes.at(seal.Epoch).entry(s.Now()))
}

// DeadlinePassed reports whether an epoch is drawn, and takes no more openings.
func (s State) DeadlinePassed(epoch uint64) bool {
	return s.Draw(epoch) != nil && s.progress(epoch).closed()
}

// ReplaceSeal returns a transaction that makes a signed seal the last one, in place of any that the ledger has for its
// epoch and the next. It opens and closes lanes to match.
func (s State) ReplaceSeal(seal *audit.Seal) kv.Txn {
	t := put(factEntry(seal), sealTimes.at(seal.Epoch).entry(s.Now()))
	for epoch := seal.Epoch; epoch <= s.LastSealed(); epoch++ {
		t.DeletePrefix = append(t.DeletePrefix, seals.at(epoch).name, sealTimes.at(epoch).name)
	}
	for _, e := range seal.Cut {
		id := e.Head.Lane
		t.DeletePrefix = append(t.DeletePrefix, openLanes.at(id).name, closedLanes.at(id).name)
		if e.Closed {
			t.Put = append(t.Put, closedLanes.at(id).entry(ClosedLane{Epoch: seal.Epoch, Size: e.Head.Size}))
		} else {
			t.Put = append(t.Put, openLanes.at(id).entry(0))
		}
	}
	return t
}

// ForgetLane returns a transaction that makes the ledger forget that a lane is open.
func ForgetLane(id audit.LaneID) kv.Txn { return kv.Txn{DeletePrefix: []string{openLanes.at(id).name}} }

// PutOff is a liar's write, after which the ledger's rules take none of an epoch's steps to be due for the given time.
func (s State) PutOff(epoch uint64, d time.Duration) kv.Txn {
	t := put(sealTimes.at(epoch).entry(s.Now() + d))
	if draw := s.Draw(epoch); draw != nil {
		later := *draw
		later.At, later.Due = draw.At+d, draw.Due+d
		t.Put = append(t.Put, s.signed(&later))
	}
	return t
}

func (s State) IsFound(topic audit.Topic) bool { return s.isFound(topic) }
