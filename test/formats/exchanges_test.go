package formats

import (
	"context"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/lab/openaiclient"
)

const (
	exampleSamples = 6
	exampleDate    = 20833 // 15 January 2027
)

// scripted is the engine of the example's profile. It gives the same short answer to every request.
type scripted struct{}

func (scripted) Replay(_ context.Context, _ *link.Exchange, _ []byte, emit func(*link.Piece) bool) (wire.Hash, error) {
	_ = emit(&link.Piece{Text: []byte("Fo"), Metadata: []byte{1}}) &&
		emit(&link.Piece{Text: []byte("ur"), Metadata: []byte{2}, Finish: wire.Stop, Usage: wire.Usage{Prompt: 7, Completion: 2}})
	return fixed("trace"), nil
}

func fixedProfile() wire.Profile {
	known := wire.KnownAnswer{Prompt: string(link.UserPrompt("2 + 2?")), MaxTokens: 8, Temperature: 0.7, Seed: 5, Metadata: []byte{1, 2}}
	known.Answer = must(inference.HashKnownAnswer(context.Background(), scripted{}, "nano", &known))
	return wire.Profile{
		Engine: "example", Weights: fixed("weights"), Tokenizer: fixed("tokenizer"), Template: fixed("template"),
		Build: "1.0", Flags: "--exact", Hardware: "any", Context: 8192, Accepts: wire.Features,
		MetadataPerToken: 2, SteeringBits: 1, KnownAnswers: []wire.KnownAnswer{known},
	}
}

// A step is the piece that an exchange has in one frame.
type step struct {
	events []link.Event
	finish wire.FinishReason
	usage  wire.Usage
}

func event(kind link.Kind, text string) link.Event { return link.Event{Kind: kind, Text: []byte(text)} }

var kindNames = [...]string{"content", "reasoning", "tool-call", "arguments"}

// exampleExchanges are the requests of the worked example, with their pieces in each of its two frames.
var exampleExchanges = []struct {
	body  string
	steps [2]*step
}{
	{ // the least that a client can send
		`{"model":"nano","messages":[{"role":"user","content":"Hello"}]}`,
		[2]*step{{[]link.Event{event(link.Content, "Good day.")}, wire.Stop, wire.Usage{Prompt: 9, Completion: 3}}},
	},
	{ // a stream that is still open at the seal
		`{"model":"nano","stream":true,"seed":-2,"temperature":0.7,"messages":[{"role":"system","content":"Be brief."},{"role":"user","content":"Caf\u00e9?"}]}`,
		[2]*step{{events: []link.Event{event(link.Content, "Thé")}}},
	},
	{ // a stream with reasoning and two calls, divided in the middle of the first one's arguments
		`{"model":"nano","stream":true,"reasoning_effort":"low","messages":[{"role":"user","content":"Weather and time in Oslo?"}],"tools":[` +
			`{"type":"function","function":{"name":"get_weather","strict":true,"parameters":{"type": "object", "properties": {"city": {"type": "string"}}}}},` +
			`{"function":{"description":"The local time","name":"get_time"}}]}`,
		[2]*step{
			{events: []link.Event{
				event(link.Reasoning, "I should look it up."), event(link.Content, "One moment."),
				event(link.ToolCall, "get_weather"), event(link.Arguments, `{"city":`),
			}},
			{[]link.Event{event(link.Arguments, `"Oslo"}`), event(link.ToolCall, "get_time")}, wire.Stop, wire.Usage{Prompt: 61, Completion: 24, Reasoning: 6}},
		},
	},
	{ // a stream that the operator cuts short
		`{"model":"nano","stream":true,"max_completion_tokens":50,"stop":"\u000a","top_p":0.9,"frequency_penalty":-0.5,"presence_penalty":-0.0,"top_k":40,"min_p":0.05,"repetition_penalty":1.1,"chat_template_kwargs":{ "enable_thinking": false },"user":"dropped",` +
			`"messages":[{"name":"ann","role":"user","content":[{"type":"text","text":"Count <these>.\u0001"},{"type":"image_url","image_url":"data:image/png;base64,AAAA"}]}]}`,
		[2]*step{{events: []link.Event{event(link.Content, "One, two,")}}, {finish: wire.Aborted}},
	},
	{ // an answer that reaches its limit
		`{"model":"nano","max_tokens":2,"ignore_eos":true,"temperature":0,"messages":[{"role":"user","content":[{"type":"text","text":"a"},{"type":"text","text":"b"}]}]}`,
		[2]*step{1: {[]link.Event{event(link.Reasoning, "Hm"), event(link.Content, " c")}, wire.Length, wire.Usage{Prompt: 9, Completion: 2, Reasoning: 1}}},
	},
	{ // a request of the Responses API, with every kind of item
		`{"model":"nano","instructions":"Be brief.","max_output_tokens":20,"reasoning":{"effort":"high"},"parallel_tool_calls":false,` +
			`"tools":[{"type":"function","name":"get_time","strict":true}],"tool_choice":{"type":"function","name":"get_time"},` +
			`"text":{"format":{"type":"json_schema","name":"n","schema":{"type":"object"}}},"input":[` +
			`{"role":"user","content":[{"type":"input_text","text":"When?"},{"type":"input_image","image_url":"data:image/png;base64,AAAA","detail":"low"}]},` +
			`{"type":"reasoning","summary":[{"type":"summary_text","text":"a"},{"type":"summary_text","text":"b"}]},` +
			`{"role":"assistant","content":[{"type":"output_text","text":"Wait."}]},{"type":"function_call","call_id":"c1","name":"get_time","arguments":"{}"},` +
			`{"type":"function_call_output","call_id":"c1","output":"Noon"},` +
			`{"type":"item_reference","id":"rs_1"},{"type":"item_reference","id":"rs_memo.rs_1.SG0"},` +
			`{"type":"item_reference","id":"msg_2"},{"type":"item_reference","id":"rs_memo.msg_2.Tm9vbg"},` +
			`{"type":"reasoning","summary":[]},{"role":"assistant","content":"More?"},{"role":"user","content":"Yes"}]}`,
		[2]*step{1: {[]link.Event{event(link.ToolCall, "get_time"), event(link.Arguments, "{}")}, wire.Stop, wire.Usage{Prompt: 80, Completion: 5}}},
	},
	{ // a refusal, of a request with a schema and the result of an earlier call
		`{"model":"nano","response_format":{"type":"json_schema","json_schema":{"schema":{"z":1.0,"2":null,"\u0061":[1e2]},"name":"n","strict":false}},"tools":[],"messages":[` +
			`{"role":"assistant","content":null,"reasoning":"Hm","tool_calls":[{"id":"c1","function":{"name":"get_time"}}]},{"role":"tool","tool_call_id":"c1","content":"Noon"}]}`,
		[2]*step{1: {finish: wire.Overloaded}},
	},
}

// A recordOpening is what opens one exchange's digest in the lane's record at an index.
type recordOpening struct {
	index uint64
	link.Opening
}

// opening returns the opening of an exchange at one of the lane's records, or nil.
func (e *epoch) opening(exchange, index uint64) *link.Opening {
	for i, o := range e.opened {
		if o.index == index && o.Exchange.Number == exchange {
			return &e.opened[i].Opening
		}
	}
	return nil
}

func fixedNonce(name string) wire.Nonce {
	h := fixed(name)
	return wire.Nonce(h[:])
}

// serve plays the gateway and the tap. It makes the frames, each exchange's last receipt and the lane's records,
// and returns the records.
func (e *epoch) serve() []wire.Record {
	pieces := e.answer()
	records := []wire.Record{{Kind: wire.HeartbeatRecord}}
	var frames []object
	for i := range pieces {
		var frame object
		records, frame = e.commit(records, &link.Frame{Number: uint64(i + 1), Pieces: pieces[i]})
		frames = append(frames, frame)
	}
	var encoded []string
	var totals wire.Totals
	for i := range records {
		totals = totals.After(&records[i])
		records[i].Totals = totals
		encoded = append(encoded, hex.EncodeToString(records[i].Append(nil)))
	}
	var exchanges []object
	for i := range e.served {
		exchanges = append(exchanges, e.describe(i))
	}
	attestation := &wire.Attestation{Profile: e.accord.Latest().Models[0].Digest(), Version: 1, Able: true}
	e.sign(attestation, "checker-0")
	e.vectors["attestation"] = hex.EncodeToString(wire.Marshal(attestation))
	e.vectors["exchanges"], e.vectors["frames"], e.vectors["records"] = exchanges, frames, encoded
	return records
}

// answer parses the example's requests, and returns the pieces of each frame.
func (e *epoch) answer() (frames [2][]link.Piece) {
	for i, example := range exampleExchanges {
		request, _, err := openaiclient.ParseRequest([]byte(example.body), exampleTokens)
		x := link.Exchange{
			Number: uint64(i + 1), Request: must(request, err), Date: exampleDate, Legacy: e.legacy,
			TextSalt: fixed(fmt.Sprint("salt1 ", i)), MetaSalt: fixed(fmt.Sprint("salt2 ", i)),
		}
		e.served = append(e.served, link.Opening{Exchange: x, Answer: link.Piece{Exchange: x.Number}})
		var encoder link.Encoder
		validator, profile := link.NewValidator(&x.Request, 2), e.accord.Latest().Models[0].Digest()
		for frame, s := range example.steps {
			if s == nil {
				continue
			}
			p := link.Piece{Exchange: x.Number, Finish: s.finish, Usage: s.usage}
			for k, event := range s.events {
				p.Text, p.Metadata = must(encoder.Append(p.Text, event)), append(p.Metadata, byte(i), byte(k))
			}
			if state := fixed("state"); p.Finish.Complete() {
				p.Metadata = append(p.Metadata, state[:]...)
			}
			if p.Size() > 0 {
				p.Profile, profile = profile, wire.Hash{}
			}
			must(0, validator.Check(&p))
			frames[frame] = append(frames[frame], p)
		}
	}
	e.receipts, e.responses = make([]wire.Receipt, len(e.served)), make([]string, len(e.served))
	return frames
}

// commit appends a frame's record, and those of the exchanges that end in it. It also describes the frame.
func (e *epoch) commit(records []wire.Record, f *link.Frame) ([]wire.Record, object) {
	index := uint64(len(records))
	nonce := e.respond(f, index)
	var slots []link.Slot
	for i := range f.Pieces {
		e.served[f.Pieces[i].Exchange-1].Answer.Extend(&f.Pieces[i])
		slots = append(slots, link.Slot{Piece: uint32(i), Size: f.Pieces[i].Size()})
	}
	size := link.Arrange(nonce, slots)
	var leaves []wire.Leaf
	var described []object
	for _, s := range slots {
		digest := e.served[f.Pieces[s.Piece].Exchange-1].Transcript(e.accord).Digest(nonce)
		leaves = append(leaves, wire.Leaf{Digest: digest, Size: s.Size})
		described = append(described, object{"piece": s.Piece, "digest": digest, "size": s.Size})
	}
	tree := wire.FrameTree(nonce, leaves)
	records = append(records, wire.Record{Kind: wire.FrameRecord, Conn: 1, Frame: f.Number, Number: uint64(len(leaves)), Size: size, Nonce: nonce, Digest: tree.Root()})

	for _, p := range f.Pieces {
		n := p.Exchange - 1
		o := e.served[n]
		if p.Finish != wire.Open {
			r := wire.Record{Kind: wire.ExchangeRecord, Finish: p.Finish, Conn: 1, First: 1, Frame: f.Number, Number: p.Exchange, Size: wire.Padded(o.Answer.Size())}
			if exampleExchanges[n].steps[0] == nil {
				r.First = 2
			}
			r.Nonce = fixedNonce(fmt.Sprint("endings ", f.Number))
			r.Digest = o.Transcript(e.accord).Digest(r.Nonce)
			e.opened = append(e.opened, recordOpening{uint64(len(records)), o})
			records = append(records, r)
		}
		o.Leaves = leaves
		e.opened = append(e.opened, recordOpening{index, o})
	}
	return records, object{"frame": hex.EncodeToString(canon.Encode(f.Code)), "nonce": wire.Hex(nonce[:]), "leaves": described, "size": size, "root": tree.Root()}
}

// describe returns the vector of an exchange, as it was after its last piece.
func (e *epoch) describe(i int) object {
	o := &e.served[i]
	events := []object{}
	for event := range new(link.Decoder).Events(o.Answer.Text) {
		events = append(events, object{"kind": kindNames[event.Kind], "text": string(event.Text)})
	}
	u, hashes := o.Answer.Usage, o.Transcript(e.accord).Hashes()
	return object{
		"response": e.responses[i], "closing": closing(o),
		"path": e.receipts[i].Endpoint, "request": exampleExchanges[i].body, "prompt": string(o.Exchange.Prompt),
		"exchange": wire.Hex(canon.Encode(o.Exchange.Code)),
		"events":   events, "text": wire.Hex(o.Answer.Text), "metadata": wire.Hex(o.Answer.Metadata),
		"finish": o.Answer.Finish.String(), "usage": []uint32{u.Prompt, u.Completion, u.Reasoning},
		"text_hash": hashes.Text, "metadata_hash": hashes.Metadata, "receipt": string(e.receipts[i].Append(nil)),
	}
}

// counters returns what the tap would have counted after the lane's records.
func (e *epoch) counters(records []wire.Record) wire.Counters {
	c := wire.Counters{Totals: records[len(records)-1].Totals, Oldest: 2, Admitted: uint64(len(e.served))}
	c.TurnedAway, c.Unserved = [wire.Parties]uint64{4, 3, 2, 1}, 500*time.Millisecond
	for _, r := range records {
		if r.Finish == wire.Worked {
			c.IdleCredit += r.Credit
		}
	}
	for _, o := range e.served {
		input, finish := uint64(wire.Padded(uint32(len(o.Exchange.Prompt)))), o.Answer.Finish
		c.AdmittedBytes += input
		if o.Answer.Size() == 0 {
			c.Unanswered[finish.By()] += input
			c.Refused[finish.By()]++
			continue
		}
		c.Begun++
		if finish != wire.Open && !finish.Complete() {
			c.CutShort[finish.By()]++
			if finish.By() == wire.ByOperator {
				c.AbortedBytes += uint64(wire.Padded(o.Answer.Size()))
			}
		}
	}
	return c
}

// padding returns the padded size of the sizes on each side of every step.
func padding() (vectors []object) {
	for _, size := range []uint32{0, 1, 32, 33, 64, 65, 128, 129, 256, 257, 512, 513} {
		vectors = append(vectors, object{"size": size, "padded": wire.Padded(size)})
	}
	return vectors
}

// exampleTokens is the limit on an answer in the accord of the vectors.
const exampleTokens = 32768
