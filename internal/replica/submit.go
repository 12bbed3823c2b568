package replica

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/failpoint"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// This file writes the facts that other nodes submit. rules/admit.go decides which to accept. Most facts need only
// that, but a tap's reveal comes with its opening, which is too large for the ledger. The opening is stored as a
// blob on a majority of the replicas, and the reveal names it by its hash.

// uploadBytes is how many bytes of openings a replica sends to the other replicas at once.
// Sending needs several copies of each opening in memory, whereas a call that waits holds only one.
const uploadBytes = 16 << 20

var errRival = errors.New("another opening of the challenge is being stored: offer this one again")

// uploads are the openings that a replica is storing for taps.
type uploads struct {
	claiming sleep.Mutex         // held while one call adds to claims
	claims   sync.Map            // from a reveal's key to the hash of the blob that is being stored for it
	room     *semaphore.Weighted // uploadBytes in all
}

// writeGrace is how long a write goes on after its caller has hung up.
const writeGrace = 5 * time.Second

// submit writes the offers that the rules admit, and returns a result for each offer.
//
// A majority holds each opening before a reveal names it. The reveal is the commit point. A crash before it
// leaves only a blob, which is deleted with the epoch, and the tap offers the opening again.
//
// A blob that no reveal names takes room and is never judged. Vaults may hand one opening to many taps, each of which
// encrypts it to a different blob. So a replica stores only one blob at a time for each challenge, and goes on for
// writeGrace to write the reveal even if the tap hangs up.
func (r *replica) submit(caller context.Context, state rules.State, offers []rules.Offer) ([]error, error) {
	// ctx ends writeGrace after the caller's context does.
	ctx, cancel := context.WithCancel(context.WithoutCancel(caller))
	defer cancel()
	defer context.AfterFunc(caller, func() { time.AfterFunc(writeGrace, cancel) })()
	var (
		results = make([]error, len(offers))
		facts   = make([]audit.Fact, len(offers))
		writes  = make([]*kv.Txn, len(offers))
	)
	for i, o := range offers {
		facts[i], writes[i], results[i] = state.Admit(o)
	}
	var (
		admitted []int // for each transaction, the index of its offer
		txns     []kv.Txn
		blobs    = map[uint64]rules.BlobSet{} // by epoch
	)
	// Claim all the challenges under one lock. Several challenges can fall in one exchange, and share its opening. If
	// two taps with rival blobs for that exchange could each win some of them, both blobs would be stored.
	r.uploads.claiming.Lock()
	for i, t := range writes {
		if t == nil {
			continue
		}
		if reveal, ok := facts[i].(*audit.Reveal); ok {
			if storing, taken := r.uploads.claims.LoadOrStore(reveal.Key(), reveal.Blob); !taken {
				defer r.uploads.claims.Delete(reveal.Key())
			} else if storing != reveal.Blob {
				results[i] = errRival
				continue
			}
			if held, ok := r.local().View.Get(reveal.Key()); ok { // A rival may have finished since state was read.
				results[i] = rules.ConflictError(reveal, held)
				continue
			}
			if blobs[reveal.Epoch] == nil {
				blobs[reveal.Epoch] = rules.BlobSet{}
			}
			blobs[reveal.Epoch][reveal.Blob] = offers[i].Blobs[reveal.Blob]
		}
		admitted, txns = append(admitted, i), append(txns, *t)
	}
	r.uploads.claiming.Unlock()
	stored := map[uint64]storedOpenings{} // by epoch
	for epoch, set := range blobs {
		var err error
		if stored[epoch], err = r.storeOpenings(ctx, epoch, set); err != nil {
			return nil, err
		}
	}
	for j, i := range admitted {
		if reveal, ok := facts[i].(*audit.Reveal); ok {
			s := stored[reveal.Epoch]
			txns[j] = s.state.WithStoredOpening(txns[j], reveal, s.hashes[reveal.Blob])
		}
	}
	failpoint.At("admit")
	outcomes, err := r.apply(ctx, txns...)
	for j, outcome := range outcomes {
		if i := admitted[j]; !outcome.OK {
			results[i] = rules.ConflictError(facts[i], outcome.Conflict)
		}
	}
	if err != nil {
		for _, i := range admitted {
			if vote, ok := facts[i].(*audit.Vote); ok {
				r.observer.Thwarted(vote)
			}
		}
		return results, err
	}
	return results, errors.Join(r.reserveLanes(facts, results), r.saveSubmitted(ctx, facts, results))
}

// reserveLanes syncs to this replica's own disk each lane claim that the ledger has taken. If it has given that lane, or a
// later one, to another process, it changes the claim's result to a conflict.
//
// A liar can erase a claim from the ledger. A restarted tap would then get its old lane again and sign a second history of
// it, which is concealment. So a tap writes to a lane only once a majority has reserved it.
func (r *replica) reserveLanes(facts []audit.Fact, results []error) error {
	for i, f := range facts {
		claim, ok := f.(*audit.LaneClaim)
		if !ok || results[i] != nil {
			continue
		}
		err := r.changeEvidence(func(state rules.State) (t kv.Txn) {
			t, results[i] = state.ReserveLane(claim)
			return t
		})
		if err := errors.Join(err, r.syncEvidence()); err != nil {
			return err
		}
	}
	return nil
}

// storedOpenings says how a set of openings was stored. If their epoch has been swept, each blob is the opening with
// the epoch's salt appended, and so has a different hash (see rules/sweep.go).
type storedOpenings struct {
	state  rules.State               // whose salt the blobs have
	hashes map[audit.Hash]audit.Hash // from each opening's hash to its blob's
}

// storeOpenings returns once a majority holds the blobs. A set larger than uploadBytes waits until it can be sent alone.
func (r *replica) storeOpenings(ctx context.Context, epoch uint64, set rules.BlobSet) (storedOpenings, error) {
	var size int64
	for _, blob := range set {
		size = min(size+int64(len(blob)), uploadBytes)
	}
	if err := r.uploads.room.Acquire(ctx, size); err != nil {
		return storedOpenings{}, err
	}
	defer r.uploads.room.Release(size)
	// Take the salt only after the wait. A blob with an old salt would use up room, and its reveal would be refused.
	state := r.local()
	salted, hashes := state.SaltOpenings(epoch, set)
	return storedOpenings{state, hashes}, r.putOpenings(ctx, epoch, slices.Collect(maps.Values(salted)))
}
