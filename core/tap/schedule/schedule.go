// Package schedule has the rules by which a tap releases one answer under a release schedule ([wire.Schedule]). It does
// no I/O, and its only clock is the number of the tick.
//
// An answer is first due two ticks after its request came. Each time that it is due, it is in one of three states,
// which is counted in [wire.Choices]:
//
//   - It is ready. The client gets the next [wire.Schedule.Bytes] of text, and it is due again at the next tick.
//   - It is not ready. The client gets nothing, and it is held: for two ticks the first time, then four, and from
//     then on [MaxHold]. An honest stream builds up a reserve that way, and a signalling one loses most of its rate.
//   - It has failed. The text that is left is dropped, and the client gets the error [MaxHold] ticks later.
//
// What a client sees is thus a function of the whole answer's text and of those choices. It does not depend on where
// the operator's pieces ended, nor on when they came between two due ticks.
package schedule

import (
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

const (
	// FirstDue is how many ticks after its request an answer is first due. An engine at the schedule's pace needs one
	// whole tick to produce the first release.
	FirstDue = 2
	// An answer that is not ready is held for FirstHold ticks, and then for twice as long each time, up to MaxHold. A shorter
	// first hold would let an operator signal faster. A longer one would not slow it, since its accomplice can hang up and
	// ask again.
	FirstHold = FirstDue
	MaxHold   = 8
)

// A Clock is what the answers of one link share.
type Clock struct {
	wire.Schedule
	Choices *wire.Choices // where the answers count
	Now     uint64        // the number of the latest tick
	// Crowded is the latest tick at which clients could have slowed the operator down. A stream that was open then is
	// not held to the pace.
	Crowded uint64
}

// An Answer is the part of one answer that its client has yet to get.
type Answer struct {
	// Echoed is about how many of its bytes only repeat the request, and so take no time to generate.
	Echoed int

	clock   *Clock
	profile *wire.Profile // nil for a request that was never admitted
	stream  bool
	plain   bool // its request has only messages

	rest     link.Piece // the buffered text, and the ending once it has come
	metadata uint64     // bytes so far, which give the number of tokens
	steered  uint64     // tokens whose steering has been counted
	arrived  uint64     // the latest tick when the first piece came
	owed     uint64     // the price of its stalls behind the pace, since the last piece

	admitted, due, hold uint64 // in ticks
	begun               bool   // the client has had text
	decided             bool   // no choice is left, and rest is released when it is due
	cut                 bool   // later pieces are only counted

	waits, paddedTicks uint64 // see Pad

	released int    // bytes of text
	rises    []rise // the latest in the released text, and those after it
}

// A rise is where the prompts' count grows, in a stream's text. A client is billed for it once it has a byte from there.
type rise struct {
	at     int
	tokens uint32
}

// NewAnswer begins the answer to a request that has just come.
func (c *Clock) NewAnswer(r *link.Request, profile *wire.Profile) *Answer {
	return &Answer{
		clock: c, profile: profile, stream: r.Stream, plain: link.PlainPrompt(r.Prompt),
		admitted: c.Now, due: c.Now + FirstDue, hold: FirstHold, rises: []rise{{}},
	}
}

// Add buffers the next piece, which must be valid. The last may have one of the tap's own finish reasons.
//
// Stalls become the operator's own only now, since a gateway that is slowed can say so no sooner than with the late piece.
func (a *Answer) Add(p *link.Piece) {
	if a.promised() {
		a.clock.Choices.OwnBits += a.owed
	}
	a.owed = 0
	if !a.cut {
		if n := max(p.PromptTokens, p.Usage.Prompt); n > a.rises[len(a.rises)-1].tokens {
			a.rises = append(a.rises, rise{a.released + len(a.rest.Text), n})
		}
		a.rest.Text, a.rest.Finish = append(a.rest.Text, p.Text...), p.Finish
		a.rest.Usage, a.rest.Cached = p.Usage, p.Cached
	}
	if p.Size() == 0 {
		return
	}
	if a.metadata == 0 {
		a.arrived = a.clock.Now
	}
	a.metadata += uint64(len(p.Metadata))
	tokens := a.tokens()
	if p.Finish.Complete() { // its metadata ends with a whole hash
		tokens = uint64(p.Usage.Completion)
	}
	a.steer(tokens)
	if !a.stream && p.Finish.Complete() && a.endTick() > a.clock.Now {
		a.due = min(a.due, a.endTick()) // This is no new choice: the client sees the same as if it had come at once.
	}
}

// steer counts the steering of the answer's first so many tokens, as far as it has not been counted.
func (a *Answer) steer(tokens uint64) {
	tokens = max(tokens, a.steered)
	a.clock.Choices.SteeringBits += (tokens - a.steered) * uint64(a.profile.SteeringBits)
	a.steered = tokens
}

// PadSteering counts ahead to a power of two, of at least so many tokens. Call it after each piece of an answer that
// may be padded. A count that grew with every token would stop where the padding begins.
func (a *Answer) PadSteering(tokens uint64) { a.steer(max(tokens, wire.PowerOfTwo(a.steered))) }

// Cut drops the text that is buffered, and all that is still to come. The answer then fails when it is next due.
func (a *Answer) Cut() { a.rest, a.cut = link.Piece{Finish: wire.Uncommitted}, true }

// Pad is called after the last piece of an answer on a quiet link, so that its length does not show. It is then counted
// as if it had had so many tokens, and had been slow with them. That only raises the price of its choices.
func (a *Answer) Pad(tokens uint64) {
	c := a.clock
	a.PadSteering(tokens)
	a.paddedTicks = uint64(1.5*float64(a.steered)/float64(c.Pace)/c.Tick.Seconds()) + 2*MaxHold
	if !a.stream { // It has waited for as long as it took.
		c.Choices.Waits += max(a.paddedTicks/MaxHold, a.waits) - a.waits
	}
}

// Padded reports whether Pad has been called.
func (a *Answer) Padded() bool { return a.paddedTicks > 0 }

// Linger takes the place of Tick once that has returned a padded answer's last piece. It reports whether the answer
// still counts as open at the clock's present tick.
func (a *Answer) Linger() bool {
	if (a.clock.Now-1-a.admitted)%a.paddedTicks == 0 {
		return false
	}
	if a.stream {
		a.clock.Choices.OnTime++
	}
	return true
}

// tokens returns how many tokens have come. A tap has no tokenizer, but a token's metadata never comes after its text.
func (a *Answer) tokens() uint64 { return a.metadata / uint64(a.profile.MetadataPerToken) }

// Tick returns what the client gets at the clock's present tick, if anything. Call it once for each tick, until it returns
// a piece with a finish reason. Later calls of Add do not change that piece's text.
func (a *Answer) Tick() (p link.Piece, ok bool) {
	c := a.clock
	if c.Now < a.due {
		return p, false
	}
	if a.decided {
		return a.rest, true
	}
	complete := a.rest.Finish.Complete()
	if a.rest.Finish != wire.Open && !complete {
		a.fail()
		return p, false
	}
	// Text that exactly fills a release is not enough. Otherwise the operator could choose whether the ending came with it.
	n := link.Boundary(a.rest.Text, int(c.Bytes))
	if (n == len(a.rest.Text) || !a.stream) && !complete {
		a.stall()
		return p, false
	}
	if a.begun {
		c.Choices.OnTime++
	} else {
		c.Choices.Begins++
	}
	a.begun, a.due = true, c.Now+1
	switch {
	case !a.stream:
		a.decided, a.due = true, a.endTick()
		return a.Tick()
	case n == len(a.rest.Text):
		return a.rest, true
	}
	for a.released += n; len(a.rises) > 1 && a.rises[1].at < a.released; {
		a.rises = a.rises[1:]
	}
	p.PromptTokens = a.rises[0].tokens
	p.Text, a.rest.Text = a.rest.Text[:n:n], a.rest.Text[n:]
	return p, true
}

// endTick returns the earliest tick at which an unstreamed answer may be released, once its text has come. That is the tick
// at which a stream of the same length would end.
func (a *Answer) endTick() uint64 {
	size := len(a.rest.Text) - a.Echoed
	for event := range (&link.Decoder{WithNotes: true}).Events(a.rest.Text) {
		if event.Kind.IsNote() { // It takes no time to generate, and an embedding at a chat's pace would take minutes.
			size -= event.NoteSize()
		}
	}
	return a.admitted + FirstDue + uint64(max(0, size-1))/uint64(a.clock.Bytes)
}

// fail counts an error. Errors come in several kinds, so one that was shown at once would carry more bits in a tick than
// anything else can.
func (a *Answer) fail() {
	c := a.clock
	c.Choices.Errors++
	if a.promised() && a.rest.Finish.By() == wire.ByOperator {
		c.Choices.OwnBits += uint64(c.ErrorBits) + wire.ErrorKindBits
	}
	a.rest.Text, a.decided, a.due = nil, true, c.Now+MaxHold
}

// stall counts that the answer was not ready, and holds it.
func (a *Answer) stall() {
	c := a.clock
	if a.begun {
		c.Choices.Stalls++
	} else {
		c.Choices.Waits++
		a.waits++
	}
	// A client can ask for tokens so short that they do not fill the releases. So a stall is the operator's own only if the
	// tokens, too, are behind the pace. They get two ticks of slack: one because the first may have come at any time within a
	// tick, and one for their way from the engine to the tap. Only plain requests count, because an engine must hold back
	// tokens that may turn out to be a stop string or the name of a tool.
	if a.begun && a.plain && float64(a.tokens()) < (float64(c.Now-a.arrived)-2)*c.Tick.Seconds()*float64(c.Pace) {
		a.owed += uint64(c.StallBits)
	}
	a.due, a.hold = c.Now+a.hold, min(2*a.hold, MaxHold)
}

// promised reports whether the operator's promise of a pace applies to the answer.
func (a *Answer) promised() bool { return a.begun && a.clock.Crowded <= a.admitted }
