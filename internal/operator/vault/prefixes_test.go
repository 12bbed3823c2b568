package vault

import (
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestTheLargestOpeningIsNotTooLarge(t *testing.T) {
	a := nodetest.New(t, nil).Accord
	tokens := a.Limits().MaxTokens
	o := link.Opening{
		Exchange: link.Exchange{Request: link.Request{
			Model: strings.Repeat("m", 255), Seed: new(uint64), Prompt: make([]byte, a.Latest().Policy.MaxBody),
		}},
		Answer: link.Piece{
			Profile: wire.Hash{1}, Finish: wire.Length,
			Text:     make([]byte, wire.MaxOutput(tokens)),
			Metadata: make([]byte, wire.MaxMetadata(tokens, wire.MaxMetadataPerToken)),
		},
		Leaves: make([]wire.Leaf, wire.MaxPieces),
	}
	joint := link.Join(map[uint32]*link.Opening{0: &o})
	frame, exchange := &wire.Record{Kind: wire.FrameRecord, Number: wire.MaxPieces}, &wire.Record{Kind: wire.ExchangeRecord}
	for room := maxPrefixBytes - prefixSize(frame); room > 0; room -= prefixSize(exchange) {
		joint.Prefixes = append(joint.Prefixes, link.Prefix{})
	}
	largest := nodetest.New(t, nil, func(terms *wire.Terms) {
		terms.Policy.MaxBody, terms.Policy.MaxTokens = wire.MaxBody, wire.MaxTokens
	}).Accord
	if len(joint.Prefixes) < 2 || largest.MaxOpening() > wire.LargestOpening {
		t.Error("the limits on an opening do not agree")
	}
	for _, joint.Exchange.Legacy = range []bool{false, true} {
		if blob, err := joint.Encrypt(a, 0); err != nil || len(blob) > a.MaxOpening() {
			t.Errorf("replicas would refuse an honest blob of %d bytes: %v", len(blob), err)
		}
	}
}

// A token can be several pieces, so an answer can have more pieces than max_tokens.
func TestAsManyPrefixesAsFitCanBeDecoded(t *testing.T) {
	j := link.Join(map[uint32]*link.Opening{
		0: {Exchange: link.Exchange{Request: link.Request{Model: "nano", MaxTokens: 9}}},
	})
	j.Prefixes = make([]link.Prefix, maxPrefixBytes/prefixSize(&wire.Record{Kind: wire.FrameRecord, Number: 1})+1)
	if err := canon.Decode(canon.Encode(j.Code), new(link.JointOpening).Code); err != nil {
		t.Error(err)
	}
}
