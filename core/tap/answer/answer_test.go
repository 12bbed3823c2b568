package answer

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/lab/openaiclient"
)

func chunk(text, finish string) string {
	return `data: {"object":"chat.completion.chunk","choices":[{"index":0,"delta":{"content":"` + text + `"},"finish_reason":` + finish + "}]}\n\n"
}

var dialects = []openai.Dialect{openai.Chat{}, openai.Responses{}, openai.Responses{SendsReferences: true}}

// A testCall is a Writer, and a client that reads only when it is asked to.
type testCall struct {
	*Writer
	output
	largest int
	over    bool
	cutFor  wire.FinishReason
}

type output struct {
	body    []byte
	refusal *openai.Error
	last    bool
}

func (c *testCall) Write(p *api.Part) bool {
	c.output = output{append(append(append(c.body, p.Body...), p.Comment...), p.Closing...), p.Refusal, p.Last}
	c.largest, c.over = max(c.largest, len(p.Body)), p.Last
	return true
}

func (c *testCall) Ended() bool               { return c.over }
func (c *testCall) Unread() int               { return len(c.body) - c.largest }
func (c *testCall) Cut(why wire.FinishReason) { c.cutFor = why }
func (*testCall) Flush()                      {}
func (*testCall) Fits(_, _ int) bool          { return true }
func (*testCall) Charge(int)                  {}
func (*testCall) Charged() int                { return 0 }
func (*testCall) Refund(int)                  {}
func (*testCall) ShortOfMemory() bool         { return false }

func (c *testCall) take(reused []byte) output {
	out := c.output
	out.body, c.output, c.largest = append(reused[:0], out.body...), output{body: out.body[:0]}, 0
	return out
}

func newCall(d openai.Dialect, stream bool) *testCall { return callFor(d, newRequest(stream)) }

func callFor(d openai.Dialect, q *openai.Request) *testCall {
	c := &testCall{Writer: New(&api.Call{Dialect: d, Parsed: q, Salt: wire.Salt{1}, Model: new(wire.Model)})}
	c.client = c
	return c
}

func newRequest(stream bool) *openai.Request {
	return &openai.Request{Request: link.Request{Model: "nano", Stream: stream}, IncludeUsage: true}
}

// respond returns the body of the response to an answer's pieces.
func respond(d openai.Dialect, stream bool, pieces ...link.Piece) (body []byte) {
	call := newCall(d, stream)
	for i := range pieces {
		call.Release(&pieces[i], nil)
		body = append(body, call.take(nil).body...)
	}
	return body
}

// scripted turns any string into the pieces of a valid answer. Each | begins an event, whose first byte gives its
// kind, and whether it also begins a piece: 0 to 3 do not, and 4 to 7 do.
func scripted(script string) []link.Piece {
	var events link.Encoder
	pieces := make([]link.Piece, 1)
	for event := range strings.SplitSeq(script, "|") {
		if event == "" {
			continue
		}
		if event[0]&4 != 0 {
			pieces = append(pieces, link.Piece{})
		}
		p := &pieces[len(pieces)-1]
		p.Text, _ = events.Append(p.Text, link.Event{Kind: link.Kind(event[0] & 3), Text: []byte(event[1:])})
	}
	return pieces
}

var scripts = []string{
	"", "0plain", "0a|4b|4\"|4\\|4\n|4é|4c|4", "1think|5 more|0 so|2f|3{|7}|6g|0after|1again|4\"é\"\n\x00\\u", "0a|6f|7{|7}|4b|4c|5d|5e|4", "2f", "1only", "2f|3{}|2f|3{}",
}

// FuzzEventsSurviveAResponse holds that a client rebuilds exactly the bytes that the tap committed, and that a probe
// never takes a tap's own response for a rewritten one (P7).
func FuzzEventsSurviveAResponse(f *testing.F) {
	for i, script := range scripts {
		f.Add(script, i%3 == 2, uint32(i))
	}
	f.Fuzz(func(t *testing.T, script string, length bool, tokens uint32) {
		pieces := scripted(script)
		last := &pieces[len(pieces)-1]
		last.Finish, last.Usage = wire.Stop, wire.Usage{Prompt: ^tokens, Completion: tokens, Reasoning: tokens / 2}
		if length {
			last.Finish = wire.Length
		}
		var joined link.Piece
		for i := range pieces {
			joined.Extend(&pieces[i])
		}
		collated := joined
		collated.Text = link.Collate(joined.Text)
		check := func(d openai.Dialect, stream bool, want link.Piece, pieces ...link.Piece) {
			body := respond(d, stream, pieces...)
			a, err := openaiclient.ReadAnswer(body)
			if err != nil || !bytes.Equal(a.Text, want.Text) || a.Finish != want.Finish || a.Usage != want.Usage || !a.Done {
				t.Fatalf("%q came back as %+v, %v, from %s", want.Text, a, err, body)
			}
		}
		for _, d := range dialects {
			check(d, true, joined, pieces...)
			check(d, false, collated, collated)
			checkAborted(t, d, scripted(script))
		}
	})
}

// checkAborted checks that a stream is the tap's own if it is aborted with its last text, or in a piece after that.
func checkAborted(t *testing.T, d openai.Dialect, pieces []link.Piece) {
	later := append(slices.Clone(pieces), link.Piece{Finish: wire.Aborted})
	pieces[len(pieces)-1].Finish = wire.Aborted
	for _, body := range [][]byte{respond(d, true, pieces...), respond(d, true, later...)} {
		if len(body) == 0 { // with no text, the client gets an error status
			continue
		}
		a, err := openaiclient.ReadAnswerIn(d, body)
		if err != nil || a.ErrorCode == "" {
			t.Fatalf("the tap's own aborted stream is refused (%v): %s", err, body)
		}
	}
}

// FuzzReadAnswer holds that whatever is read is a valid answer, and reads the same to another parser.
func FuzzReadAnswer(f *testing.F) {
	for _, script := range scripts {
		var whole link.Piece
		for _, p := range scripted(script) {
			whole.Extend(&p)
		}
		for _, d := range dialects {
			f.Add(respond(d, true, append(scripted(script), link.Piece{Finish: wire.Length})...))
			f.Add(respond(d, false, link.Piece{Text: link.Collate(whole.Text), Finish: wire.Stop}))
		}
	}
	f.Add([]byte(chunk("a", "null") + ": tapseal-receipt x\n\n" + `data: {"error":{"code":"unavailable"}}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		a, err := openaiclient.ReadAnswer(body)
		if err != nil {
			return
		}
		validator := link.NewValidator(&link.Request{MaxTokens: openai.MaxTokens, Stream: true}, 0)
		if err := validator.Check(&link.Piece{Profile: wire.Hash{1}, Text: a.Text, Finish: wire.Stop}); err != nil || a.Done && !a.Finish.Complete() {
			t.Fatalf("read as %+v: %v", a, err)
		}
		var twin struct {
			Choices []struct {
				Message struct {
					Content   string
					Reasoning string `json:"reasoning_content"`
					Calls     []struct {
						Function struct{ Name, Arguments string }
					} `json:"tool_calls"`
				}
			}
		}
		if json.Unmarshal(body, &twin) != nil || len(twin.Choices) == 0 {
			return
		}
		m := twin.Choices[0].Message
		want := m.Content
		if m.Reasoning != "" {
			want = strings.TrimSuffix("\xf9"+m.Reasoning+"\xf8"+m.Content, "\xf8")
		}
		for _, call := range m.Calls {
			want += "\xfa" + call.Function.Name + "\xfb" + call.Function.Arguments
		}
		if string(a.Text) != want {
			t.Fatalf("read %q, not %q", a.Text, want)
		}
	})
}

func BenchmarkRelease(b *testing.B) {
	for name, text := range map[string]string{"token": " word", "answer": strings.Repeat(" some words,", 70)} {
		b.Run(name, func(b *testing.B) {
			call, piece := newCall(openai.Chat{}, true), &link.Piece{Text: []byte(text)}
			var out output
			b.ReportAllocs()
			for b.Loop() {
				call.Release(piece, nil)
				out = call.take(out.body)
			}
		})
	}
}
