package ledger

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// largestTestimony keeps a liar from filling the caller's memory.
const largestTestimony = 1 << 30

// Testified is a replica's testimony, with the encoded facts that it lists, in the same order.
type Testified struct {
	evidence.Testimony
	Encoded [][]byte
}

// Testify returns one replica's testimony. It checks the replica's signature, and not the facts.
func (c *Client) Testify(ctx context.Context, scope evidence.Scope) (*Testified, error) {
	return call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) (*Testified, error) {
		stream, err := r.Testify(ctx, &replicapb.Cursor{
			After: scope.Skip, Through: scope.Through, Skip: scope.Unobserved,
			Omitted: []uint64{scope.Omitted.First, scope.Omitted.Last}, Date: &scope.Omitted.AfterMicro,
		})
		var all [][]byte
		for size := 0; err == nil; {
			var page *replicapb.Facts
			page, err = stream.Recv()
			for _, fact := range page.GetFacts() {
				all, size = append(all, fact), size+len(fact)+len(wire.Hash{})
			}
			if size > largestTestimony {
				return nil, errors.New("its testimony is larger than 1 GiB: choose a shorter period")
			}
		}
		if err != io.EOF || len(all) == 0 {
			return nil, err
		}
		t := &Testified{Encoded: all[:len(all)-1]}
		if err := wire.Unmarshal(all[len(all)-1], &t.Testimony); err != nil {
			return nil, err
		}
		t.Facts = make([]wire.Hash, len(t.Encoded))
		for i, fact := range t.Encoded {
			t.Facts[i] = sha256.Sum256(fact)
		}
		a, err := c.AccordWith(ctx, r, t.Amendments)
		if err != nil {
			return nil, err
		}
		if t.Scope != scope || t.Signer != r.(quorum.Server).Name || t.Amendments > a.AmendmentCount() {
			return nil, errors.New("the testimony is not the one that was asked for")
		}
		return t, t.Verify(a)
	})
}
