// Package evidencetest makes the signed evidence of epochs, with no nodes running.
package evidencetest

import (
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// Parties holds every key of an accord, and one tap's lane.
type Parties struct {
	*nodetest.Cluster
	t        testing.TB
	Records  []wire.Record
	Previous *wire.Published
}

// New returns the parties to an accord that draws four samples from each epoch.
func New(t testing.TB) *Parties {
	return &Parties{Cluster: nodetest.New(t, nil, func(t *wire.Terms) { t.Policy.Samples = 4 }), t: t}
}

// LaneTree returns the tree over the lane's records.
func (p *Parties) LaneTree() wire.Tree {
	var leaves []wire.Hash
	for _, r := range p.Records {
		leaves = append(leaves, wire.LeafHash(r.Append(nil)))
	}
	return wire.NewTree(leaves)
}

// Publish adds ten exchanges to the lane, and seals them as the next epoch.
func (p *Parties) Publish() wire.Published {
	seal := wire.Seal{Epoch: 1, Previous: p.Accord.ID(), Length: time.Second, Cut: make([]wire.Entry, 1)}
	entry := &seal.Cut[0]
	if was := p.Previous; was != nil {
		next := was.Seal.Next()
		seal.Epoch, seal.Previous, seal.Earlier = next.Epoch, next.Previous, next.Earlier
		entry.FromSize, entry.From = was.Seal.Cut[0].Head.Size, was.Seal.Cut[0].Head.Counters.Totals
	}
	totals := entry.From
	for i := range 20 {
		r := wire.Record{Kind: wire.FrameRecord + wire.RecordKind(i%2), Size: 100, Digest: wire.Hash(accord.NewSecret())}
		totals = totals.After(&r)
		r.Totals = totals
		p.Records = append(p.Records, r)
	}
	entry.Head = wire.Head{
		Lane: wire.LaneID{Tap: "tap-0", Number: 1},
		Size: uint64(len(p.Records)), Root: p.LaneTree().Root(), Counters: wire.Counters{Totals: totals},
	}
	p.Sign(&entry.Head, "tap-0")
	p.Justify(&seal, nil)
	p.Sign(&seal, "replica-0")
	published := wire.Published{Seal: seal}
	for _, replica := range []string{"replica-0", "replica-1"} {
		cosignature := *seal.Cosignature()
		p.Sign(&cosignature, replica)
		published.Cosignatures = append(published.Cosignatures, cosignature)
	}
	return published
}

// CloseEpoch takes the next epoch from seal to verdicts. Its last challenge is a mismatch.
func (p *Parties) CloseEpoch() *evidence.Bundle {
	b := &evidence.Bundle{Amendments: p.Accord.Amendments(), Previous: p.Previous, Published: p.Publish()}
	p.Previous = &b.Published
	seal := &b.Published.Seal
	draw, err := evidence.NewDraw(p.Accord, seal, p.Secrets["office-0"].Draw, accord.CheckersDrawKey(p.Secrets["checker-0"]))
	if err != nil {
		p.t.Fatal(err)
	}
	p.Sign(draw, "replica-0")
	b.Draw = *draw
	samples, err := draw.Samples(p.Accord, seal)
	if err != nil {
		p.t.Fatal(err)
	}
	for i, sample := range samples {
		at := slices.IndexFunc(p.Records, func(r wire.Record) bool { return sample.Holds(&r) })
		challenge := evidence.Challenge{
			Proof:  wire.Proof{Index: uint64(at), Record: p.Records[at], Path: p.LaneTree().AppendPath(nil, at)},
			Reveal: &wire.Reveal{Epoch: seal.Epoch, Index: sample.Index, Blob: wire.Hash(accord.NewSecret())},
		}
		p.Sign(challenge.Reveal, "tap-0")
		for _, checker := range []string{"checker-0", "checker-1"} {
			vote := evidence.Vote{Epoch: seal.Epoch, Index: sample.Index, Blob: challenge.Reveal.Blob, Reason: evidence.Replayed}
			if i == len(samples)-1 {
				vote.Reason = evidence.TextDiffers
			}
			p.Sign(&vote, checker)
			challenge.Votes = append(challenge.Votes, vote)
		}
		b.Challenges = append(b.Challenges, challenge)
	}
	p.Sign(b, "replica-0")
	return b
}

func (p *Parties) SecondEpoch() *evidence.Bundle {
	p.CloseEpoch()
	return p.CloseEpoch()
}
