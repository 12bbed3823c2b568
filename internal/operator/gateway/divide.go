package gateway

import (
	"bytes"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// A connection's frames are retained, encoded and committed in order, so megabytes of embeddings in one would hold up
// every other answer. They go a piece in each round instead.

// vectorsInRound is about the most bytes of one answer's vectors in a frame. A tap writes them as JSON within a round.
const vectorsInRound = 128 << 10

// logprobsRounds is the rounds between pieces of log-probabilities. A tap needs more than one to check and write such a
// piece, so at one a round they would queue in front of other answers.
const logprobsRounds = 4

// divideVectors divides a whole answer of embeddings evenly, into a power of two of pieces. A tap rounds the size of
// each up to another, so together they show no more of the answer's size than one would.
func divideVectors(whole link.Piece) (pieces []link.Piece) {
	text := whole.Text
	for left := int(wire.PowerOfTwo(uint64(len(text)))) / vectorsInRound; left > 1; left-- {
		n := bytes.LastIndexByte(text[:len(text)/left+1], link.Floats.Marker())
		if n > 0 {
			pieces, text = append(pieces, link.Piece{Exchange: whole.Exchange, Text: text[:n]}), text[n:]
		}
	}
	profile, server := whole.Profile, whole.Server
	whole.Text, whole.Profile, whole.Server = text, wire.Hash{}, ""
	pieces = append(pieces, whole)
	pieces[0].Profile, pieces[0].Server = profile, server
	return pieces
}

// divideLogprobs is like divideVectors, for an unstreamed answer with log-probabilities. It leaves one whole that cannot
// be divided evenly. The first piece has all the metadata, without which it might not replay.
func divideLogprobs(whole link.Piece) (pieces []link.Piece) {
	rest := whole
	rest.Metadata, rest.Profile, rest.Server = nil, wire.Hash{}, ""
	for left := int(wire.PowerOfTwo(uint64(whole.Size()))) / vectorsInRound; left > 1; left-- {
		n := link.LogprobsEnd(rest.Text[:len(rest.Text)/left])
		pieces, rest.Text = append(pieces, link.Piece{Exchange: whole.Exchange, Text: rest.Text[:n]}), rest.Text[n:]
	}
	pieces = append(pieces, rest)
	pieces[0].Metadata, pieces[0].Profile, pieces[0].Server = whole.Metadata, whole.Profile, whole.Server
	if slices.ContainsFunc(pieces, func(p link.Piece) bool { return wire.PowerOfTwo(uint64(p.Size())) != vectorsInRound }) {
		return []link.Piece{whole}
	}
	return pieces
}

// addDivided is add for a whole answer that may be divided. The exchange stays open until its last piece has been added.
func (c *conn) addDivided(e *exchange, p *link.Piece, divide func(link.Piece) []link.Piece, rounds time.Duration) {
	whole := *p
	whole.Text, whole.Metadata = slices.Clone(p.Text), slices.Clone(p.Metadata)
	c.mu.Lock()
	defer c.mu.Unlock()
	e.divided = true
	go func() {
		for pieces := divide(whole); len(pieces) > 0; {
			c.mu.Lock()
			pieces = c.addNext(e, pieces)
			c.mu.Unlock()
			rest := rounds*shortRound - shortRound/2 // to wake between two flushes
			sleep.Precisely(time.Until(nextRound(time.Now(), shortRound)) + rest)
		}
	}()
}

// addByPrompt is add for a stream that may have several prompts, under a release schedule. A piece has only one count of
// their tokens, and the tap releases its text a little at a time. So text with another count waits for another frame.
func (c *conn) addByPrompt(e *exchange, p *link.Piece) {
	c.mu.Lock()
	defer c.mu.Unlock()
	extends := func(last *link.Piece) bool {
		return last == nil || max(p.PromptTokens, p.Usage.Prompt) <= last.PromptTokens
	}
	switch n := len(e.waiting); {
	case n == 0 && extends(c.pieceOf(p.Exchange, e)):
		c.addLocked(e, p)
		return
	case n == 0:
		e.waiting = []link.Piece{{Exchange: p.Exchange}}
		go c.addWaiting(e)
	case !extends(&e.waiting[n-1]):
		e.waiting = append(e.waiting, link.Piece{Exchange: p.Exchange})
	}
	e.waiting[len(e.waiting)-1].Extend(p)
}

// addWaiting adds one of e.waiting to each frame, until none is left.
func (c *conn) addWaiting(e *exchange) {
	for more := true; more; {
		time.Sleep(shortRound)
		c.mu.Lock()
		e.waiting = c.addNext(e, e.waiting)
		more = len(e.waiting) > 0
		c.mu.Unlock()
	}
}

// addNext adds the first of the pieces, unless the one before has yet to be flushed. It returns those that are left.
// The caller holds c.mu.
func (c *conn) addNext(e *exchange, pieces []link.Piece) []link.Piece {
	switch number := pieces[0].Exchange; {
	case e.cancelled.Load() || e.ended:
		c.addLocked(e, &link.Piece{Exchange: number, Finish: wire.Cancelled})
		return nil
	case c.pieceOf(number, e) != nil:
		return pieces
	}
	c.addLocked(e, &pieces[0])
	c.markDue()
	return pieces[1:]
}
