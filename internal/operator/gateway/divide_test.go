package gateway

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/node"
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

func TestLogProbabilitiesAreDividedValidlyWhereverAChoiceEnds(t *testing.T) {
	note := link.AppendNote(nil, link.LogprobsNote([]link.Logprob{{Token: make([]byte, 600), Value: -1}}))
	notes := bytes.Repeat(note, 100)
	for second := range 40 {
		text := link.AppendNote(slices.Concat(notes, []byte("first")), link.EndNote(wire.Stop))
		text = slices.Concat(text, notes, bytes.Repeat([]byte("second"), second))
		pieces := divideLogprobs(link.Piece{Profile: wire.Hash{1}, Text: text, Finish: wire.Stop})
		validator := link.NewValidator(&link.Request{MaxTokens: 1 << 15, Prompt: []byte(link.TaskStart)}, 0)
		for _, p := range pieces {
			if err := validator.Check(&p); err != nil || len(pieces) != 2 {
				t.Fatalf("with %d words in the second choice, there are %d pieces: %v", second, len(pieces), err)
			}
		}
	}
}

// A piece waits for its flush whenever the vaults are slow.
func TestADividedAnswerEndsValidlyWhileAPieceWaitsForItsFlush(t *testing.T) {
	note := link.AppendNote(nil, link.LogprobsNote([]link.Logprob{{Token: make([]byte, 600), Value: -1}}))
	for name, end := range map[string]func(*conn){
		"its client leaves":   func(c *conn) { c.cancel(1) },
		"the vaults are full": (*conn).endAll,
	} {
		for flushed := range 2 {
			c, e := newConn(&gateway{self: new(node.Self)}, nil, nil), &exchange{divided: true}
			e.cancel.Store(new(func() {}))
			c.open[1] = e
			whole := link.Piece{Exchange: 1, Profile: wire.Hash{1}, Text: bytes.Repeat(note, 500), Finish: wire.Stop}
			validator := link.NewValidator(&link.Request{MaxTokens: 1 << 15, Prompt: []byte(link.TaskStart)}, 0)
			pieces := c.addNext(e, divideLogprobs(whole))
			for range flushed {
				validator.Check(&c.next[0])
				c.next = nil
				pieces = c.addNext(e, pieces)
			}
			end(c)
			left := c.addNext(e, pieces)
			if err := validator.Check(&c.next[0]); err != nil || left != nil || c.next[0].Finish == wire.Open {
				t.Errorf("%s after %d pieces, and it ends as %v: %v", name, flushed, c.next[0].Finish, err)
			}
		}
	}
}

type wholeAnswer link.Piece

func (a wholeAnswer) Start(_ *link.Exchange, emit func(*link.Piece)) func() {
	emit((*link.Piece)(&a))
	return func() {}
}

func TestPiecesOfLogProbabilitiesLeaveMostRoundsToOtherAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		note := link.AppendNote(nil, link.LogprobsNote([]link.Logprob{{Token: make([]byte, 600), Value: -1}}))
		g := &gateway{self: new(node.Self)}
		g.engines.Requests = wholeAnswer{Exchange: 1, Text: bytes.Repeat(note, 1000), Finish: wire.Stop}
		c, pieces, rounds := newConn(g, nil, nil), 0, 0
		c.start(&link.Exchange{Number: 1, Request: link.Request{Model: "nano"}}, new(exchange), nil)
		for ; pieces < 8; rounds++ {
			time.Sleep(shortRound)
			c.mu.Lock()
			pieces, c.next = pieces+len(c.next), nil
			c.mu.Unlock()
		}
		time.Sleep(time.Second)
		if rounds < 3*pieces {
			t.Errorf("%d pieces came in %d rounds", pieces, rounds)
		}
	})
}
