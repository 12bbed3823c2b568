package retention

import (
	"bytes"
	"testing"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestASavedTranscriptComesBackPackedOrAsEarlierReleasesWroteIt(t *testing.T) {
	accord := nodetest.New(t, nil).Self("gateway-0").Accord()
	for size := range 3 * hashBlockSize { // so each hash has every amount of input beyond its last block
		x := &link.Exchange{Legacy: size%5 == 0, Request: link.Request{Prompt: make([]byte, size<<12)}}
		want := link.NewTranscript(accord, x)
		p := link.Piece{Text: bytes.Repeat([]byte{'a'}, size), Metadata: bytes.Repeat([]byte{0xff}, size)}
		if size%2 == 0 && !x.Legacy {
			p.Finish, p.Usage = wire.Stop, wire.Usage{Prompt: 1, Completion: 2}
		}
		want.Add(&p)
		plain, packed := canon.Encode(want.Code), packTranscript(canon.Encode(want.Code))
		for _, saved := range [][]byte{plain, packed} {
			if got, err := readTranscript(saved); err != nil || *got != *want {
				t.Fatalf("after %d bytes, %x is read as %+v: %v", size, saved, got, err)
			}
		}
		for cut := range packed {
			if _, err := readTranscript(packed[:cut]); err == nil {
				t.Fatalf("%d of the bytes %x were read", cut, packed)
			}
		}
	}
}
