package tap

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/tap/lanewriter"
	"github.com/tapseal/tapseal/core/wire"
)

// This file moves a lost connection's calls to another gateway.
//
// Each exchange ends as Disconnected, and counts against the operator's budgets. Once that is committed, the tap begins
// it again under a new number, with the same salts, date and profile. The new gateway answers from the start, and all
// of that is committed and can be drawn. The client gets only what follows the text that it has, and only if that text
// came again exactly. So the operator cannot take an answer back by dropping a connection.

const (
	// maxKept bounds the prompts that a tap keeps for this. Beyond it, a call is served but cannot move.
	maxKept = 1 << 30
	// A prompt of up to alwaysKept bytes is kept even so. The server's limit on calls bounds those.
	alwaysKept = 32 << 10
)

// A repetition is the start of an answer, which its call has already and a new gateway has yet to give again.
type repetition struct {
	size uint32    // of the text; 0 once it has all come again
	hash wire.Hash // the transcript's hash of that text
}

// A repeated says how a piece of a resumed exchange stands to what its call has already.
type repeated struct {
	bytes    uint32 // at the start of the piece's text
	withheld bool   // nothing of the piece goes to the client
	broken   bool   // nor can any later piece: the answer differs, or has ended too soon
}

// keep holds on to a new exchange's request, if there is room. The caller holds session.mu.
func (x *exchange) keep(request *link.Exchange) {
	s, size := x.session, cap(request.Prompt)
	if s.ticker == nil && (size <= alwaysKept || int64(s.kept+size) <= link.Room(maxKept, size)) {
		x.request, s.kept = request, s.kept+size
	}
}

// letGo undoes keep. The caller holds session.mu.
func (x *exchange) letGo() {
	if x.request != nil {
		x.session.kept -= cap(x.request.Prompt)
		x.request = nil
	}
}

// resume moves or fails the exchanges that were open on a lost connection, whose end is committed and released.
//
// A call moves only once, since it may be what killed the gateway. But a move from one that was already refusing, as
// when it is told to stop, does not count.
func (c *conn) resume(ctx context.Context, lost []*exchange) {
	lost = slices.DeleteFunc(lost, (*exchange).isSeed)
	slices.SortStableFunc(lost, func(x, y *exchange) int { return cmp.Compare(x.input, y.input) })
	for i, x := range lost {
		request, moved := x.rewind(), false
		for wait := request != nil; wait; {
			moved, wait = c.session.move(x, request, c)
			if wait {
				attendToStalled(lost[i:])
				wait = sleep.For(ctx, link.HeartbeatInterval)
			}
		}
		if !moved {
			x.fail()
		}
	}
}

// rewind makes an exchange that has ended ready to begin again, and returns its request. It returns nil if no other
// gateway could go on with the answer.
func (x *exchange) rewind() *link.Exchange {
	s, model := x.session, x.counts.model
	if x.request == nil || x.releases > 0 && model.SteeringBits > 0 {
		return nil
	}
	request, models := *x.request, s.models()
	if x.size > 0 {
		request.Admitted = true
		x.profiles = x.profiles[x.named:][:1]
	}
	x.profiles = slices.DeleteFunc(slices.Clone(x.profiles), func(profile wire.Hash) bool {
		return !slices.Contains(models.profiles[request.Model], profile)
	})
	if len(x.profiles) == 0 || !s.sightings.Load().vouchFor(models.terms, models.changes[request.Model], time.Now()) {
		return nil
	}
	request.Profile, request.OtherProfiles = x.profiles[0], x.profiles[1:]
	if x.repetition.size == 0 {
		x.repetition = repetition{x.transcript.Extent().Text, x.transcript.Hashes().Text}
	}
	x.transcript = *link.NewTranscript(models.terms, &request)
	x.validator = link.NewValidator(&request.Request, model.MetadataPerToken)
	x.size, x.first, x.last, x.checked, x.retainedAs, x.length = 0, 0, 0, 0, 0, length{}
	x.resumed = true
	return &request
}

// move begins a rewound exchange, or else reports whether to wait for a gateway. It may use the room that is set aside
// for modest clients, so that new requests cannot keep it waiting.
func (s *session) move(x *exchange, request *link.Exchange, from *conn) (moved, wait bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.pick(x.profiles)
	switch {
	case x.cancelled != wire.Open || s.stopping || time.Since(x.admitted) >= s.self.Accord().Limits().MaxAge.Duration:
		return false, false
	case s.seals.err() != nil || s.relay.Err() != nil || c == nil || c.refusing.Load() || c.capacity == 0:
		// It waits out an outage of the vaults or the replicas, like the answers that have not moved.
		alive := func(c *conn) bool { return time.Duration(c.awaited.Load()) < deadAfter }
		return false, slices.ContainsFunc(s.conns, alive) && time.Since(from.serving) < lanewriter.CutAfter
	case c.full(true) || !c.sliced.fits(len(request.Prompt)):
		return false, true
	}
	if !from.refusing.Load() {
		x.letGo()
	}
	c.begin(x, request)
	s.lastResumed = x.number
	s.resumes.Add(1)
	return true, false
}

// catchUp compares a resumed exchange's next piece with what its call has. The transcript must not have the piece yet.
func (x *exchange) catchUp(p *link.Piece) repeated {
	want, at := &x.repetition, x.transcript.Extent()
	if want.size == 0 {
		return repeated{}
	} else if at.Text >= want.size { // An earlier piece differed.
		return repeated{withheld: true, broken: true}
	}
	lacking := want.size - at.Text
	if uint32(len(p.Text)) < lacking {
		return repeated{withheld: true, broken: p.Finish != wire.Open}
	}
	again := x.transcript
	again.Add(&link.Piece{Text: p.Text[:lacking]})
	if again.Hashes().Text != want.hash {
		return repeated{withheld: true, broken: true}
	}
	// The prompt's count is the operator's word, which it has given once.
	want.size, x.counts.metadata, p.PromptTokens = 0, int(at.Metadata), 0
	return repeated{bytes: lacking, withheld: uint32(len(p.Text)) == lacking && p.Finish == wire.Open}
}
