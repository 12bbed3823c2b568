package checker

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/lab/model"
)

// A streamDraw is a draw that falls all over one stream, with the true opening of each sample.
type streamDraw struct {
	quorum.Challenges
	openings []*link.Opening
	distinct map[uint32]*link.Opening // one sample of the stream for each record
}

// neighbour is the sample that falls in the piece of another exchange, just after the stream's first.
const neighbour = 2

// extentOf returns the extent of the first tokens of an answer by the stand-in. Each token has a byte of metadata, and
// begins with a space, a comma or a full stop.
func extentOf(text []byte, tokens uint32) link.Extent {
	begun := uint32(0)
	end := bytes.IndexFunc(text, func(c rune) bool {
		if c == ' ' || c == ',' || c == '.' {
			begun++
		}
		return begun > tokens
	})
	if end < 0 {
		end = len(text)
	}
	return link.Extent{Text: uint32(end), Metadata: tokens}
}

// drawStream commits an answer in four pieces, and draws the first and last byte of each, a neighbour's byte and the exchange.
func (b bench) drawStream(whole *link.Opening) *streamDraw {
	d := &streamDraw{Challenges: quorum.Challenges{Draw: &wire.Draw{Epoch: 1}}, distinct: map[uint32]*link.Opening{}}
	add := func(by wire.Basis, position uint64, record *wire.Record, o *link.Opening) uint32 {
		index := uint32(len(d.Samples))
		d.Samples = append(d.Samples, wire.Sample{Epoch: 1, Index: index, By: by, Position: position})
		d.Proofs, d.openings = append(d.Proofs, wire.Proof{Record: *record}), append(d.openings, o)
		return index
	}
	var position uint64
	var sent int
	for _, tokens := range []uint32{1, 50, 150, 200} { // The finish reason comes in a piece of its own.
		o := &link.Opening{Exchange: whole.Exchange, Answer: whole.Answer.Prefix(extentOf(whole.Answer.Text, tokens))}
		size := uint32(len(o.Answer.Text) - sent)
		o.Leaves = []wire.Leaf{{Digest: b.committed(o).Digest, Size: size}, {Digest: wire.Hash{9}, Size: 1}}
		frame := &wire.Record{Kind: wire.FrameRecord, Number: 2, Size: size + 1, Digest: wire.FrameTree(wire.Nonce{}, o.Leaves).Root(), Totals: wire.Totals{Bytes: position + uint64(size) + 1}}
		d.distinct[add(wire.ByByte, position, frame, o)] = o
		add(wire.ByByte, position+uint64(size)-1, frame, o)
		if tokens == 1 {
			add(wire.ByByte, position+uint64(size), frame, o)
		}
		position, sent = frame.Totals.Bytes, len(o.Answer.Text)
	}
	d.distinct[add(wire.ByRequest, 0, b.committed(whole), whole)] = whole
	return d
}

// votes returns the reason that a blob gives each sample of the draw, and how many replays that took,
// apart from any that confirmed a difference.
func (b bench) votes(d *streamDraw, o *link.JointOpening) (reasons []evidence.Reason, replays int) {
	blob, err := o.Encrypt(b.Accord, 1)
	if err != nil {
		b.t.Fatal(err)
	}
	rs, err := judge(b.Accord, b.Secrets["checker-0"].Opening, &d.Challenges, blob, func(j *inference.Job, confirm bool) (result, error) {
		if !confirm {
			replays++
		}
		return b.replay(j, confirm)
	})
	if err != nil {
		b.t.Fatal(err)
	}
	for _, s := range d.Samples {
		reasons = append(reasons, rs.on(s).reason)
	}
	return reasons, replays
}

func TestOneReplayGivesEachSampleTheVoteThatItWouldGetAlone(t *testing.T) {
	for name, lie := range lies {
		if lie.want == evidence.ImpossibleMetadata {
			continue // That condemns every sample of the blob, which the next test checks.
		}
		t.Run(name, func(t *testing.T) {
			b, o := newBench(t), served(model.Named("nano"))
			lie.edit(o)
			d := b.drawStream(o)
			together, replays := b.votes(d, link.Join(d.distinct))
			if replays > 1 || together[len(together)-1] != lie.want || together[neighbour] != evidence.BadOpening {
				t.Errorf("%d replays gave %v", replays, together)
			}
			if name == "one letter" && (together[0] != evidence.Replayed || together[len(together)-2] != evidence.TextDiffers) {
				t.Errorf("only the last piece is false, and the votes are %v", together)
			}
			for i, s := range d.Samples {
				if single, _ := b.votes(d, alone(s, d.openings[i])); single[i] != together[i] {
					t.Errorf("sample %d gets %q alone, and %q with the others", i, single[i], together[i])
				}
			}
		})
	}
}

func TestImpossibleMetadataIsAMismatchForEverySampleOfItsBlob(t *testing.T) {
	b, o := newBench(t), served(model.Named("nano"))
	lies["no such batch"].edit(o)
	d := b.drawStream(o)
	reasons, _ := b.votes(d, link.Join(d.distinct))
	for i, reason := range reasons {
		if i != neighbour && reason != evidence.ImpossibleMetadata {
			t.Errorf("sample %d got %q", i, reason)
		}
	}
}

func TestAJointOpeningWithAnythingUncheckedOpensNothing(t *testing.T) {
	b := newBench(t)
	d := b.drawStream(served(model.Named("nano")))
	for name, forge := range map[string]func(*link.JointOpening){
		"no prefix":                          func(o *link.JointOpening) { o.Prefixes = nil },
		"more answer than was drawn":         func(o *link.JointOpening) { o.Prefixes = o.Prefixes[:2] },
		"a finish reason that was not drawn": func(o *link.JointOpening) { o.Prefixes = o.Prefixes[:4] },
		"a prefix twice":                     func(o *link.JointOpening) { o.Prefixes = slices.Insert(o.Prefixes, 0, o.Prefixes[0]) },
		"prefixes out of order":              func(o *link.JointOpening) { o.Prefixes[0], o.Prefixes[1] = o.Prefixes[1], o.Prefixes[0] },
		"a shorter prefix":                   func(o *link.JointOpening) { o.Prefixes[1].Text-- },
		"an early finish reason":             func(o *link.JointOpening) { o.Prefixes[1].Finished = true },
		"a sample that was not drawn":        func(o *link.JointOpening) { o.Prefixes[1].Index = uint32(len(d.Samples)) },
		"the neighbour's sample":             func(o *link.JointOpening) { o.Prefixes[0].Index = neighbour },
		"another frame's leaves":             func(o *link.JointOpening) { o.Prefixes[1].Leaves = o.Prefixes[2].Leaves },
		"leaves for a request":               func(o *link.JointOpening) { o.Prefixes[4].Leaves = o.Prefixes[2].Leaves },
	} {
		o := link.Join(d.distinct)
		forge(o)
		reasons, replays := b.votes(d, o)
		if replays > 0 || slices.ContainsFunc(reasons, func(r evidence.Reason) bool { return r != evidence.BadOpening }) {
			t.Errorf("%s: %d replays gave %v", name, replays, reasons)
		}
	}
}

// Otherwise an operator could answer for a false piece with the true text before it.
func TestABlobDoesNotOpenTheSamplesThatItLeavesOut(t *testing.T) {
	b := newBench(t)
	d := b.drawStream(served(model.Named("nano")))
	reasons, _ := b.votes(d, alone(d.Samples[0], d.openings[0]))
	for i, reason := range reasons {
		if inFirstPiece := i < neighbour; inFirstPiece && reason != evidence.Replayed || !inFirstPiece && reason != evidence.BadOpening {
			t.Errorf("sample %d got %q", i, reason)
		}
	}
}
