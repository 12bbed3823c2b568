package quorum

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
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
// An opening that is larger goes by itself.
const MaxUploads = rpc.UploadQuota / 2

// Submit gives the replicas an amendment to decide on, or else facts to save, such as votes. It returns one result for each: nil if
// a majority has it on disk, and otherwise ErrConflict, ErrFrozen or ErrRejected. A fact is refused only if two replicas refuse it.
// After any error some replicas may have the facts, which then spread.
func (c *Client) Submit(ctx context.Context, facts ...wire.Fact) ([]error, error) {
	var results []error
	for chunk := range slices.Chunk(facts, MaxBatch) {
		batch := new(replicapb.Submission)
		for _, f := range chunk {
			batch.Facts = append(batch.Facts, wire.Marshal(f))
		}
		if _, isAmendment := chunk[0].(*wire.Amendment); isAmendment {
			reply, err := c.submit(ctx, replicapb.ReplicaClient.Submit, batch)
			return reply.results, err
		}
		some, err := c.save(ctx, batch.Facts)
		if err != nil {
			return nil, err
		}
		results = append(results, some...)
	}
	return results, nil
}

// errContested comes with ErrUnavailable if a fact has no majority, and just one replica says that it holds a rival.
var errContested = errors.New("one replica holds another fact there")

// save sends encoded facts to every replica, twice. Whenever that fails, it tries again without those that have been refused.
func (c *Client) save(caller context.Context, facts [][]byte) ([]error, error) {
	ctx, cancel := context.WithTimeout(caller, CallTimeout)
	defer time.AfterFunc(PollHold, cancel) // The slowest replica should get the facts too.
	var mu sync.Mutex                      // guards the next three
	results, refusedBy, contested := make([]error, len(facts)), make([]string, len(facts)), false
	if c.Replicas == nil {
		return nil, fmt.Errorf("%w: the operator's nodes may save no facts", ErrRejected)
	}
	for started := time.Now(); ; {
		var batch replicapb.Submission
		var indexes []int
		mu.Lock()
		known := slices.Clone(results)
		mu.Unlock()
		for i, data := range facts {
			if known[i] == nil {
				batch.Facts, indexes = append(batch.Facts, data), append(indexes, i)
			}
		}
		if len(indexes) == 0 {
			return known, nil
		}
		_, err := Twice(ctx, c.Replicas, func(ctx context.Context, replica string) (run uint64, refusal error) {
			reply, err := c.Pinned(replica).submit(ctx, replicapb.ReplicaClient.Save, &batch)
			if errors.Is(err, ErrRejected) {
				reply.results = slices.Repeat([]error{err}, len(indexes))
			}
			mu.Lock()
			defer mu.Unlock()
			for j, result := range reply.results {
				if i := indexes[j]; result != nil {
					if len(c.Replicas) == 1 || refusedBy[i] != "" && refusedBy[i] != replica {
						results[i] = cmp.Or(results[i], result)
					}
					refusedBy[i], refusal, contested = replica, result, contested || result == ErrConflict
				}
			}
			return reply.run, cmp.Or(err, refusal)
		})
		if err == nil {
			return known, nil
		}
		mu.Lock()
		stuck := slices.Equal(known, results)
		if contested {
			err = fmt.Errorf("%w: %w", errContested, err)
		}
		mu.Unlock()
		if stuck && (len(c.Replicas) == 1 || time.Since(started) > GiveUpAfter || !sleep.For(ctx, retryAfter(started))) {
			return nil, err
		}
	}
}

// A writing is a method of the replicas that takes facts.
type writing func(replicapb.ReplicaClient, context.Context, *replicapb.Submission, ...grpc.CallOption) (*replicapb.Results, error)

// An acknowledgement is one replica's answer to a writing.
type acknowledgement struct {
	results []error
	run     uint64
}

func (c *Client) submit(ctx context.Context, method writing, batch *replicapb.Submission) (acknowledgement, error) {
	return Call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) (ack acknowledgement, _ error) {
		reply, err := method(r, ctx, batch)
		if err != nil {
			return ack, err
		}
		if len(reply.Results) != len(batch.Facts) {
			return ack, errors.New("the answer has the wrong number of results")
		}
		ack = acknowledgement{make([]error, len(reply.Results)), reply.Run}
		for i, result := range reply.Results {
			switch result.Code {
			case replicapb.Result_STORED:
			case replicapb.Result_CONFLICT:
				ack.results[i] = ErrConflict
			case replicapb.Result_FROZEN:
				ack.results[i] = ErrFrozen
			default:
				ack.results[i] = fmt.Errorf("%w: %s", ErrRejected, result.Reason)
			}
		}
		return ack, nil
	})
}

// An Opening is the answer to one challenge, which a tap has encrypted to the checkers. Several may have the same blob.
type Opening struct {
	Index uint32
	Blob  []byte
}

// Reveal has one replica store each opening on a majority, and get a certificate for its reveal, which is signed as self. The
// results are as for [Client.Submit]. ErrConflict means that the challenge was settled without this opening, because another
// arrived first or the deadline passed.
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
		results = append(results, some.results...)
	}
	return results, nil
}

// A Page is part of a listing, with the cursor that leads to the next.
type Page[T any] struct {
	Facts  []T
	Cursor uint64
	Last   bool // the replica had no more to list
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
