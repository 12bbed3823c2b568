package formats

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// This file makes the vectors that a verifier must reject, and checks that ours does. Each says why it is
// invalid, and under "fails" which check it fails.

func wantFailure(t *testing.T, why string, err error, fails string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), fails) {
		t.Errorf("%s: got %v, want an error with %q", why, err, fails)
	}
}

// oldBundle returns the example's bundle, with the first byte that a bundle of version 1 has.
func (e *epoch) oldBundle(t *testing.T) object {
	const why, fails = "version 1", "format version 1"
	data := wire.Marshal(&e.bundle)
	data[1+len("bundle")] = 1
	wantFailure(t, why, verify(e.accord, data), fails)
	return object{"why": why, "fails": fails, "bundle": wire.Hex(data)}
}

// largeSeal returns a bundle that is invalid only because a report pads its seal past the limit. The padding is left out.
func (e *epoch) largeSeal(t *testing.T) object {
	const why, fails = "a seal of more than 2^20 bytes", "and may have"
	tap := strings.Repeat("z", 255)
	padded := func(lanes int) []byte {
		b := &workedExample().bundle
		report := &b.Published.Seal.Reports[0]
		for i := range uint64(lanes) {
			report.Lanes = append(report.Lanes, wire.HeldLane{Lane: wire.LaneID{Tap: tap, Number: i + 1}})
		}
		e.sign(report, report.Signer)
		e.sign(&b.Published.Seal, b.Published.Seal.Signer)
		e.sign(b, "replica-1")
		return wire.Marshal(b)
	}
	const lanes, each = 3850, 1 + 255 + 8 + 8 + 1
	if err := verify(e.accord, padded(lanes-20)); err != nil {
		t.Errorf("with a little less padding: %v", err)
	}
	data := padded(lanes)
	wantFailure(t, why, verify(e.accord, data), fails)
	at := bytes.Index(data, []byte(tap)) - 1
	return object{
		"why": why, "fails": fails, "before": wire.Hex(data[:at]), "lanes": lanes, "after": wire.Hex(data[at+lanes*each:]),
		"between": "one Held for each number from 1 to lanes: its tap is 255 times the letter z, its size is 0, and it is not fenced",
	}
}

// invalidReceipts returns receipts that do not cover the exchange with the tool calls.
func (e *epoch) invalidReceipts(t *testing.T) (vectors []object) {
	const exchange, notCovered = 2, "not for this request and response"
	changed := func(change func(*wire.Receipt)) string {
		r := e.receipts[exchange]
		change(&r)
		return string(r.Append(nil))
	}
	genuine := changed(func(*wire.Receipt) {})
	for _, v := range []struct{ why, fails, receipt string }{
		{"version 1", "format version 1", "ts1." + genuine[len("ts2."):]},
		{"a later version", "a later format", "ts3." + genuine[len("ts2."):]},
		{"trailing bytes", "trailing bytes", genuine + "AAAA"},
		{"an ending that only a tap records", "unknown code", changed(func(r *wire.Receipt) { r.Finish = wire.ClientGone })},
		{"another ending", notCovered, changed(func(r *wire.Receipt) { r.Finish = wire.Length })},
		{"no ending", notCovered, changed(func(r *wire.Receipt) { r.Finish, r.Usage = wire.Open, wire.Usage{} })},
		{"another token count", notCovered, changed(func(r *wire.Receipt) { r.Usage.Reasoning++ })},
		{"another endpoint", notCovered, changed(func(r *wire.Receipt) { r.Endpoint = "/v1/completions" })},
		{"another closing", notCovered, changed(func(r *wire.Receipt) { r.Closing[0]++ })},
		{"other failures", notCovered, changed(func(r *wire.Receipt) { r.Failures = nil })},
		{"a leaf beyond the tree", "no piece of its frame", changed(func(r *wire.Receipt) { r.Leaf = r.Release.Pieces })},
		{"a release for lane 0", "numbered from 1", changed(func(r *wire.Receipt) { r.Release.Lane.Number = 0; e.sign(&r.Release, r.Release.Lane.Tap) })},
		{"a release by a gateway", "is signed by", changed(func(r *wire.Receipt) { e.sign(&r.Release, "gateway-0") })},
	} {
		wantFailure(t, v.why, e.checkReceipt(exchange, v.receipt), v.fails)
		vectors = append(vectors, object{"why": v.why, "fails": v.fails, "exchange": exchange, "receipt": v.receipt})
	}
	return vectors
}

// invalidOpenings returns unsound variants of the example's openings.
func (e *epoch) invalidOpenings(t *testing.T) (vectors []object) {
	samples := must(e.bundle.Draw.Samples(e.accord, &e.bundle.Published.Seal))
	var proofs []wire.Proof
	for _, ch := range e.bundle.Challenges {
		proofs = append(proofs, ch.Proof)
	}
	complete := func(j *link.JointOpening, _ link.Prefix) bool { return j.Answer.Finish.Complete() }
	byByte := func(_ *link.JointOpening, p link.Prefix) bool { return len(p.Leaves) > 0 }
	type forgery struct {
		why, fails string
		suits      func(*link.JointOpening, link.Prefix) bool
		forge      func(*link.JointOpening, *link.Prefix)
	}
	ofText := []forgery{{"the ending passed off as text, which hashes the same", "text", complete, endingAsText}}
	if !e.legacy {
		ofText = []forgery{
			{"another request", "digest", complete, func(j *link.JointOpening, _ *link.Prefix) { j.Exchange.MaxTokens-- }},
			{"another text hash", "digest", complete, func(j *link.JointOpening, _ *link.Prefix) { j.TextHashes[0][0]++ }},
			{"another length of text", "digest", complete, func(j *link.JointOpening, _ *link.Prefix) { j.Prefixes[len(j.Prefixes)-1].Text++ }},
			{"another finish reason", "digest", complete, func(j *link.JointOpening, _ *link.Prefix) {
				j.Answer.Finish = wire.Stop + wire.Length - j.Answer.Finish
			}},
		}
	}
	for _, v := range append([]forgery{
		{"another date", "digest", complete, func(j *link.JointOpening, _ *link.Prefix) { j.Exchange.Date++ }},
		{"another profile", "digest", complete, func(j *link.JointOpening, _ *link.Prefix) { j.Answer.Profile[0]++ }},
		{"another token count", "digest", complete, func(j *link.JointOpening, _ *link.Prefix) { j.Answer.Usage.Prompt++ }},
		{"metadata beyond the last prefix", "prefixes", complete, func(j *link.JointOpening, _ *link.Prefix) {
			j.Answer.Metadata = append(j.Answer.Metadata, 0)
		}},
		{"a byte moved from one leaf to another", "leaves", byByte, func(_ *link.JointOpening, p *link.Prefix) {
			p.Leaves[0].Size, p.Leaves[1].Size = p.Leaves[0].Size+1, p.Leaves[1].Size-1
		}},
	}, ofText...) {
		j, p := e.copyOpening(t, v.suits)
		if _, ok := j.Verify(e.accord, samples, proofs); !ok {
			t.Fatal("the genuine opening is unsound")
		}
		v.forge(j, p)
		if _, ok := j.Verify(e.accord, samples, proofs); ok {
			t.Errorf("an opening with %s is sound", v.why)
		}
		vectors = append(vectors, object{"why": v.why, "fails": v.fails, "sample": p.Index, "opening": wire.Hex(canon.Encode(j.CodePosted))})
	}
	return vectors
}

// copyOpening returns a copy of the first of the example's openings that has a suitable prefix, and that prefix.
func (e *epoch) copyOpening(t *testing.T, suits func(*link.JointOpening, link.Prefix) bool) (*link.JointOpening, *link.Prefix) {
	for _, genuine := range e.openings {
		j := new(link.JointOpening)
		must(0, canon.Decode(canon.Encode(genuine.CodePosted), j.CodePosted))
		if i := slices.IndexFunc(j.Prefixes, func(p link.Prefix) bool { return suits(j, p) }); i >= 0 {
			return j, &j.Prefixes[i]
		}
	}
	t.Fatal("the example's draw opens no complete answer: give its seal another UnixMilli")
	return nil, nil
}

// endingAsText makes a complete answer look open, so that a replay would not check its ending.
func endingAsText(j *link.JointOpening, _ *link.Prefix) {
	a := &j.Answer
	a.Text = append(a.Text, 0xff, byte(a.Finish))
	for _, count := range []uint32{a.Usage.Prompt, a.Usage.Completion, a.Usage.Reasoning} {
		a.Text = binary.BigEndian.AppendUint32(a.Text, count)
	}
	a.Finish, a.Usage = wire.Open, wire.Usage{}
	for i := range j.Prefixes {
		if j.Prefixes[i].Finished {
			j.Prefixes[i].Extent = a.Extent()
		}
	}
}

// invalidTexts returns strings of bytes that are not the text of any answer.
func invalidTexts(t *testing.T) (vectors []object) {
	for _, v := range []struct{ why, text string }{
		{"half a character", "Th\xc3"},
		{"a marker for content at the start", "\xf8Hi"},
		{"a marker that repeats the kind", "\xf9a\xf9b"},
		{"a marker with no text", "a\xf9"},
		{"a call with no name", "\xfa\xfb{}"},
		{"a name with no end", "\xfaget_time"},
		{"a name of 129 bytes", "\xfa" + strings.Repeat("n", link.MaxToolName+1) + "\xfb"},
		{"arguments of no call", "a\xfb{}"},
		{"an unknown marker", "a\xfcb"},
		{"the marker of the ending", "a\xff\x04"},
	} {
		validator := link.NewValidator(&link.Request{MaxTokens: 10, Stream: true}, 0)
		wantFailure(t, v.why, validator.Check(&link.Piece{Profile: wire.Hash{1}, Text: []byte(v.text)}), link.ErrBadOutput.Error())
		vectors = append(vectors, object{"why": v.why, "fails": "text", "text": wire.Hex(v.text)})
	}
	return vectors
}
