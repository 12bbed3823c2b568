package relay

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// This file takes openings from the vaults, and posts them to the replicas.
//
// Neither openings nor clients' requests can starve the other. Openings come in on their own port, and wait in no
// queue with requests. One goroutine at a time checks them, and maxHeld bounds the memory of those that were
// taken. Each vault's quota (see package rpc) bounds the bytes that are still on their way in.

const (
	// postEvery is how often the tap posts what it has taken. Each call costs every replica several fsyncs, whatever its size.
	// The tap keeps to its own clock, so that a vault cannot choose the moment more finely than this.
	postEvery = 250 * time.Millisecond
	// stuckAfter is how long an opening may go unrecorded before the tap tells the vaults to try other taps.
	// repostAfter is how long the tap waits for a majority to confirm an opening that one replica has accepted,
	// before it posts that opening to another.
	stuckAfter  = 1500 * time.Millisecond
	repostAfter = 2 * time.Second
	// maxHeld is the size of the held openings at which the tap takes no more. The oldest epoch has this much to
	// itself, because replicas that are short of room take only that epoch's openings.
	maxHeld = 16 << 20
)

var errUnsound = status.Error(codes.InvalidArgument, "an opening does not match what was drawn and committed")

// A posting is an encrypted opening that the tap holds until a majority has recorded its reveals.
type posting struct {
	blob    []byte
	indexes []uint32 // its challenges that are not yet revealed, in order
	taken   time.Time
	posted  time.Time // when a replica last answered for it; guarded by draw.posting
}

// Open takes each opening that is sound, which means that it matches what was drawn and committed. It drops the others,
// and tells only the vault, because a log line or a metric would be a way to signal.
func (s service) Open(ctx context.Context, req *pb.Openings) (*pb.EncryptedOpenings, error) {
	d, err := s.draw(ctx, req.Epoch)
	if err != nil {
		return nil, err
	}
	// The tap may crash with the opening. Replicas give the vaults time to send it again only if they knew that this tap had the draw.
	heard := func(a reply) bool { return a.offered >= req.Epoch }
	if !s.poll(ctx, func() bool { return s.majority(heard) }) {
		return nil, errAskAnother
	}
	if len(req.Openings) > 0 {
		select {
		case s.checking <- struct{}{}:
			defer func() { <-s.checking }()
		case <-ctx.Done():
			return nil, errAskAnother
		}
	}
	if !s.hasRoom(req.Epoch) {
		return nil, errAskAnother
	}
	var refusal error
	encrypted := map[uint32][]byte{}
	for _, data := range req.Openings {
		if !s.take(d, data, encrypted) {
			refusal = errUnsound
		}
		if ctx.Err() != nil {
			return nil, errAskAnother
		}
	}
	return &pb.EncryptedOpenings{Blobs: encrypted}, refusal
}

// hasRoom reports whether the tap could post more of an epoch's openings promptly.
func (r *Relay) hasRoom(epoch uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	held := 0
	for e, d := range r.draws {
		for _, p := range d.postings {
			if e == epoch || epoch > r.status.Settled+1 {
				held += len(p.blob)
			}
		}
	}
	oldest, stuck := r.waiting(stuckAfter + r.timeToPost())
	return held < maxHeld && !(stuck && oldest <= epoch)
}

// timeToPost returns how long the bytes of the held openings may fairly take. The caller holds r.mu.
func (r *Relay) timeToPost() time.Duration {
	held := 0
	for _, d := range r.draws {
		for _, p := range d.postings {
			held += len(p.blob)
		}
	}
	return rpc.FairTime(held)
}

// take rebuilds and encrypts one opening, adds it to encrypted, and reports whether it was sound. The caller holds
// r.checking, so nothing else takes the same challenges meanwhile.
func (r *Relay) take(d *draw, data []byte, encrypted map[uint32][]byte) bool {
	fresh, indexes, sound := d.rebuild(d.Accord, data, func(index uint32) bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return d.taken.Has(index) || d.revealed.Has(index)
	})
	if len(indexes) == 0 {
		return sound
	}
	blob, err := fresh.Encrypt(d.Accord, d.Draw.Epoch)
	if err != nil {
		return false // It is larger than the replicas would take, which no honest vault's is.
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, index := range indexes {
		d.taken.Add(index)
	}
	d.postings = append(d.postings, &posting{blob: blob, indexes: indexes, taken: time.Now()})
	encrypted[indexes[0]] = blob
	return true
}

// waiting returns the oldest epoch of which the tap has held an opening for at least the given time. The caller holds
// r.mu.
func (r *Relay) waiting(atLeast time.Duration) (epoch uint64, ok bool) {
	for _, epoch := range slices.Sorted(maps.Keys(r.draws)) {
		if slices.ContainsFunc(r.draws[epoch].postings, func(p *posting) bool { return time.Since(p.taken) >= atLeast }) {
			return epoch, true
		}
	}
	return 0, false
}

// confirm notes as revealed the challenges that are in a majority of the replicas' sets, and drops each posting whose
// challenges are all revealed. If a majority lacks a reveal that it once had, their disks have gone back, and the
// challenge is open again. The caller holds Relay.mu.
func (d *draw) confirm(sets []wire.ChallengeSet, majority int) {
	var revealed, taken wire.ChallengeSet
	for index := range uint32(len(d.Samples)) {
		holders := 0
		for _, set := range sets {
			if set.Has(index) {
				holders++
			}
		}
		if d.revealed.Has(index) && len(sets)-holders >= majority {
			continue
		}
		if d.revealed.Has(index) || holders >= majority {
			revealed.Add(index)
		}
		if d.taken.Has(index) {
			taken.Add(index)
		}
	}
	d.revealed, d.taken = revealed, taken
	d.postings = slices.DeleteFunc(d.postings, func(p *posting) bool {
		p.indexes = slices.DeleteFunc(p.indexes, d.revealed.Has)
		return len(p.indexes) == 0
	})
}

// post sends the held openings to the replicas every postEvery, until ctx ends. The commit point of an
// opening is the ledger's write of its reveals. Until a majority confirms those, the tap retries by itself, with the same
// bytes, so that a vault cannot signal through retries.
func (r *Relay) post(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for sleep.Beat(ctx, postEvery) {
		// Each epoch has at most one call under way. A later epoch's may wait for room at the replicas, which must not
		// hold up an earlier one's.
		r.mu.Lock()
		for _, d := range r.draws {
			if len(d.postings) > 0 && d.posting.TryLock() {
				calls.Go(func() {
					defer d.posting.Unlock()
					r.postEpoch(ctx, d)
				})
			}
		}
		r.mu.Unlock()
	}
}

// postEpoch posts one epoch's openings, in the order of their challenges. The caller holds d.posting.
func (r *Relay) postEpoch(ctx context.Context, d *draw) {
	if d.client == nil {
		d.client = quorum.New(r.self) // A client limits its uploads, so epochs that wait for room must not share one.
		d.client.Preferred.Store(r.posted.Load())
	}
	var openings []quorum.Opening
	var owners []*posting
	again := false
	r.mu.Lock()
	slices.SortFunc(d.postings, func(p, q *posting) int { return cmp.Compare(p.indexes[0], q.indexes[0]) })
	for _, p := range d.postings {
		if time.Since(p.posted) < repostAfter {
			continue
		}
		again = again || !p.posted.IsZero()
		for _, index := range p.indexes {
			openings, owners = append(openings, quorum.Opening{Index: index, Blob: p.blob}), append(owners, p)
		}
	}
	r.mu.Unlock()
	if again {
		d.client.AskAnother() // The last replica accepted an opening, but no majority has confirmed it.
	}

	results, _ := d.client.Reveal(ctx, d.Draw.Epoch, openings...) // Without results, the next tick tries again.
	r.posted.Store(d.client.Preferred.Load())
	for i := range results {
		owners[i].posted = time.Now()
	}
}
