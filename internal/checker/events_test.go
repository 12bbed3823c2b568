package checker

import (
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/lineartest"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// unendedStreams returns what taps write for answers that a fault cuts before their ends.
func unendedStreams(t testing.TB) (all []probeResult) {
	const messages, call = `"messages":[{"role":"user","content":"a"}]`, "\xf9hm\xf8hello\xfaf\xfb{}"
	end := string(link.AppendNote(nil, link.EndNote(wire.Length)))
	note := link.LogprobsNote([]link.Logprob{{Token: []byte("a"), Value: -1}, {Token: []byte{0xc3}, Value: -2}})
	token := string(link.AppendNote(nil, note)) + "hello"
	for _, c := range []struct {
		api     probeAPI
		members string
		pieces  []string
	}{
		{chatAPI, `"n":2,"stream_options":{"include_usage":true,"continuous_usage_stats":true},` + messages,
			[]string{call, end, "b"}},
		{chatAPI, `"logprobs":true,"top_logprobs":1,` + messages, []string{token, token}},
		{completionsAPI, `"prompt":["a","b"],"logprobs":1`, []string{token + end, token}},
		{messagesAPI, messages, []string{call, ""}},
	} {
		x := probeResult{status: 200, begun: true, err: io.ErrUnexpectedEOF}
		x.request = []byte(`{"model":"nano","max_tokens":9,"stream":true,` + c.members + "}")
		q, err := c.api.parse(x.request)
		if err != nil {
			t.Fatal(err)
		}
		encoder := openai.DialectAt(probePaths[c.api], "").NewEncoder(q, wire.Salt{})
		for _, text := range c.pieces {
			x.response = encoder.Part(x.response, link.Piece{Text: []byte(text)})
		}
		x.response = encoder.Failure(x.response, openai.ErrUnavailable)
		all = append(all, x)
	}
	return all
}

func TestATapThatIsKilledInAnyStreamHasOnlyBrokenOff(t *testing.T) {
	for _, x := range unendedStreams(t) {
		if x.answerSize() == 0 {
			t.Errorf("%s seems to have stalled", x.request)
		}
		for ; len(x.response) > 0; x.response = x.response[:len(x.response)-1] {
			if !x.brokeOff() {
				t.Errorf("this is not taken for a tap's: %q", x.response)
				break
			}
		}
	}
}

// Only the starts of events tell a cut from an oddity. A bypass could copy the rest of the form too.
func TestAStreamThatNoTapWritesIsNeverHarmless(t *testing.T) {
	a := newBench(t).Accord
	for _, x := range unendedStreams(t) {
		honest := string(x.response)
		for _, forged := range []string{
			strings.Replace(honest, `"hello",`, `"hello","secret":"x",`, 1),
			strings.Replace(honest, `"hello"}`, `"hello","secret":"x"}`, 1),
			strings.Replace(honest, `"choices":[{"index":0`, `"choices":[{"index":5`, 1),
			strings.Replace(honest, `"ping"`, `"secret"`, 1),
			strings.Replace(honest, `"content":[]`, `"content":[{"type":"text","text":"secret"}]`, 1),
			openai.ReceiptComment + "x\ndata: secret\n\n" + honest,
			honest + honest,
		} {
			x.response = []byte(forged)
			if found, _ := x.examine(a, "tap-0"); !found.mayBeUnrecorded() {
				t.Errorf("this is taken for a tap's: %q", forged)
			}
		}
	}
}

func TestProbesAskForChoicesAndLogProbabilitiesWhereAModelHasThem(t *testing.T) {
	for _, accepts := range [][]wire.Feature{nil, wire.TaskFeatures} {
		a := nodetest.New(t, nil, func(terms *wire.Terms) { terms.Models[0].Accepts = slices.Clone(accepts) }).Accord
		var choices, logprobs bool
		for range 5000 {
			template := pickTemplate(nil, randomForm(), a, []string{a.Latest().Models[0].Name})
			q, err := template.api.parse(template.Body)
			if err != nil {
				t.Fatal(err)
			}
			choices, logprobs = choices || q.Task.N > 1, logprobs || q.Task.Logprobs != nil
		}
		if want := accepts != nil; choices != want || logprobs != want {
			t.Errorf("with the features %v: choices %t, log-probabilities %t", accepts, choices, logprobs)
		}
	}
}

func TestReadingEventsTakesLinearTime(t *testing.T) {
	for _, x := range unendedStreams(t)[2:] {
		first, _, _ := strings.Cut(string(x.response), "\n\n")
		lineartest.Check(t, []byte(first+"\n\n"), func(stream []byte) {
			x.response = stream
			x.brokeOff()
			x.answerSize()
		})
	}
}
