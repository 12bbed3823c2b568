package api_test

import (
	"bytes"
	"crypto/sha256"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/lab/openaiclient"
	"github.com/tapseal/tapseal/receipt/bodies"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

// chunk returns an event of a stream.
func chunk(text, finish string) string {
	return `data: {"id":"chatcmpl-c9379f6727f5ce0dc589d028","object":"chat.completion.chunk","created":0,"model":"nano",` +
		`"choices":[{"index":0,"delta":{"content":"` + text + `"},"finish_reason":` + finish + "}]}\n\n"
}

// opening returns the first chunk of that stream.
func opening(text string) string {
	return strings.Replace(chunk(text, "null"), `"content"`, `"role":"assistant","content"`, 1)
}

const completion = `{"id":"chatcmpl-c9379f6727f5ce0dc589d028","object":"chat.completion","created":0,"model":"nano","choices":[{"index":0,` +
	`"message":{"role":"assistant","content":"one two","refusal":null},"logprobs":null,"finish_reason":"stop"}],"usage":{"prompt_tokens":0,"completion_tokens":0,"total_tokens":0}}`

func TestAReceiptCoversOnlyItsOwnExchange(t *testing.T) {
	c, other := nodetest.New(t, nil), nodetest.New(t, nil)
	events, done := opening("one")+chunk(" two", `"stop"`), "data: [DONE]\n\n"
	receiptBy := func(c *nodetest.Cluster, tap string) string {
		return openaitest.Receipt(c, tap, []byte(streamed), events, done)
	}
	receipt, whole := receiptBy(c, "tap-0"), events+done
	forger := *other
	forger.Accord = c.Accord
	verifier := bodies.NewVerifier(c.Accord) // one for all cases, so that its memory is tested too

	for _, test := range []struct {
		name, request, response, receipt string
		valid                            bool
	}{
		{"whole", streamed, whole, receipt, true},
		{"truncated", streamed, events, receipt, true},
		{"with keep-alives", streamed, openai.KeepAlive + openai.KeepAlive + whole, receipt, true},
		{"with a newline after the request", streamed + "\r\n", whole, receipt, true},
		{"divided otherwise", streamed, opening("one ") + chunk("two", `"stop"`) + done, receipt, false},
		{"with a comment", streamed, ": hello\n\n" + whole, receipt, false},
		{"another prompt", strings.Replace(streamed, "hi", "ho", 1), whole, receipt, false},
		{"other settings", unstreamed, completion, receipt, false},
		{"less text", streamed, opening("one"), receipt, false},
		{"more text", streamed, opening("one two") + chunk("!", "null"), receipt, false},
		{"text after the end", streamed, whole + chunk("", "null"), receipt, false},
		{"a tool call", streamed, strings.Replace(whole, `"delta":{`, `"delta":{"tool_calls":[1],`, 1), receipt, false},
		{"another key", streamed, whole, receiptBy(&forger, "tap-0"), false},
		{"not a tap", streamed, whole, receiptBy(c, "gateway-0"), false},
		{"a name too long for any model", strings.Replace(streamed, "nano", strings.Repeat("n", 256), 1), whole, receipt, false},
		{"no receipt", streamed, whole, "", false},
	} {
		for range 2 {
			if _, err := verifier.CheckBodies([]byte(test.request), []byte(test.response), test.receipt); (err == nil) != test.valid {
				t.Errorf("%s: %v", test.name, err)
			}
		}
	}
}

func TestNothingThatTheOperatorSentEscapesTheReceipt(t *testing.T) {
	c := nodetest.New(t, nil)
	delta := func(members, finish string) string {
		return strings.Replace(chunk("", finish), `"content":""`, members, 1)
	}
	events := delta(`"reasoning_content":"hm"`, "null") + chunk("so", "null") +
		delta(`"tool_calls":[{"index":0,"id":"c","function":{"name":"f"}}]`, "null") +
		delta(`"tool_calls":[{"index":0,"function":{"arguments":"{}"}}]`, "null") +
		delta(`"tool_calls":[{"index":1,"id":"d","function":{"name":"g"}}]`, "null")
	whole := events + delta("", `"tool_calls"`) + `data: {"object":"chat.completion.chunk","choices":[],` +
		`"usage":{"prompt_tokens":1,"completion_tokens":5,"total_tokens":6,"completion_tokens_details":{"reasoning_tokens":2}}}` + "\n\n"
	receipt := openaitest.Receipt(c, "tap-0", []byte(streamed), whole, "")
	check := func(response string) error {
		_, err := bodies.NewVerifier(c.Accord).CheckBodies([]byte(streamed), []byte(response), receipt)
		return err
	}
	if err := check(whole); err != nil {
		t.Fatal(err)
	}
	for _, change := range [][2]string{
		{`"reasoning_content"`, `"content"`},
		{`"name":"f"`, `"name":"F"`},
		{`{}"`, `{ }"`},
		{`"index":0,"function"`, `"index":1,"function"`},
		{`"index":0,"function"`, `"function"`},
		{`"index":1`, `"index":0`},
		{`:"tool_calls"`, `:"stop"`},
		{`:"tool_calls"`, `:"length"`},
		{`:"tool_calls"`, `:"content_filter"`},
		{`"prompt_tokens":1,"completion_tokens":5`, `"prompt_tokens":2,"completion_tokens":4`},
		{`"total_tokens":6`, `"total_tokens":7`},
		{`"reasoning_tokens":2`, `"reasoning_tokens":3`},
		{`"usage":{`, `"usage":{"cached_tokens":1,`},
		{`"choices":[]`, `"model":"small","choices":[]`},
		{`"choices":[{`, `"model":"small","choices":[{`},
		{`"choices":[]`, `"choices":[],"system_fingerprint":"x"`},
		{`"delta":{`, `"logprobs":{},"delta":{`},
		{`"delta":{`, `"delta":{"role":"system",`},
		{`"id":"c"`, `"id":"c","extra":1`},
		{"data: ", ": a comment\r" + strings.TrimSpace(chunk("hidden", "null")) + "\r\r\ndata: "},
	} {
		if check(strings.Replace(whole, change[0], change[1], 1)) == nil {
			t.Errorf("the receipt still holds with %s in place of %s", change[1], change[0])
		}
	}
	aborted, last := tapsResponse(t, c, streamed, wire.Aborted)
	own, other := openai.ErrUnavailable.AppendJSON(nil), openai.EngineErrors[wire.Rejected].AppendJSON(nil)
	if bodies.Covers(c.Accord, []byte(streamed), bytes.Replace(aborted, own, other, 1), last) ||
		check(whole+"data: "+string(own)+"\n\n") == nil {
		t.Error("the ending is not compared with the receipt's")
	}
}

// tapsResponse returns the body and the last receipt that the tap's own server gives for a request. The answer has
// every kind of event, and ends for the given reason.
func tapsResponse(t *testing.T, c *nodetest.Cluster, request string, finish wire.FinishReason) (body []byte, receipt string) {
	return responseOf(t, c, request, func(call *api.Call, tap *openaitest.Tap) (receipt []byte) {
		pieces := []link.Piece{{Text: []byte("\xf9hm\xf8so")}, {Text: []byte("\xfaf\xfb{}\xfag\xfb")}, {Finish: finish}}
		if !call.Request.Stream {
			pieces = []link.Piece{{Text: slices.Concat(pieces[0].Text, pieces[1].Text), Finish: finish}}
		}
		for i := range pieces {
			receipt = tap.Release(&pieces[i])
		}
		return receipt
	})
}

// responseOf is like tapsResponse for any answer. The function answer releases it, and returns its last receipt.
func responseOf(
	t *testing.T, c *nodetest.Cluster, request string, answer func(*api.Call, *openaitest.Tap) []byte,
) (body []byte, receipt string) {
	last := make(chan string, 1)
	address := openaitest.Serve(t, func(call *api.Call) (func(wire.FinishReason), error) {
		tap := openaitest.Bind(c, "tap-0", call)
		go func() { last <- string(answer(call, tap)) }()
		return func(wire.FinishReason) {}, nil
	}, api.Options{})
	post, _ := http.NewRequest(http.MethodPost, "http://"+address+openaiclient.PathOf([]byte(request)), strings.NewReader(request))
	post.Header.Set(openai.ReceiptsHeader, openai.EveryRelease)
	response, err := http.DefaultClient.Do(post)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("got %s, %s, %v", response.Status, body, err)
	}
	return body, <-last
}

func TestManyReceiptsInAStreamDoNotEachCostAHashOfTheRequest(t *testing.T) {
	if testing.Short() {
		t.Skip("it compares times")
	}
	const tokens = 2000
	c := nodetest.New(t, nil)
	request := `{"model":"nano","stream":true,"messages":[{"role":"user","content":"` + strings.Repeat("x", 4<<20) + `"}]}`
	body, receipt := responseOf(t, c, request, func(call *api.Call, tap *openaitest.Tap) (receipt []byte) {
		for i := range tokens + 1 {
			p := link.Piece{Text: []byte("a")}
			if i == tokens {
				p.Finish = wire.Stop
			}
			for call.Backlogged() {
				time.Sleep(time.Millisecond)
			}
			receipt = tap.Release(&p)
		}
		return receipt
	})
	timeToCheck := func(body []byte) time.Duration {
		began := time.Now()
		if _, err := bodies.NewVerifier(c.Accord).CheckBodies([]byte(request), body, receipt); err != nil {
			t.Fatal(err)
		}
		return time.Since(began)
	}
	bare := regexp.MustCompile(openai.ReceiptComment+".*\n\n").ReplaceAll(body, nil)
	asked := []byte(request)
	for range 10 { // A busy machine can spoil some tries.
		began := time.Now()
		for range tokens / 8 {
			sha256.Sum256(asked)
		}
		if allowed := time.Since(began); timeToCheck(body)-timeToCheck(bare) < allowed {
			return
		}
	}
	t.Error("the receipts take longer to check than hashing the request once for every eight of them")
}

// A proxy outside a tap must find no place in a response for data of its own (P8).
func TestEveryByteOfAResponseFollowsFromItsReceipt(t *testing.T) {
	c := nodetest.New(t, nil)
	verifier := bodies.NewVerifier(c.Accord)
	const responses, responsesStream = `{"model":"nano","input":"hi"}`, `{"model":"nano","input":"hi","stream":true}`
	withUsage := strings.Replace(streamed, "{", `{"stream_options":{"include_usage":true},`, 1)
	for _, x := range []struct {
		request string
		finish  wire.FinishReason
	}{
		{unstreamed, wire.Stop}, {streamed, wire.Length}, {withUsage, wire.Stop}, {streamed, wire.Aborted},
		{responses, wire.Stop}, {responsesStream, wire.Length}, {responsesStream, wire.Rejected},
	} {
		body, receipt := tapsResponse(t, c, x.request, x.finish)
		holds := func(body []byte) bool {
			_, err := verifier.CheckBodies([]byte(x.request), body, receipt)
			return err == nil
		}
		saved := append(regexp.MustCompile(openai.ReceiptComment+".*\n").ReplaceAll(body, nil), '\n')
		if !holds(body) || !holds(bodies.RestoreLineEnds(saved)) {
			t.Fatalf("the tap's own response to %s is refused: %s", x.request, body)
		}
		step := 1
		if x.request == responsesStream { // slow to read, and TestNoByteOfAResponseCanChangeUnseen tries all its bytes
			step = 41
		}
		for i := 0; i < len(body); i += step {
			flipped := bytes.Clone(body)
			flipped[i] ^= 1
			if holds(flipped) || holds(slices.Insert(bytes.Clone(body), i, ' ')) {
				t.Fatalf("%s: a change at the end of %s went unseen", x.request, body[max(i-60, 0):i+1])
			}
		}
		// A proxy would change every copy of a value.
		for pattern, forged := range map[string]string{
			`(chatcmpl-|call_|resp_|msg_|rs_|fc_)[0-9a-f]{12}`: "${1}5ec2e75ec2e7",
			`("created(_at)?":)\d+`:                            "${1}1234567890",
			`("message":")[A-Z]`:                               "${1}secret ",
			`"format":\{"type":"text"`:                         `"format":{"type":"json_object"`,
			`"index":0,`:                                       `"index":0,"secret":null,`,
			`\n\n`:                                             "\n\n\n",
			openai.ReceiptComment + ".*\n\n":                   "$0$0",
		} {
			changed := regexp.MustCompile(pattern).ReplaceAll(body, []byte(forged))
			if !bytes.Equal(changed, body) && holds(changed) {
				t.Errorf("%s: the receipt holds with %q in place of %s", x.request, forged, pattern)
			}
		}
	}
}
