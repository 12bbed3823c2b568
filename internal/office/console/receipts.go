package console

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
)

// This file asks the replicas, on a user's behalf, whether the answer for which that user holds a receipt was really
// recorded.
//
// A user sends only the receipt's release, which is the part that the tap signed ([wire.Release]). The rest of a
// receipt includes a salt, with which the office could test guesses at the user's text, so a whole receipt is never
// accepted.

// The most releases in one request, without and with proofs.
const (
	maxLookups = 256
	maxProofs  = 16
)

// A complaint is the body that a user posts to report a receipt.
type complaint struct {
	Release []byte `json:"release"`
}

// A ruling says whether a release's record is in its lane.
type ruling struct {
	Status string `json:"status"` // "sealed", "committed", "expired", "missing" or "awaited"
	Epoch  uint64 `json:"epoch,omitempty"`
	Proof  []byte `json:"proof,omitempty"` // an evidence.Inclusion, if it is sealed and the user asked for one
}

// signedRelease decodes a release, and refuses one that no tap signed. Otherwise anyone could find out how long
// each lane is.
func (q *query) signedRelease(data []byte) (release wire.Release, _ error) {
	if wire.Unmarshal(data, &release) != nil {
		return release, badRequest(`Send only the release of a receipt, in base64, as "tapseal receipt" does.`)
	}
	switch {
	case release.Verify(q.accord) == nil:
	case !q.updateAccord():
		return release, errBehind
	case release.Verify(q.accord) != nil:
		return release, badRequest("No tap of this accord signed that release.")
	}
	return release, nil
}

// complain looks up one release. If its record is missing, a finding of concealment follows.
func (q *query) complain() (any, error) {
	var request complaint
	if !q.decodeBody(&request) {
		return nil, badRequest(`Send {"release": BASE64} and nothing else, as "tapseal receipt complain" does.`)
	}
	release, err := q.signedRelease(request.Release)
	if err != nil {
		return nil, err
	}
	if !q.console.public.allowComplaint(q.Request) {
		return nil, errBusy
	}
	status, err := q.console.ledger.Complain(q.Context(), release)
	if errors.Is(err, quorum.ErrRejected) {
		return nil, &refusal{http.StatusUnprocessableEntity, "This receipt is not on record, but it proves nothing. Its key has been replaced, and either it is not of a lane which that key wrote, or its receipt window is over."}
	}
	return ruling{Status: status.State.String(), Epoch: status.Epoch}, err
}

// lookUpReceipts returns a ruling for each of some releases, and changes nothing.
func (q *query) lookUpReceipts() (any, error) {
	releases, prove, err := q.readLookups()
	if err != nil {
		return nil, err
	}
	done, err := q.console.public.takeTurn(q.Context())
	if err != nil {
		return nil, err
	}
	defer done()
	lookUp := q.console.ledger.Releases
	if q.URL.Query().Has("partial") { // Older clients do not know the status "awaited".
		lookUp = q.console.ledger.ReleasesSoFar
	}
	statuses, err := lookUp(q.Context(), releases)
	if err != nil {
		return nil, err
	}
	if prove && !q.console.public.allow(q.Request, costOfProofs(statuses)) {
		return nil, errBusy
	}
	rulings, seals := make([]ruling, len(releases)), map[uint64]*wire.Published{}
	for i, status := range statuses {
		rulings[i] = ruling{Status: status.State.String(), Epoch: status.Epoch}
		if prove && status.State == ledger.Sealed {
			if rulings[i], err = q.proveUnlessExpired(&releases[i], status.Epoch, seals); err != nil {
				return nil, err
			}
		}
	}
	return map[string][]ruling{"receipts": rulings}, nil
}

// costOfProofs returns the work of proving those of some releases that are sealed.
func costOfProofs(statuses []ledger.ReleaseStatus) (cost int) {
	epochs := map[uint64]bool{}
	for _, status := range statuses {
		if status.State == ledger.Sealed {
			epochs[status.Epoch] = true
			cost++
		}
	}
	return cost + proofCost*len(epochs)
}

var errExpired = errors.New("the receipt has expired")

// proveUnlessExpired returns the ruling on a release that was sealed a moment ago. Its window may end at any time, and the call
// for its proof would then go round the replicas until it timed out. So while that waits, the release is looked up again.
func (q *query) proveUnlessExpired(release *wire.Release, epoch uint64, seals map[uint64]*wire.Published) (ruling, error) {
	ctx, stop := context.WithCancelCause(q.Context())
	defer stop(nil)
	go func() {
		for sleep.For(ctx, refresh) {
			now, err := q.console.ledger.Releases(ctx, []wire.Release{*release})
			if err == nil && now[0].State == ledger.Expired {
				stop(errExpired)
			}
		}
	}()
	proof, err := q.prove(ctx, release, epoch, seals)
	if err != nil && context.Cause(ctx) == errExpired {
		return ruling{Status: ledger.Expired.String()}, nil
	}
	return ruling{ledger.Sealed.String(), epoch, proof}, err
}

// readLookups reads the body of a lookup. It charges for the work before it checks any signature.
func (q *query) readLookups() (releases []wire.Release, prove bool, err error) {
	var request struct {
		Releases [][]byte `json:"releases"`
		Prove    bool     `json:"prove"`
	}
	understood := q.decodeBody(&request)
	n, most := len(request.Releases), maxLookups
	if request.Prove {
		most = maxProofs
	}
	if !understood || n == 0 || n > most {
		return nil, false, badRequest(fmt.Sprintf(
			`Send {"releases": [BASE64]} with from 1 to %d releases, or with "prove": true and at most %d.`, maxLookups, maxProofs))
	}
	if !q.console.public.allow(q.Request, n) {
		return nil, false, errBusy
	}
	releases = make([]wire.Release, n)
	for i, data := range request.Releases {
		if releases[i], err = q.signedRelease(data); err != nil {
			return nil, false, err
		}
	}
	return releases, request.Prove, nil
}

// prove returns the encoded proof of inclusion of a release that two replicas have placed in the given epoch. seals
// caches the epochs that it has fetched.
func (q *query) prove(ctx context.Context, release *wire.Release, epoch uint64, seals map[uint64]*wire.Published) (_ []byte, err error) {
	proof := &evidence.Inclusion{Release: *release, Epoch: epoch}
	if !release.Masked() {
		if seals[epoch] == nil {
			if seals[epoch], err = q.console.ledger.Seal(ctx, epoch); err != nil {
				return nil, err
			}
		}
		if proof.Path, err = q.console.ledger.InclusionPath(ctx, seals[epoch], release); err != nil {
			return nil, err
		}
	}
	q.console.self.Sign(proof)
	return wire.Marshal(proof), nil
}
