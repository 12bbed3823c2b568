package ledger

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/proto/replicapb"
)

// This file has the calls that write facts, and those by which taps and checkers exchange openings. An opening is a
// sampled exchange, encrypted to the checkers. It is too large for the ledger, so the replicas store it as a blob, and
// a fact called a reveal names that blob by its hash.

// MaxBatch is the most facts or releases that a replica takes or gives in one call.
// The client splits larger batches itself.
const MaxBatch = 1024

// IsLastPage reports whether a page of saved evidence had room for more, and so has all that the replica held. A listing must end
// there, and not wait for an empty page: a liar can have a new version of its own facts ready for every call.
func IsLastPage(facts [][]byte) bool {
	size := 0
	for _, data := range facts {
		size += len(data)
	}
	return len(facts) < MaxBatch && size < audit.MaxPageBytes
}

// maxBatchBytes limits the size of the openings in one call. An opening that is larger is sent by
// itself.
const maxBatchBytes = 8 << 20

// maxUploads limits the bytes of openings that a client has in flight. A server stops reading from a caller that has
// used up its quota of bytes (see package rpc). This is half of that quota, so an upload is never held up halfway.
const maxUploads = audit.LargestOpening

// Submit writes signed facts, such as votes or an amendment, to the ledger. It returns one result for each
// fact: nil if the ledger has stored it, now or earlier, and otherwise ErrConflict, ErrFrozen or
// ErrRejected.
func (c *Client) Submit(ctx context.Context, facts ...audit.Fact) ([]error, error) {
	return c.send(ctx, replicapb.ReplicaClient.Submit, facts)
}

// A writing is a method of the replicas that takes facts.
type writing func(replicapb.ReplicaClient, context.Context, *replicapb.Submission, ...grpc.CallOption) (*replicapb.Results, error)

func (c *Client) send(ctx context.Context, method writing, facts []audit.Fact) ([]error, error) {
	var results []error
	for chunk := range slices.Chunk(facts, MaxBatch) {
		batch := new(replicapb.Submission)
		for _, f := range chunk {
			batch.Facts = append(batch.Facts, audit.Marshal(f))
		}
		some, err := c.submit(ctx, method, batch)
		if err != nil {
			return nil, err
		}
		results = append(results, some...)
	}
	return results, nil
}

func (c *Client) submit(ctx context.Context, method writing, batch *replicapb.Submission) ([]error, error) {
	return call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) ([]error, error) {
		reply, err := method(r, ctx, batch)
		if err != nil {
			return nil, err
		}
		if len(reply.Results) != len(batch.Facts) {
			return nil, errors.New("the answer has the wrong number of results")
		}
		results := make([]error, len(reply.Results))
		for i, result := range reply.Results {
			switch result.Code {
			case replicapb.Result_STORED:
			case replicapb.Result_CONFLICT:
				results[i] = ErrConflict
			case replicapb.Result_FROZEN:
				results[i] = ErrFrozen
			default:
				results[i] = fmt.Errorf("%w: %s", ErrRejected, result.Reason)
			}
		}
		return results, nil
	})
}

// An Opening is the answer to one challenge, which a tap has encrypted to the checkers. Several may have the same blob.
type Opening struct {
	Index uint32
	Blob  []byte
}

// Reveal stores each opening on a majority of replicas, and then writes its reveal fact, signed as self. The results
// are as for [Client.Submit]. ErrConflict means that the challenge was settled without this opening, because another
// arrived first or the deadline passed. ErrRejected is not always final: a replica also answers with it while it is
// storing a rival opening of the challenge, or is deleting blobs to make room. The opening should then be offered
// again.
//
// Put openings that have the same blob next to each other. Up to MaxBatch of them then go in one call,
// which sends the blob once.
func (c *Client) Reveal(ctx context.Context, epoch uint64, openings ...Opening) ([]error, error) {
	var results []error
	for len(results) < len(openings) {
		batch, size := new(replicapb.Submission), 0
		var hash audit.Hash // of the batch's last blob
		for i, o := range openings[len(results):min(len(openings), len(results)+MaxBatch)] {
			if i == 0 || !bytes.Equal(o.Blob, batch.Blobs[len(batch.Blobs)-1]) {
				if i > 0 && size+len(o.Blob) > maxBatchBytes {
					break
				}
				size, hash, batch.Blobs = size+len(o.Blob), sha256.Sum256(o.Blob), append(batch.Blobs, o.Blob)
			}
			reveal := &audit.Reveal{Epoch: epoch, Index: o.Index, Blob: hash}
			c.self.Sign(reveal)
			batch.Facts = append(batch.Facts, audit.Marshal(reveal))
		}
		weight := int64(min(size, maxUploads))
		if err := c.uploads.Acquire(ctx, weight); err != nil {
			return nil, errors.Join(ErrUnavailable, err)
		}
		some, err := c.submit(ctx, replicapb.ReplicaClient.Submit, batch)
		c.uploads.Release(weight)
		if err != nil {
			return nil, err
		}
		results = append(results, some...)
	}
	return results, nil
}

// Opening returns the blob that a reveal names, or ErrFrozen. Only checkers may ask.
func (c *Client) Opening(ctx context.Context, reveal *audit.Reveal) ([]byte, error) {
	blob, _, err := c.OpeningUpTo(ctx, reveal, 0)
	return blob, err
}

// OpeningUpTo is like [Client.Opening], for a caller that must reserve memory before it fetches a large
// blob. If the blob is larger than limit, it returns only the blob's size. A limit of 0 means no limit.
func (c *Client) OpeningUpTo(ctx context.Context, reveal *audit.Reveal, limit uint32) (blob []byte, size int, _ error) {
	request := &replicapb.OpeningRequest{Epoch: reveal.Epoch, Index: reveal.Index, Hash: reveal.Blob[:], Limit: limit}
	reply, err := call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) (*replicapb.OpeningReply, error) {
		reply, err := r.Opening(ctx, request)
		switch {
		case err != nil:
			return nil, err
		case limit > 0 && reply.Size > limit && reply.Size <= audit.LargestOpening:
			return &replicapb.OpeningReply{Size: reply.Size}, nil
		case len(reply.Blob) != int(reply.Size) || reply.Size > audit.LargestOpening || sha256.Sum256(reply.Blob) != reveal.Blob:
			return nil, errors.New("the blob does not have the hash asked for")
		}
		return reply, nil
	})
	return reply.GetBlob(), int(reply.GetSize()), err
}

// Incidents returns the measurements and exhibits that a replica saved after a cursor, and the cursor for the next call.
// Start with a cursor of 0. A cursor is good for one process of one replica, and any other lists everything again.
func (c *Client) Incidents(ctx context.Context, after uint64) (facts []audit.Fact, cursor uint64, err error) {
	all, err := c.list(ctx, replicapb.ReplicaClient.Incidents, EpochRange{}, after, func(f audit.Fact) bool {
		_, measurement := f.(*audit.Measurement)
		_, exhibit := f.(*audit.Exhibit)
		return measurement || exhibit
	})
	return all.facts, all.cursor, err
}

// Findings returns the findings that one replica's incidents give. Those that follow from an epoch's own evidence are
// not among them: package evidence has all.
func (c *Client) Findings(ctx context.Context) ([]*audit.Finding, error) {
	facts, _, err := c.Incidents(ctx, 0)
	return audit.Findings(audit.Incidents{}.With(facts...), nil), err
}

// A page is part of a listing, with the cursor that leads to the next.
type page[T any] struct {
	facts  []T
	cursor uint64
	last   bool          // the replica had no more to list
	time   time.Duration // ledger time, if the listing gives it
}

// A listing is a method of the replicas that returns facts a page at a time.
type listing func(replicapb.ReplicaClient, context.Context, *replicapb.Cursor, ...grpc.CallOption) (*replicapb.Facts, error)

// fetch returns the page of a listing that follows a cursor.
func fetch[T any, F fact[T]](ctx context.Context, c *Client, list listing, after uint64) (page[T], error) {
	return call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) (page[T], error) {
		reply, err := list(r, ctx, &replicapb.Cursor{After: after})
		if err != nil {
			return page[T]{}, err
		}
		facts, err := verified[T, F](ctx, c, r, reply)
		return page[T]{facts: facts, cursor: reply.Cursor}, err
	})
}

// list returns the verified facts of a listing that follow a cursor, and the cursor after them. It is an error if
// a replica lists one that is not wanted.
func (c *Client) list(ctx context.Context, method listing, epochs EpochRange, after uint64, wanted func(audit.Fact) bool) (all page[audit.Fact], _ error) {
	for {
		p, err := call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) (page[audit.Fact], error) {
			return c.factsPage(ctx, r, method, &replicapb.Cursor{After: after, Skip: epochs.Skip, Through: epochs.Through}, wanted)
		})
		if err != nil {
			return page[audit.Fact]{}, err
		}
		all, after = page[audit.Fact]{append(all.facts, p.facts...), p.cursor, p.last, p.time}, p.cursor
		if p.last {
			return all, nil
		}
	}
}

func (c *Client) factsPage(ctx context.Context, r replicapb.ReplicaClient, method listing, cursor *replicapb.Cursor, wanted func(audit.Fact) bool) (p page[audit.Fact], _ error) {
	reply, err := method(r, ctx, cursor)
	if err != nil {
		return p, err
	}
	a, err := c.accord(ctx, r, reply.Amendments)
	if err != nil {
		return p, err
	}
	for _, data := range reply.Facts {
		f, err := audit.ParseFact(data)
		if err != nil {
			return p, err
		}
		if !wanted(f) {
			return p, fmt.Errorf("%s is not among what was asked for", f.Key())
		}
		err = c.verify(a, data, f.Verify)
		if err != nil && !onceVerified(a, f) {
			return p, err
		}
		// An exhibit is kept even so. It counts only once an honest replica has verified and measured it.
		if _, isExhibit := f.(*audit.Exhibit); err == nil || isExhibit {
			p.facts = append(p.facts, f)
		}
	}
	p.cursor, p.last, p.time = reply.Cursor, IsLastPage(reply.Facts), time.Duration(reply.Time)
	return p, nil
}

// onceVerified reports whether a fact verifies under an earlier version of the accord. A liar can sign a fact about an epoch
// that is still ahead, and its key can be replaced before that epoch. The fact then verifies no longer, but honest
// replicas have saved it and go on listing it.
func onceVerified(a *audit.Accord, f audit.Fact) bool {
	return slices.ContainsFunc(a.Amendments(), func(m audit.Amendment) bool { return f.Verify(a.At(m.From-1)) == nil })
}
