package link

import (
	"bytes"
	"errors"
	"iter"
	"slices"
	"unicode/utf8"

	"github.com/tapseal/tapseal/core/wire"
)

// This file defines the text of an answer. A model says several kinds of things: reasoning, content for the
// user, and calls of tools. They all go into one string of bytes, with a marker wherever the kind changes.
// The markers are bytes that UTF-8 never uses, so nothing needs escaping, and an answer that has only content
// is just that content. For example:
//
//	\xf9 I should look it up. \xf8 One moment. \xfa get_weather \xfb {"city":"Oslo"}
//
// (The spaces around the markers are only for reading.) An answer has exactly one encoding, so a client can
// rebuild the bytes that were committed from the events that it was sent.

// A Kind says what the text of an [Event] is.
type Kind uint8

const (
	Content   Kind = iota // for the user; an answer starts in this kind
	Reasoning             // the model's thinking
	ToolCall              // the whole name of a tool, which begins a call
	Arguments             // more of the arguments of the call that was just begun

	// The rest are notes: see notes.go.
	Floats    // an embedding, a score or a [StopNote]
	Logprobs  // of one token
	ChoiceEnd // another choice follows
)

const (
	firstMarker = 0xf8 // the marker of a kind is this plus the kind
	endMarker   = 0xff // comes before the finish reason in a transcript, and never in a text
)

// Marker returns the byte with which text of the kind begins.
func (k Kind) Marker() byte { return firstMarker + byte(k) }

const (
	// MaxToolName is the most bytes in the name of a tool.
	MaxToolName = 128
	// MaxRuns is how often an answer may begin a call, a stretch of reasoning or a further choice. The tap writes up to a
	// kilobyte of JSON each time, and again if content follows, so there has to be a limit. Stretches of
	// content are not counted, because [Collate] can turn the first into one that needs a marker.
	MaxRuns = 1024
)

// An Event is some text of one kind, in UTF-8.
type Event struct {
	Kind Kind
	Text []byte
}

// ErrBadOutput means that an answer cannot be written as events.
var ErrBadOutput = errors.New("malformed output")

// An Encoder writes the events of one answer. The zero value is ready for the first.
type Encoder struct {
	kind    Kind // of the text that is being written; never ToolCall
	runs    uint16
	noNotes bool // check refuses them
}

// Append appends an event to a piece's text. An event without text appends nothing, unless it is a ToolCall.
//
// It returns text unchanged, and [ErrBadOutput], if the event is not UTF-8, names no tool or too long a one,
// continues no call, or begins more than [MaxRuns] runs.
func (e *Encoder) Append(text []byte, event Event) ([]byte, error) {
	switch {
	case event.Kind.IsNote():
		if !e.begin(event) {
			return text, ErrBadOutput
		}
		return AppendNote(text, event), nil
	case len(event.Text) == 0 && event.Kind != ToolCall:
		return text, nil
	case !utf8.Valid(event.Text):
		return text, ErrBadOutput
	case event.Kind == e.kind:
		return append(text, event.Text...), nil
	case !e.begin(event):
		return text, ErrBadOutput
	}
	text = append(append(text, event.Kind.Marker()), event.Text...)
	if event.Kind == ToolCall {
		text = append(text, Arguments.Marker())
	}
	return text, nil
}

// begin starts a new run or a note with the event, and reports whether that is allowed.
func (e *Encoder) begin(event Event) bool {
	if event.Kind.IsNote() {
		ok := event.isValidNote() && (event.Kind != ChoiceEnd || e.runs < MaxRuns)
		if ok && event.Kind == ChoiceEnd {
			e.kind, e.runs = Content, e.runs+1
		}
		return ok
	}
	longName := event.Kind == ToolCall && len(event.Text) > MaxToolName
	tooMany := event.Kind != Content && e.runs == MaxRuns
	if event.Kind > ToolCall || event.Kind == e.kind || len(event.Text) == 0 || longName || tooMany {
		return false
	}
	e.kind = event.Kind
	if event.Kind != Content {
		e.runs++
	}
	if event.Kind == ToolCall {
		e.kind = Arguments
	}
	return true
}

// check follows text that some other Encoder should have written, and reports whether one could have.
func (e *Encoder) check(text []byte) bool {
	if utf8.Valid(text) { // no markers, as in nearly every piece
		return true
	}
	run, text := cutRun(text)
	for utf8.Valid(run) {
		if len(text) == 0 {
			return true
		}
		kind := Kind(text[0] - firstMarker)
		if kind.IsNote() {
			note, rest, whole := bytes.Cut(text[1:], []byte{noteEnd})
			if e.noNotes || !whole || !e.begin(Event{kind, note}) {
				return false
			}
			run, text = cutRun(rest)
			continue
		}
		run, text = cutRun(text[1:])
		if !e.begin(Event{kind, run}) {
			return false
		}
		if kind == ToolCall {
			if !utf8.Valid(run) || len(text) == 0 || text[0] != Arguments.Marker() {
				return false
			}
			run, text = cutRun(text[1:])
		}
	}
	return false
}

// cutRun divides text before its first marker.
func cutRun(text []byte) (run, rest []byte) {
	if utf8.Valid(text) { // far faster than the search below, and it too stops at the first marker
		return text, nil
	}
	i := slices.IndexFunc(text, func(b byte) bool { return b >= firstMarker })
	if i < 0 {
		return text, nil
	}
	return text[:i], text[i:]
}

// Boundary returns the first place, at least n bytes into text, at which a piece may end: not inside a character, a
// note or a tool's name, nor between a marker and its text. It returns len(text) if there is none before that. Notes
// do not count towards n. The text must be valid pieces, joined, and n must be positive.
func Boundary(text []byte, n int) int {
	inName := false
	for i := 0; i < len(text); i++ {
		b := text[i]
		if i >= n && !inName && utf8.RuneStart(b) && (text[i-1] < firstMarker || text[i-1] == Arguments.Marker()) {
			return i
		}
		if b >= Floats.Marker() {
			last := bytes.IndexByte(text[i:], noteEnd)
			i, n = i+last, n+last+1
		} else if b >= firstMarker {
			inName = b == ToolCall.Marker()
		}
	}
	return len(text)
}

// A Decoder reads the events of one answer. The zero value is ready for the first piece.
type Decoder struct {
	WithNotes bool // or else it skips them
	kind      Kind
}

// Events returns the events in the text of the answer's next piece, which must be valid. They share its
// memory, and none is empty. Range over the result once, to its end.
func (d *Decoder) Events(text []byte) iter.Seq[Event] {
	return func(yield func(Event) bool) {
		for len(text) > 0 {
			event := Event{Kind: d.kind}
			if text[0] >= firstMarker {
				event.Kind, text = Kind(text[0]-firstMarker), text[1:]
			}
			if event.Kind.IsNote() {
				event.Text, text, _ = bytes.Cut(text, []byte{noteEnd})
			} else {
				event.Text, text = cutRun(text)
				d.kind = event.Kind
			}
			if event.Kind == ChoiceEnd {
				d.kind = Content
			}
			if len(event.Text) > 0 && (d.WithNotes || !event.Kind.IsNote()) && !yield(event) {
				return
			}
		}
	}
}

// Choices divides a valid piece where each choice ends. Each part has the piece's usage, and its own text and finish
// reason. The last part is what follows the last such end, and may be empty.
func (p Piece) Choices() iter.Seq[Piece] {
	return func(yield func(Piece) bool) {
		for {
			text, rest, found := bytes.Cut(p.Text, []byte{ChoiceEnd.Marker()})
			if !found {
				yield(p)
				return
			}
			if !yield(Piece{Text: text, Finish: wire.FinishReason(rest[0]), Usage: p.Usage}) {
				return
			}
			p.Text = rest[2:]
		}
	}
}

// Collate returns a whole, valid answer in the order that an unstreamed one must have. In each choice, that is all
// the numbers, all the reasoning, all the content, and then the calls. An unstreamed response has one field for each,
// so a client could not see any other order. The result may share the memory of text.
func Collate(text []byte) []byte {
	if utf8.Valid(text) {
		return text
	}
	var e Encoder
	collated := make([]byte, 0, len(text))
	for choice := range (Piece{Text: text}).Choices() {
		for event := range (&Decoder{WithNotes: true}).Events(choice.Text) {
			if event.Kind.IsNote() {
				collated = AppendNote(collated, event)
			}
		}
		for _, kind := range []Kind{Reasoning, Content, ToolCall} {
			for event := range new(Decoder).Events(choice.Text) {
				if min(event.Kind, ToolCall) == kind {
					collated, _ = e.Append(collated, event) // cannot fail, since the events were valid
				}
			}
		}
		if choice.Finish != wire.Open {
			collated, _ = e.Append(collated, EndNote(choice.Finish))
		}
	}
	return collated
}

// A Validator checks the pieces of one answer, in order. A tap accepts no others, and an engine's tests
// should apply one too.
type Validator struct {
	output         Encoder
	text, metadata int // how many more bytes the request's max_tokens allows
	maxTokens      uint32
	stream, idle   bool
	begun, ended   bool
}

// NewValidator returns a validator for the answer to a request, under a profile's limit on metadata.
func NewValidator(r *Request, metadataPerToken uint8) Validator {
	return Validator{
		text: wire.MaxOutput(r.MaxTokens), metadata: wire.MaxMetadata(r.MaxTokens, metadataPerToken),
		maxTokens: r.MaxTokens, stream: r.Stream || Embeds(r.Prompt), idle: r.Idle(),
		output: Encoder{noNotes: !HasTask(r.Prompt)},
	}
}

// Prefetch brings v into the processor's cache. In a tight loop, the misses overlap. The result means nothing.
func (v *Validator) Prefetch() int { return int(v.output.kind) }

// Check returns an error if p may not be the answer's next piece. The errors hold nothing from the piece.
func (v *Validator) Check(p *Piece) error {
	hasOutput, first, late := p.Size() > 0, !v.begun, v.ended
	v.begun, v.ended = true, late || p.Finish != wire.Open
	v.text, v.metadata = v.text-len(p.Text), v.metadata-len(p.Metadata)
	switch {
	case v.idle && !late && (p.Finish <= wire.LastPieceReason || p.Finish == wire.Worked):
		return p.checkSeedAnswer()
	case late || p.Finish > wire.LastPieceReason:
		return errors.New("a piece comes after the last, or has a finish reason that only a tap may give")
	case !hasOutput && (p.Finish == wire.Open || len(p.Metadata) > 0):
		return errors.New("a piece without output has no finish reason, or has metadata")
	case p.Finish.Refusal() && (hasOutput || !first):
		return errors.New("a refusal comes with or after output")
	case (p.Profile != wire.Hash{}) != (first && hasOutput):
		return errors.New("the first piece with output must name a profile, and no other may")
	case v.text < 0 || v.metadata < 0 || p.Usage.Completion > v.maxTokens:
		return errors.New("an answer is longer than max_tokens")
	case p.Usage.Reasoning > p.Usage.Completion || !p.Finish.Complete() && p.Usage != wire.Usage{}:
		return errors.New("the token counts are impossible")
	case !v.output.check(p.Text):
		return ErrBadOutput
	case !v.stream && hasOutput && !p.Finish.Complete() && (p.Finish != wire.Open || LogprobsEnd(p.Text) < len(p.Text)):
		return errors.New("an unstreamed answer may be divided only after a token's log-probabilities")
	case !v.stream && (v.output.runs > 0 || !v.output.noNotes) && !bytes.Equal(p.Text, Collate(p.Text)):
		return errors.New("an unstreamed answer is not collated")
	}
	return nil
}

// LogprobsEnd returns where the last whole note of log-probabilities ends, or 0.
func LogprobsEnd(text []byte) int {
	text = text[:bytes.LastIndexByte(text, noteEnd)+1]
	start := bytes.LastIndexByte(text, Logprobs.Marker())
	if start < 0 {
		return 0
	}
	return start + bytes.IndexByte(text[start:], noteEnd) + 1
}

// checkWhole returns an error unless p could be an answer from its start, with its pieces joined.
//
// Whoever verifies an opening must call it. A transcript marks the end of the text with a byte that no valid
// text has. Malformed text could include that byte, and so hash the same as an answer that has finished.
func (p *Piece) checkWhole() error {
	if p.Finish == wire.Worked {
		return p.checkSeedAnswer()
	}
	if p.Size() == 0 || !new(Encoder).check(p.Text) {
		return ErrBadOutput
	}
	return nil
}
