package openai

import (
	"bytes"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

func requestWith(t *testing.T, d Dialect, members string) *Request {
	t.Helper()
	q, err := Parse(d, []byte(with(members)), 100)
	if err != nil {
		t.Fatal(err)
	}
	return q
}

func TestASeedOfMinusOneIsNoSeed(t *testing.T) {
	if requestWith(t, Chat{}, `"seed":-1`).Seed != nil || requestWith(t, Chat{}, `"seed":-2`).Seed == nil {
		t.Error("only -1 leaves the seed to the tap")
	}
}

func TestEachAPIsNameForAUserReachesTheGateway(t *testing.T) {
	ann := requestWith(t, Chat{}, `"user":"ann"`).Cache.User
	if len(ann) == 0 || bytes.Equal(ann, requestWith(t, Chat{}, `"user":"bob"`).Cache.User) ||
		!bytes.Equal(ann, requestWith(t, Chat{}, `"safety_identifier":"ann"`).Cache.User) ||
		!bytes.Equal(ann, requestWith(t, Messages{}, `"metadata":{"user_id":"ann"}`).Cache.User) {
		t.Error("users of one key are not told apart")
	}
}

func TestAStopSequenceOutranksTheCallThatItCut(t *testing.T) {
	text, _ := new(link.Encoder).Append(nil, link.Event{Kind: link.ToolCall, Text: []byte("f")})
	e := Messages{}.NewEncoder(requestWith(t, Messages{}, `"stop_sequences":["Oslo"]`), wire.Salt{})
	got := e.Whole(nil, link.Piece{Text: link.AppendNote(text, link.StopNote(0)), Finish: wire.Stop})
	if !bytes.Contains(got, []byte(`"stop_reason":"stop_sequence","stop_sequence":"Oslo"`)) {
		t.Errorf("got %s", got)
	}
}

func TestNoChoicesFirstChunkHasLogProbabilities(t *testing.T) {
	choice := append(link.AppendNote(nil, link.LogprobsNote([]link.Logprob{{Token: []byte("a"), Value: -1}})), 'a')
	text := append(link.AppendNote(bytes.Clone(choice), link.EndNote(wire.Stop)), choice...)
	e := Chat{}.NewEncoder(requestWith(t, Chat{}, `"n":2,"logprobs":true,"stream":true`), wire.Salt{})
	stream := e.Part(nil, link.Piece{Text: text, Finish: wire.Stop})
	for chunk := range bytes.Lines(stream) {
		if bytes.Contains(chunk, []byte(`"role"`)) && bytes.Contains(chunk, []byte(`"logprob"`)) {
			t.Errorf("a choice begins with %s", chunk)
		}
	}
	if bytes.Count(stream, []byte(`"role"`)) != 2 || bytes.Count(stream, []byte(`"logprob"`)) != 2 {
		t.Errorf("got %s", stream)
	}
}

func TestLogProbabilitiesDoNotLowerALimitThatTheClientChose(t *testing.T) {
	m := &wire.Model{Profile: wire.Profile{Context: 1 << 17, Accepts: wire.TaskFeatures}}
	for limit, want := range map[string]uint32{"13000": 13000, "null": 12192} {
		q, err := Parse(Chat{}, []byte(with(`"logprobs":true,"top_logprobs":20,"max_tokens":`+limit)), 1<<17)
		if err != nil || q.CheckFeatures(m) != nil || q.Task.MaxTokens != want {
			t.Errorf("a limit of %s becomes %d: %v", limit, q.Task.MaxTokens, err)
		}
	}
}
