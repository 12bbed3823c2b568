package replica

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/tapseal/tapseal/audit"
	pb "github.com/tapseal/tapseal/proto/replicapb"
)

// uploadBytes is how much of the vaults' openings a replica passes to the other replicas at once.
// That takes several copies of each, whereas a call that waits for its turn holds one.
const uploadBytes = 16 << 20

var errRival = errors.New("another opening of the challenge is being stored: offer this one again")

// uploads are the openings that a replica is storing for vaults.
type uploads struct {
	claiming sync.Mutex // held while one call adds to claims
	claims   sync.Map   // a reveal's key to the hash of the blob that is being stored for it
	room     *semaphore.Weighted
}

// storeOpenings returns once a majority holds the blobs. Blobs that are together larger than uploadBytes go alone.
func (r *replica) storeOpenings(ctx context.Context, epoch uint64, set blobSet) error {
	var size int64
	for _, blob := range set {
		size = min(size+int64(len(blob)), uploadBytes)
	}
	if err := r.uploads.room.Acquire(ctx, size); err != nil {
		return err
	}
	defer r.uploads.room.Release(size)
	return r.putOpenings(ctx, epoch, slices.Collect(maps.Values(set)))
}

// Opening gives out only a blob that a reveal names, and that will therefore be judged. A vault can leave
// others here. It consults the ledger only if it must: the caller can tell the right blob by its hash.
// Of a blob that is over the caller's limit it gives only the size.
func (s service) Opening(ctx context.Context, req *pb.OpeningRequest) (*pb.OpeningReply, error) {
	if len(req.Hash) != len(audit.Hash{}) {
		return nil, coded(rejected(errors.New("not a hash")))
	}
	hash := audit.Hash(req.Hash)
	overLimit := func(size int) bool { return req.Limit > 0 && size > int(req.Limit) }
	fetch := func(b book) (*pb.OpeningReply, error) {
		if err := b.underReview(req.Epoch); err != nil {
			return nil, err
		}
		r := b.reveal(req.Epoch, req.Index)
		if r == nil || r.Blob != hash {
			return nil, rejected(errors.New("that is not the blob of the challenge's reveal"))
		}
		stored, salt := b.stored(r)
		if size := s.lanes.BlobSize(req.Epoch, stored) - salt; overLimit(size) {
			return &pb.OpeningReply{Size: uint32(size)}, nil
		}
		blob, err := s.lanes.Blob(ctx, req.Epoch, stored)
		blob = blob[:max(0, len(blob)-salt)]
		reply := &pb.OpeningReply{Size: uint32(len(blob))}
		if !overLimit(len(blob)) { // It can be, if it came from another replica.
			reply.Blob = blob
		}
		return reply, err
	}
	if reply, err := inTurn(ctx, &s.turns, s.local(), fetch); err == nil {
		return reply, nil
	}
	return answer(ctx, s, fetch)
}
