package tap

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/room"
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
	// maxRefusals is how often a begun answer is offered again to gateways that have no room. That takes a minute.
	maxRefusals = 10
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
	again    bool   // the gateway had no room, so the exchange will begin once more
}

// keep holds on to a new exchange's request, if there is room. The caller holds session.mu.
func (x *exchange) keep(request *link.Exchange) {
	s, size := x.session, cap(request.Prompt)
	if size <= alwaysKept || int64(s.kept+size) <= link.Room(maxKept, size) {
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
	c.session.excuseStreams() // Pauses and cuts are counted, but are not the operator's own. It could claim that anyway.
	slices.SortStableFunc(lost, func(x, y *exchange) int { return cmp.Compare(x.input, y.input) })
	for i, x := range lost {
		crashed := !c.refusing.Load()
		spent := crashed && x.crashed
		x.crashed = x.crashed || crashed
		if spent || !c.session.place(ctx, lost[i:], c.serving) {
			x.abandon()
		}
	}
}

// retries reports whether an exchange that ends so is begun again. A client that has had status 200 does not retry.
func (x *exchange) retries(finish wire.FinishReason) bool {
	return finish == wire.Overloaded && x.size == 0 && x.promised && x.refusals < maxRefusals
}

// retry begins an exchange again, after a pause, if [exchange.retries] has said so.
func (s *session) retry(ctx context.Context, x *exchange) {
	x.refusals++
	alone := []*exchange{x}
	for range time.Duration(x.refusals) * time.Second / link.HeartbeatInterval {
		if !s.pause(ctx, alone) {
			break
		}
	}
	if ctx.Err() != nil || !s.place(ctx, alone, time.Now()) {
		x.abandon()
	}
}

// pause waits a moment for some exchanges that have no connection, and reports whether the first should wait on.
func (s *session) pause(ctx context.Context, waiting []*exchange) bool {
	if !sleep.For(ctx, link.HeartbeatInterval) {
		return false
	}
	if s.ticker == nil {
		attendToStalled(waiting)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.stopping && waiting[0].cancelled == wire.Open
}

// place moves the first of some waiting exchanges, and reports whether it could. served is when its last gateway was.
func (s *session) place(ctx context.Context, waiting []*exchange, served time.Time) (moved bool) {
	request := waiting[0].rewind()
	for wait := request != nil; wait; {
		moved, wait = s.move(waiting[0], request, served)
		wait = wait && s.pause(ctx, waiting)
	}
	return moved
}

// abandon fails an exchange that has lost its connection. Under a schedule, the error waits for its tick.
func (x *exchange) abandon() {
	if x.scheduled == nil {
		x.fail()
		return
	}
	x.session.mu.Lock()
	defer x.session.mu.Unlock()
	x.scheduled.answer.Add(&link.Piece{Finish: cmp.Or(x.cancelled, wire.Disconnected)})
	x.letGo()
}

// noteSteering keeps the choices behind a stream's latest piece, which has been hashed.
func (x *exchange) noteSteering(p *link.Piece) {
	if x.steered != nil && !p.Finish.Complete() {
		n := copy(x.steered[int(x.transcript.Extent().Metadata)-len(p.Metadata):], p.Metadata)
		x.steered = append(x.steered, p.Metadata[n:]...)
	}
}

// rewind makes an exchange that has ended ready to begin again, and returns its request. It returns nil if no other
// gateway could go on with the answer.
//
// An answer that has begun keeps its profile, even if an amendment has replaced that, but not if its model is withdrawn.
func (x *exchange) rewind() *link.Exchange {
	s, model := x.session, x.counts.model
	s.mu.Lock()
	kept := x.request
	s.mu.Unlock()
	if kept == nil {
		return nil
	}
	request, models := *kept, s.models()
	if x.size > 0 {
		x.profiles = x.profiles[x.named:][:1]
	}
	request.Admitted, request.Retrace = x.size > 0 || x.repetition.size > 0, slices.Clone(x.steered)
	x.promised = request.Admitted || x.streamed && time.Since(x.admitted) >= keepAliveEvery
	served := models.profiles[request.Model]
	x.profiles = slices.DeleteFunc(slices.Clone(x.profiles), func(profile wire.Hash) bool {
		return len(served) == 0 || !request.Admitted && !slices.Contains(served, profile)
	})
	if len(x.profiles) == 0 || !s.sightings.Load().vouchFor(models.terms, models.changes[request.Model], time.Now()) {
		return nil
	}
	request.Profile, request.OtherProfiles = x.profiles[0], x.profiles[1:]
	request.Admitted = request.Admitted || x.accepted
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
func (s *session) move(x *exchange, request *link.Exchange, served time.Time) (moved, wait bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.pickFor(x)
	switch {
	case x.cancelled != wire.Open || s.stopping || time.Since(x.admitted) >= s.self.Accord().Limits().MaxAge.Duration:
		return false, false
	case s.seals.err() != nil || s.relay.Err() != nil || c == nil || c.refusing.Load() || c.capacity == 0,
		c.lacksAll(x.profiles):
		// It waits out an outage of the vaults or the replicas, like the answers that have not moved.
		alive := func(c *conn) bool { return time.Duration(c.awaited.Load()) < deadAfter }
		return false, slices.ContainsFunc(s.conns, alive) && time.Since(served) < lanewriter.CutAfter
	case c.full(room.ModestGroup) || !c.sliced.fits(len(request.Prompt), 0, s.maxBody()):
		return false, true
	}
	c.begin(x, request)
	c.wake()
	s.lastResumed = x.number
	s.resumes.Add(1)
	return true, false
}

// catchUp compares a resumed exchange's next piece with what its call has. The transcript must not have the piece yet.
func (x *exchange) catchUp(p *link.Piece) repeated {
	if p.Size() == 0 && x.retries(p.Finish) {
		return repeated{withheld: true, again: true}
	}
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
	had := repeated{bytes: lacking, withheld: uint32(len(p.Text)) == lacking && p.Finish == wire.Open}
	want.size = 0
	if x.scheduled == nil {
		x.counts.metadata = int(at.Metadata)
		if had.withheld {
			x.counts.metadata += len(p.Metadata)
		}
	}
	return had
}
