package link

import (
	"bytes"
	"encoding/base64"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/tapseal/tapseal/core/wire"
)

// A naiveAnswer is the naive twin of output.go: an answer as a list of runs, with each call as one run.
type naiveAnswer []naiveRun

type naiveRun struct {
	kind       Kind // Content, Reasoning, ToolCall or a note's
	name, text string
	resumed    bool // it is more of the run before some notes
}

// open returns the kind that more text would continue.
func (a naiveAnswer) open() Kind {
	for _, r := range slices.Backward(a) {
		if r.kind == ChoiceEnd {
			break
		} else if r.kind < Floats {
			return r.kind
		}
	}
	return Content
}

func naiveNoteIsValid(e Event) bool {
	switch e.Kind {
	case Floats:
		data, _ := base64.StdEncoding.DecodeString(string(e.Text))
		for i := 0; i+4 <= len(data); i += 4 {
			if data[i+3]&0x7f == 0x7f && data[i+2] >= 0x80 { // infinite, or not a number
				return false
			}
		}
		return len(data) > 0 && len(data)%4 == 0 && base64.StdEncoding.EncodeToString(data) == string(e.Text)
	case Logprobs:
		return len(e.Logprobs()) > 0
	case ChoiceEnd:
		return bytes.Equal(e.Text, []byte{byte(wire.Stop)}) || bytes.Equal(e.Text, []byte{byte(wire.Length)})
	}
	return false
}

// add returns the answer with one more event, and whether that is allowed.
func (a naiveAnswer) add(e Event) (naiveAnswer, bool) {
	text, last := string(e.Text), len(a)-1
	continues := e.Kind != ToolCall && a.open() == min(e.Kind, ToolCall)
	switch {
	case e.Kind >= Floats:
		return append(a, naiveRun{kind: e.Kind, text: text}), naiveNoteIsValid(e)
	case !utf8.ValidString(text):
		return a, false
	case e.Kind == ToolCall:
		return append(a, naiveRun{kind: ToolCall, name: text}), text != "" && len(text) <= MaxToolName
	case text == "":
		return a, true
	case continues && (last < 0 || a[last].kind >= Floats):
		return append(a, naiveRun{kind: a.open(), text: text, resumed: last >= 0}), true
	case continues:
		a[last].text += text
		return a, true
	}
	return append(a, naiveRun{kind: e.Kind, text: text}), e.Kind < ToolCall
}

func (a naiveAnswer) encode() (text []byte) {
	for i, r := range a {
		switch {
		case r.kind >= Floats:
			text, r.text = append(text, 0xf8+byte(r.kind)), r.text+"\n"
		case r.resumed:
		case r.kind == ToolCall:
			text = append(text, "\xfa"+r.name+"\xfb"...)
		case r.kind == Reasoning:
			text = append(text, 0xf9)
		case i > 0:
			text = append(text, 0xf8)
		}
		text = append(text, r.text...)
	}
	return text
}

func (a naiveAnswer) collate() (collated naiveAnswer) {
	for _, kind := range []Kind{Reasoning, Content, ToolCall} {
		for _, r := range a {
			if r.kind == kind && kind == ToolCall {
				collated = append(collated, r)
			} else if r.kind == kind {
				collated, _ = collated.add(Event{kind, []byte(r.text)})
			}
		}
	}
	return collated
}

// naiveParse reads any bytes as events, each from one marker to the next. The text is valid if they are all
// allowed, and encode to the same bytes.
func naiveParse(text []byte) (a naiveAnswer, valid bool) {
	events := []Event{{Kind: Content}}
	for _, b := range text {
		if last := &events[len(events)-1]; b < 0xf8 {
			last.Text = append(last.Text, b)
		} else {
			events = append(events, Event{Kind: Kind(b - 0xf8)})
		}
	}
	for _, e := range events {
		a, valid = a.add(e)
		if !valid || e.Kind >= Floats { // Only a task's answer has notes.
			return nil, false
		}
	}
	return a, bytes.Equal(a.encode(), text)
}

func validates(stream bool, text []byte) bool {
	v := NewValidator(&Request{MaxTokens: 1000, Stream: stream}, 0)
	return v.Check(&Piece{Profile: wire.Hash{1}, Text: text, Finish: wire.Stop}) == nil
}

func FuzzTextsAgreeWithTheNaiveTwin(f *testing.F) {
	for _, seed := range []string{"", "Thé", "\xf9a\xf8b\xfaf\xfb{}\xfag\xfb", "a\xf9b\xfaf\xfb\xf8c\xf9d", "\xf8a", "\xfaf", "a\xfb", "\xff\x01"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		text = text[:min(len(text), MaxRuns)] // the twin has no limit on runs
		want, valid := naiveParse(text)
		if validates(true, text) != valid {
			t.Fatalf("%q is valid: %t", text, valid)
		}
		if !valid {
			return
		}
		var decoded naiveAnswer
		for e := range new(Decoder).Events(text) {
			decoded, _ = decoded.add(e)
		}
		collated := want.collate().encode()
		if !slices.Equal(decoded, want) || !bytes.Equal(Collate(text), collated) {
			t.Fatalf("%q decodes to %v and collates to %q", text, decoded, Collate(text))
		}
		if validates(false, text) != bytes.Equal(text, collated) || !validates(false, collated) {
			t.Fatalf("%q is wrongly taken or refused as an unstreamed answer", text)
		}
	})
}

// The input is a script. Each line is an event, whose first byte gives its kind, and whether a piece ends there.
func FuzzPiecesAgreeWithTheNaiveTwin(f *testing.F) {
	f.Add([]byte("1think\n9 more\n0say\n2f\n;{\n3}\n2g\n8end"))
	f.Add([]byte("3orphan\n2\n0\n4what\n0\xc3\n2" + strings.Repeat("n", MaxToolName+1)))
	f.Add([]byte("7\n1a\n4AACAPw==\n1b\n2f\n<AACAPw==\n3{}\n6\x01\n0c\n4AACAfw=="))
	a := exampleAccord(f)
	f.Fuzz(func(t *testing.T, script []byte) {
		var (
			x             = &Exchange{Request: Request{MaxTokens: 1000, Stream: true}}
			encoder       Encoder
			decoder       = Decoder{WithNotes: true}
			validator     = NewValidator(&x.Request, 0)
			transcript    = NewTranscript(a, x)
			want, decoded naiveAnswer
			whole         Piece
			p             = Piece{Profile: wire.Hash{1}}
		)
		validator.output.noNotes = false // as for a task
		send := func() {
			if err := validator.Check(&p); err != nil {
				t.Fatalf("%q after %q: %v", p.Text, whole.Text, err)
			}
			for e := range decoder.Events(p.Text) {
				decoded, _ = decoded.add(e)
			}
			transcript.Add(&p)
			whole.Extend(&p)
			p = Piece{}
		}
		for line := range bytes.SplitSeq(script[:min(len(script), MaxRuns)], []byte("\n")) {
			if len(line) == 0 {
				continue
			}
			e := Event{Kind(line[0] & 7), line[1:]}
			next, allowed := slices.Clone(want).add(e)
			text, err := encoder.Append(p.Text, e)
			if (err == nil) != allowed {
				t.Fatalf("%v after %v: %v", e, want, err)
			}
			p.Text = text
			if allowed {
				want = next
			}
			if line[0]&8 != 0 && len(p.Text) > 0 {
				send()
			}
		}
		p.Finish = wire.Stop
		send()
		if !bytes.Equal(whole.Text, want.encode()) || !slices.Equal(decoded, want) {
			t.Fatalf("%v became %q, and then %v", want, whole.Text, decoded)
		}
		if transcript.Hashes() != (&Opening{Exchange: *x, Answer: whole}).Transcript(a).Hashes() {
			t.Fatal("the hashes depend on where the pieces end")
		}
	})
}

// Collating puts the reasoning first, which can give the content a marker that it did not have.
func TestTheAnswerWithTheMostRunsCanBeCollated(t *testing.T) {
	var e Encoder
	text, _ := e.Append(nil, Event{Content, []byte("a")})
	text, err := e.Append(text, Event{Reasoning, []byte("b")})
	for err == nil {
		text, _ = e.Append(text, Event{Arguments, []byte("{}")})
		text, err = e.Append(text, Event{ToolCall, []byte("f")})
	}
	answer, _ := naiveParse(text)
	if got := Collate(text); !bytes.Equal(got, answer.collate().encode()) || !validates(false, got) {
		t.Errorf("the collated answer ends in %q", got[len(got)-12:])
	}
	if len(answer) != 1+MaxRuns || validates(true, append(text, "\xfaf\xfb"...)) {
		t.Errorf("the limit was reached at %d runs, or is not checked", len(answer))
	}
}

func TestAValidatorRefusesWhatNoHonestEngineEmits(t *testing.T) {
	first := Piece{Profile: wire.Hash{1}, Text: []byte("a")}
	for name, pieces := range map[string][]Piece{
		"nothing at all":               {{}},
		"no profile":                   {{Text: []byte("a")}},
		"a second profile":             {first, first},
		"a refusal with a profile":     {{Profile: wire.Hash{1}, Finish: wire.Overloaded}},
		"a refusal after output":       {first, {Finish: wire.Unauthorized}},
		"metadata without output":      {first, {Metadata: []byte{1}, Finish: wire.Aborted}},
		"too much text":                {first, {Text: bytes.Repeat([]byte("a"), wire.MaxOutput(2))}},
		"too much metadata":            {first, {Text: []byte("a"), Metadata: make([]byte, wire.MaxMetadata(2, 1)+1)}},
		"too many tokens":              {first, {Finish: wire.Length, Usage: wire.Usage{Completion: 3}}},
		"more reasoning than tokens":   {first, {Finish: wire.Stop, Usage: wire.Usage{Completion: 1, Reasoning: 2}}},
		"token counts of a cut answer": {first, {Finish: wire.Aborted, Usage: wire.Usage{Prompt: 1}}},
		"an ending that is the tap's":  {first, {Finish: wire.ClientGone}},
		"a piece after the last":       {first, {Finish: wire.Stop}, {Text: []byte("b")}},
	} {
		v := NewValidator(&Request{MaxTokens: 2, Stream: true}, 1)
		for i := range pieces {
			if err := v.Check(&pieces[i]); (err != nil) != (i == len(pieces)-1) {
				t.Errorf("%s: piece %d: %v", name, i, err)
			}
		}
	}
	v := NewValidator(&Request{MaxTokens: 2}, 1)
	if v.Check(&first) == nil {
		t.Error("half of an unstreamed answer was accepted")
	}
}

// A tap divides an answer at boundaries under a release schedule. Each part must be a valid piece, and no earlier end may be one.
func FuzzABoundaryIsTheFirstPlaceWhereAPieceMayEnd(f *testing.F) {
	for n := range uint8(8) {
		f.Add([]byte("é\xf9a🙂\xf8b\xfaname\xfb{}\xfag\xfb\xfah\xfb\xf8c"), n)
	}
	f.Fuzz(func(t *testing.T, text []byte, n uint8) {
		if !new(Encoder).check(text) {
			return
		}
		want := min(int(n)+1, len(text))
		for !new(Encoder).check(text[:want]) {
			want++
		}
		var e Encoder
		if got := Boundary(text, int(n)+1); got != want || !e.check(text[:got]) || !e.check(text[got:]) {
			t.Fatalf("%q is divided at %d, and not %d", text, got, want)
		}
	})
}
