package answer

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
)

// All that a frame's last pieces leave to hash, every other answer of the link waits for.
func TestALongChatIsHashedAsItsPiecesComeAndSentOnlyWhole(t *testing.T) {
	q := newRequest(false)
	q.Task.Logprobs = new(uint8)
	notes := bytes.Repeat(link.AppendNote(nil, link.LogprobsNote([]link.Logprob{{Token: []byte("token"), Value: -1}})), 2000)
	pieces := append(slices.Repeat([]link.Piece{{Text: notes}}, 20), link.Piece{Text: []byte("end"), Finish: wire.Stop})
	call, whole := callFor(openai.Chat{}, q), callFor(openai.Chat{}, q)
	var joined link.Piece
	var hashedAhead int
	for i := range pieces {
		var part Part
		var undo Undo
		hashedAhead = len(call.vectors)
		call.Encode(nil, &part, &pieces[i], &undo)
		call.Undo(&part, &undo) // Any piece may be taken back, and come again.
		call.Release(&pieces[i], nil)
		if pieces[i].Finish == wire.Open && len(call.take(nil).body) > 0 {
			t.Fatal("some of it was sent before its end")
		}
		joined.Extend(&pieces[i])
	}
	whole.Release(&joined, nil)
	got, want := call.take(nil).body, whole.take(nil).body
	if !bytes.Equal(got, want) || len(want)-hashedAhead > 1000 {
		t.Errorf("it has %d bytes, of which %d came before the last piece; in one piece it has %d", len(got), hashedAhead, len(want))
	}
}
