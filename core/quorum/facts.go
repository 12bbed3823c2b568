package quorum

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/wire"
)

// MaxBatch is the most facts or releases that a replica takes or gives in one call.
// The client splits larger batches itself.
const MaxBatch = 1024

// maxBatchBytes limits the size of the openings in one call. An opening that is larger is sent by
// itself.
const maxBatchBytes = 8 << 20

// MaxUploads limits the bytes of openings that a client has in flight. A server stops reading from a caller that has
// used up its quota of bytes (see package rpc). This is half of that quota, so an upload is never held up halfway.
const MaxUploads = wire.LargestOpening

// Submit writes signed facts, such as votes or an amendment, to the ledger. It returns one result for each
// fact: nil if the ledger has stored it, now or earlier, and otherwise ErrConflict, ErrFrozen or
// ErrRejected.
func (c *Client) Submit(ctx context.Context, facts ...wire.Fact) ([]error, error) {
	return c.Send(ctx, replicapb.ReplicaClient.Submit, facts)
}

// A writing is a method of the replicas that takes facts.
type writing func(replicapb.ReplicaClient, context.Context, *replicapb.Submission, ...grpc.CallOption) (*replicapb.Results, error)

func (c *Client) Send(ctx context.Context, method writing, facts []wire.Fact) ([]error, error) {
	var results []error
	for chunk := range slices.Chunk(facts, MaxBatch) {
		batch := new(replicapb.Submission)
		for _, f := range chunk {
			batch.Facts = append(batch.Facts, wire.Marshal(f))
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
	return Call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) ([]error, error) {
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
		var hash wire.Hash // of the batch's last blob
		for i, o := range openings[len(results):min(len(openings), len(results)+MaxBatch)] {
			if i == 0 || !bytes.Equal(o.Blob, batch.Blobs[len(batch.Blobs)-1]) {
				if i > 0 && size+len(o.Blob) > maxBatchBytes {
					break
				}
				size, hash, batch.Blobs = size+len(o.Blob), sha256.Sum256(o.Blob), append(batch.Blobs, o.Blob)
			}
			reveal := &wire.Reveal{Epoch: epoch, Index: o.Index, Blob: hash}
			c.Self.Sign(reveal)
			batch.Facts = append(batch.Facts, wire.Marshal(reveal))
		}
		weight := int64(min(size, MaxUploads))
		if err := c.Uploads.Acquire(ctx, weight); err != nil {
			return nil, errors.Join(ErrUnavailable, err)
		}
		some, err := c.submit(ctx, replicapb.ReplicaClient.Submit, batch)
		c.Uploads.Release(weight)
		if err != nil {
			return nil, err
		}
		results = append(results, some...)
	}
	return results, nil
}

// A Page is part of a listing, with the cursor that leads to the next.
type Page[T any] struct {
	Facts  []T
	Cursor uint64
	Last   bool          // the replica had no more to list
	Time   time.Duration // ledger time, if the listing gives it
}

// A Listing is a method of the replicas that returns facts a page at a time.
type Listing func(replicapb.ReplicaClient, context.Context, *replicapb.Cursor, ...grpc.CallOption) (*replicapb.Facts, error)

// Fetch returns the page of a listing that follows a cursor.
func Fetch[T any, F fact[T]](ctx context.Context, c *Client, list Listing, after uint64) (Page[T], error) {
	return Call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) (Page[T], error) {
		reply, err := list(r, ctx, &replicapb.Cursor{After: after})
		if err != nil {
			return Page[T]{}, err
		}
		facts, err := Verified[T, F](ctx, c, r, reply)
		return Page[T]{Facts: facts, Cursor: reply.Cursor}, err
	})
}
