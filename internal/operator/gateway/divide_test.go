package gateway

import (
	"bytes"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

func TestLogProbabilitiesAreDividedEvenlyOrNotAtAll(t *testing.T) {
	note := link.AppendNote(nil, link.LogprobsNote([]link.Logprob{{Token: []byte("river"), Value: -1}}))
	for content, want := range map[int]int{1000: 8, 200_000: 1} {
		text := append(bytes.Repeat(note, 30_000), bytes.Repeat([]byte("a"), content)...)
		pieces := divideLogprobs(link.Piece{Profile: wire.Hash{1}, Text: text, Finish: wire.Stop})
		validator := link.NewValidator(&link.Request{MaxTokens: 1 << 15, Prompt: []byte(link.TaskStart)}, 0)
		var joined link.Piece
		for _, p := range pieces {
			if err := validator.Check(&p); err != nil {
				t.Error(err)
			}
			joined.Extend(&p)
		}
		if len(pieces) != want || !bytes.Equal(joined.Text, text) {
			t.Errorf("with %d bytes of content, there are %d pieces of %d bytes", content, len(pieces), len(joined.Text))
		}
	}
}
