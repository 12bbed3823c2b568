package link

import (
	"bytes"
	"testing"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/lineartest"
)

// crossLink does with some text what a tap and a gateway do with requests and answers. A count in front of a list would not
// grow with it, so besides decoding the text as it is, it makes a request and a piece of each line, and decodes those.
func crossLink(text []byte) {
	var (
		batch RequestBatch
		frame Frame
	)
	for line := range bytes.Lines(text) {
		if len(line) < 16 { // no real request or piece is shorter, and their fixed costs are not the subject
			continue
		}
		batch.Start = append(batch.Start, &Exchange{Request: Request{Prompt: line}})
		frame.Pieces = append(frame.Pieces, Piece{Text: line})
	}
	for _, data := range [][]byte{text, canon.Encode(batch.Code), canon.Encode(frame.Code)} {
		_ = canon.Decode(data, new(RequestBatch).Code)
		_ = canon.Decode(data, new(Frame).Code)
	}

	v := NewValidator(&Request{MaxTokens: 1 << 24}, 1)
	if v.Check(&Piece{Profile: wire.Hash{1}, Text: text, Finish: wire.Stop}) != nil {
		return
	}
	for range new(Decoder).Events(text) {
	}
	for len(text) > 0 {
		text = text[Boundary(text, 16):]
	}
}

var linkExamples = [][]byte{
	[]byte("a line that is long enough\n"),
	[]byte("\xf9a thought\n\xf8and content, é\n"),
	[]byte("a\n\xfaf\xfbthe arguments\n"),
}

func TestAMessageCostsAFixedTimeForEachByte(t *testing.T) {
	for _, example := range linkExamples {
		lineartest.Check(t, example, crossLink)
	}
}

func FuzzTimeOfAMessage(f *testing.F) { lineartest.Fuzz(f, crossLink, linkExamples...) }
