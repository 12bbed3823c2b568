package ledger

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file has the calls that write facts, and those by which taps and checkers exchange openings. An opening is a
// sampled exchange, encrypted to the checkers. It is too large for the ledger, so the replicas store it as a blob, and
// a fact called a reveal names that blob by its hash.

// IsLastPage reports whether a page of saved evidence had room for more, and so has all that the replica held. A listing must end
// there, and not wait for an empty page: a liar can have a new version of its own facts ready for every call.
func IsLastPage(facts [][]byte) bool {
	size := 0
	for _, data := range facts {
		size += len(data)
	}
	return len(facts) < quorum.MaxBatch && size < evidence.MaxPageBytes
}

// Opening returns the blob that a reveal names, or ErrFrozen. Only checkers may ask.
func (c *Client) Opening(ctx context.Context, reveal *wire.Reveal) ([]byte, error) {
	blob, _, err := c.OpeningUpTo(ctx, reveal, 0)
	return blob, err
}

// OpeningUpTo is like [Client.Opening], for a caller that must reserve memory before it fetches a large
// blob. If the blob is larger than limit, it returns only the blob's size. A limit of 0 means no limit.
//
// The blob may be lost. So the call ends with [quorum.ErrUnavailable] once every replica has failed to give it, and one of
// them twice. It waits for one that is only slow, which may be the only one in reach.
func (c *Client) OpeningUpTo(ctx context.Context, reveal *wire.Reveal, limit uint32) (blob []byte, size int, _ error) {
	return c.opening(ctx, reveal, limit, 0)
}

// LargeOpening is like [Client.OpeningUpTo] once that has given the size, and allows time for so many bytes.
func (c *Client) LargeOpening(ctx context.Context, reveal *wire.Reveal, size int) ([]byte, error) {
	blob, _, err := c.opening(ctx, reveal, uint32(size), size)
	return blob, err
}

func (c *Client) opening(ctx context.Context, reveal *wire.Reveal, limit uint32, expected int) ([]byte, int, error) {
	request := &replicapb.OpeningRequest{Epoch: reveal.Epoch, Index: reveal.Index, Hash: reveal.Blob[:], Limit: limit}
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var failed sync.Map // the names of replicas
	var failures atomic.Int32
	reply, err := call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) (*replicapb.OpeningReply, error) {
		quorum.Carries(ctx, expected)
		reply, err := r.Opening(ctx, request)
		if err != nil && quorum.PermanentError(err) == nil {
			if _, again := failed.LoadOrStore(r.(quorum.Server).Name, nil); !again {
				failures.Add(1)
			} else if int(failures.Load()) == len(c.Replicas) {
				giveUp()
			}
		}
		possible := int(reply.GetSize()) <= c.Self.Accord().MaxOpening()
		switch {
		case err != nil:
			return nil, err
		case limit > 0 && reply.Size > limit && possible:
			return &replicapb.OpeningReply{Size: reply.Size}, nil
		case len(reply.Blob) != int(reply.Size) || !possible || sha256.Sum256(reply.Blob) != reveal.Blob:
			return nil, errors.New("the blob does not have the hash asked for")
		}
		return reply, nil
	})
	return reply.GetBlob(), int(reply.GetSize()), err
}

// Incidents returns the incidents, exhibits, dates, late votes and cases that a replica saved after a cursor, and the
// cursor for the next call. Start with a cursor of 0. A cursor is good for one process of one replica, and any other
// lists everything again.
func (c *Client) Incidents(ctx context.Context, after uint64) (facts []wire.Fact, cursor uint64, err error) {
	all, err := c.IncidentsWhile(ctx, 0, after, always)
	return all.Facts, all.Cursor, err
}

func always() bool { return true }

// IncidentsWhile is like [Client.Incidents], but stops after any page at which more returns false. It leaves out the
// dated incidents that were over by the epoch skip: see [evidence.Incident.IsOverBy].
func (c *Client) IncidentsWhile(ctx context.Context, skip, after uint64, more func() bool) (quorum.Page[wire.Fact], error) {
	return c.list(ctx, replicapb.ReplicaClient.Incidents, EpochRange{Skip: skip}, after, IsIncident, more)
}

// IsIncident reports whether a fact is of a kind that [Client.Incidents] lists.
func IsIncident(f wire.Fact) bool {
	_, exhibit := f.(*evidence.Exhibit)
	_, vote := f.(*evidence.Vote)
	dating, _ := f.(*evidence.Certificate)
	_, ofCase := f.(evidence.CaseFact)
	return exhibit || vote || ofCase || dating != nil && dating.Dated() != nil || evidence.IncidentOf(f) != nil
}

// Findings returns the findings that one replica's incidents give. Those that follow from an epoch's own evidence are
// not among them: package recount has all.
func (c *Client) Findings(ctx context.Context) ([]*evidence.Finding, error) {
	facts, _, err := c.Incidents(ctx, 0)
	return evidence.Findings(evidence.Incidents{}.With(facts...), nil), err
}

// list returns the verified facts of a listing that follow a cursor, and the cursor after them. It is an error if
// a replica lists one that is not wanted.
func (c *Client) list(ctx context.Context, method quorum.Listing, epochs EpochRange, after uint64,
	wanted func(wire.Fact) bool, more func() bool) (all quorum.Page[wire.Fact], _ error) {
	for {
		p, err := call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) (quorum.Page[wire.Fact], error) {
			return c.factsPage(ctx, r, method, &replicapb.Cursor{After: after, Skip: epochs.Skip, Through: epochs.Through}, wanted)
		})
		if err != nil {
			return quorum.Page[wire.Fact]{}, err
		}
		all, after = quorum.Page[wire.Fact]{Facts: append(all.Facts, p.Facts...), Cursor: p.Cursor, Last: p.Last}, p.Cursor
		if p.Last || !more() {
			return all, nil
		}
	}
}

func (c *Client) factsPage(ctx context.Context, r replicapb.ReplicaClient, method quorum.Listing, cursor *replicapb.Cursor, wanted func(wire.Fact) bool) (p quorum.Page[wire.Fact], _ error) {
	reply, err := method(r, ctx, cursor)
	if err != nil {
		return p, err
	}
	a, err := c.AccordWith(ctx, r, reply.Amendments)
	if err != nil {
		return p, err
	}
	var verifying errgroup.Group
	verifying.SetLimit(runtime.GOMAXPROCS(0))
	facts := make([]wire.Fact, len(reply.Facts))
	for i, data := range reply.Facts {
		verifying.Go(func() (err error) {
			if facts[i], err = evidence.ParseFact(data); err != nil {
				return err
			}
			if !wanted(facts[i]) {
				return fmt.Errorf("%s is not among what was asked for", facts[i].Key())
			}
			return c.Verify(a, data, facts[i].Verify)
		})
	}
	if err := verifying.Wait(); err != nil {
		return p, err
	}
	p.Facts = facts
	p.Cursor, p.Last = reply.Cursor, IsLastPage(reply.Facts)
	return p, nil
}
