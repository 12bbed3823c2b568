package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/wire"
)

// This file has the calls that follow an epoch through its stages. The replicas seal the epoch, and a majority's
// cosignatures publish the seal. The office then draws samples, called challenges. The vaults reveal them, and the
// checkers vote. Last the epoch is frozen, and its facts move into an evidence bundle. Package replica/rules describes
// each stage.

// Status says how far the audit has progressed. Epochs pass through each stage in order, so a stage is
// described by the last epoch that has passed it, or 0 if none has. No field ever decreases.
type Status struct {
	Time      time.Duration // ledger time
	Sealed    uint64
	Published uint64
	Drawn     uint64
	Settled   uint64 // every challenge has its reveal fact
	Frozen    uint64 // no more votes are taken; in a tap's answer, every challenge has its verdict

	Amendments uint64 // the number of amendments
	Released   uint64 // see [wire.Progress]

	Upgraded uint64 // says which replicas, checkers and offices could follow the next levels: see package ledger
}

// Progress returns the part of the status on which retirements depend.
func (s Status) Progress() wire.Progress {
	return wire.Progress{Sealed: s.Sealed, Released: s.Released}
}

// Status returns the ledger's status.
func (c *Client) Status(ctx context.Context) (Status, error) {
	p, err := c.progress(ctx, nil)
	return statusOf(p), err
}

// Await long-polls the ledger's status, and returns the first that satisfies done. It retries through
// any outage, until ctx ends. While the replicas answer, it calls done at least once every [PollHold].
func (c *Client) Await(ctx context.Context, done func(Status) bool) (Status, error) {
	var known *replicapb.Progress
	for {
		p, err := Retry(ctx, func() (*replicapb.Progress, error) { return c.progress(ctx, known) })
		if err != nil || done(statusOf(p)) {
			return statusOf(p), err
		}
		if c.Replicas == nil && known != nil && statusOf(p).Drawn == known.Drawn {
			c.askNeighbour() // Unlike a replica's, a tap's answer can be out of date.
		}
		known = p
	}
}

// progress fetches the status. If known is not nil, the replica waits up to PollHold for the status to
// differ from it.
func (c *Client) progress(ctx context.Context, known *replicapb.Progress) (*replicapb.Progress, error) {
	if known != nil {
		ctx = LongPoll(ctx)
	}
	return Call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) (*replicapb.Progress, error) {
		p, err := r.Status(ctx, &replicapb.StatusRequest{Known: known})
		if err == nil {
			_, err = c.AccordWith(ctx, r, p.Amendments)
		}
		return p, err
	})
}

// Message returns the status as it travels.
func (s Status) Message() *replicapb.Progress {
	return &replicapb.Progress{
		Time: int64(s.Time), Sealed: s.Sealed, Published: s.Published, Drawn: s.Drawn,
		Settled: s.Settled, Frozen: s.Frozen, Amendments: s.Amendments, Released: s.Released, Upgraded: s.Upgraded,
	}
}

func statusOf(p *replicapb.Progress) Status {
	p = cmp.Or(p, new(replicapb.Progress))
	return Status{time.Duration(p.Time), p.Sealed, p.Published, p.Drawn, p.Settled, p.Frozen, p.Amendments, p.Released, p.Upgraded}
}

// Seal returns an epoch's published seal, however old, or ErrNotYet.
func (c *Client) Seal(ctx context.Context, epoch uint64) (*wire.Published, error) {
	_, p, err := c.SealReply(ctx, epoch)
	return p, err
}

// maxSealReply leaves ample room for the largest seal, with its cosignatures and draw.
const maxSealReply = 2 * wire.MaxSeal

// ParseSeal verifies the seal in a reply from r. It also returns the epoch's draw, unverified, if there is one.
// Taps and vaults need no reasons, so for them both the result and the reply are left with a bare seal.
func (c *Client) ParseSeal(ctx context.Context, r replicapb.ReplicaClient, epoch uint64, reply *replicapb.Facts) (p *wire.Published, d *wire.Draw, err error) {
	a, err := c.AccordWith(ctx, r, reply.Amendments)
	if err != nil {
		return nil, nil, err
	}
	// A tap passes the reply on as it is, so padding would use up the vaults' time to reveal.
	if len(reply.Facts) > len(a.Replicas())+2 || proto.Size(reply) > maxSealReply {
		return nil, nil, errors.New("the answer is larger than a seal with its cosignatures and draw")
	}
	p, role := new(wire.Published), c.Self.Node().Role
	bare := role == wire.Tap || role == wire.Vault
	for i, data := range reply.Facts {
		switch wire.KindOf(data) {
		case p.Seal.Kind():
			p.Seal = wire.Seal{}
			err = wire.Unmarshal(data, &p.Seal)
			if bare && err == nil {
				p.Seal = p.Seal.Bare()
				reply.Facts[i] = wire.Marshal(&p.Seal)
			}
		case d.Kind():
			d = new(wire.Draw)
			err = wire.Unmarshal(data, d)
		default:
			var co wire.Cosignature
			err = wire.Unmarshal(data, &co)
			p.Cosignatures = append(p.Cosignatures, co)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	if p.Seal.Epoch != epoch {
		return nil, nil, fmt.Errorf("the answer lacks the seal of epoch %d", epoch)
	}
	if bare {
		return p, d, p.VerifyRoot(a)
	}
	return p, d, p.Verify(a)
}

// Challenges is what was drawn in an epoch. Samples and Proofs are indexed by the challenge's index.
type Challenges struct {
	// Accord has the terms that the seal names. Open and judge the challenges under these, and not under the node's latest,
	// to which a lying replica may since have added an amendment that the ledger refused.
	Accord *wire.Accord

	Published *wire.Published
	Draw      *wire.Draw
	Samples   []wire.Sample
	Proofs    []wire.Proof

	SealReply *replicapb.Facts // the reply that held Published and Draw, which a tap passes on
}

// Challenges returns an epoch's draw, with its samples and the record that each falls in. It has verified the seal,
// the proofs that the draw follows from the seal's root, and that each record is the one that was drawn. It
// returns ErrNotYet before the draw, and ErrFrozen once the epoch is frozen.
func (c *Client) Challenges(ctx context.Context, epoch uint64) (*Challenges, error) {
	return Call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) (*Challenges, error) {
		data, err := c.ReadEpoch(ctx, r.Proofs, &replicapb.Epoch{Epoch: epoch})
		if err != nil {
			return nil, err
		}
		ch := new(Challenges)
		if ch.Proofs, err = ParseProofs(data); err != nil {
			return nil, err
		}
		if ch.SealReply, err = r.Seal(ctx, &replicapb.Epoch{Epoch: epoch}); err != nil {
			return nil, err
		}
		if ch.Published, ch.Draw, err = c.ParseSeal(ctx, r, epoch, ch.SealReply); err != nil {
			return nil, err
		}
		return ch, ch.check(c.Self.Accord())
	})
}

// check verifies the draw and the proofs against the seal, and fills in the accord and the samples.
func (ch *Challenges) check(a *wire.Accord) (err error) {
	if ch.Draw == nil {
		return errors.New("the answer lacks the draw")
	}
	if err := errors.Join(a.CheckVersion(&ch.Published.Seal), ch.Draw.Verify(a)); err != nil {
		return err
	}
	ch.Accord = a
	if ch.Samples, err = ch.Draw.Samples(a, &ch.Published.Seal); err != nil {
		return err
	}
	if len(ch.Proofs) != len(ch.Samples) {
		return fmt.Errorf("%d proofs for %d samples", len(ch.Proofs), len(ch.Samples))
	}
	for i, sample := range ch.Samples {
		if err := ch.Proofs[i].Check(&ch.Published.Seal, sample); err != nil {
			return fmt.Errorf("challenge %d: %w", i, err)
		}
	}
	return nil
}

func codeProofs(proofs *[]wire.Proof) func(*canon.Coder) {
	return func(c *canon.Coder) {
		canon.List(c, proofs, func(p *wire.Proof, c *canon.Coder) { c.Nested(p.Marshal, p.Unmarshal) })
	}
}

// MarshalProofs encodes an epoch's proofs, as replicas store and send them.
func MarshalProofs(proofs []wire.Proof) []byte { return canon.Encode(codeProofs(&proofs)) }

// ParseProofs reverses MarshalProofs.
func ParseProofs(data []byte) (proofs []wire.Proof, err error) {
	err = canon.Decode(data, codeProofs(&proofs))
	return proofs, err
}

// SealReply fetches and verifies a published seal, and returns the replica's reply for a tap to pass on.
func (c *Client) SealReply(ctx context.Context, epoch uint64) (*replicapb.Facts, *wire.Published, error) {
	type answer struct {
		reply     *replicapb.Facts
		published *wire.Published
	}
	a, err := Call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) (a answer, err error) {
		a.reply, err = r.Seal(ctx, &replicapb.Epoch{Epoch: epoch})
		if err == nil {
			a.published, _, err = c.ParseSeal(ctx, r, epoch, a.reply)
		}
		return a, err
	})
	return a.reply, a.published, err
}
