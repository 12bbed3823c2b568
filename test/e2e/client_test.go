package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"

	"github.com/tapseal/tapseal/internal/longtest"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/harness"
)

func officialClient(link string, client *http.Client) openai.Client {
	return openai.NewClient(option.WithBaseURL(link+"/v1"), option.WithAPIKey("any"), option.WithMaxRetries(0), option.WithHTTPClient(client))
}

func question(model string, tokens int64) openai.ChatCompletionNewParams {
	return openai.ChatCompletionNewParams{
		Model:     model,
		Messages:  []openai.ChatCompletionMessageParamUnion{openai.SystemMessage("Be brief."), openai.UserMessage("What is a tap?")},
		MaxTokens: openai.Int(tokens),
		Seed:      openai.Int(7),
	}
}

var ignoreEOS = option.WithJSONSet("ignore_eos", true)

func TestTheOfficialGoClientWorks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t)
		client := officialClient(c.Node("tap-0").Public, c.HTTP)

		models, err := client.Models.List(t.Context())
		if err != nil || len(models.Data) != 2 {
			t.Fatalf("models: %v, %v", models, err)
		}
		for _, model := range models.Data {
			var response *http.Response
			whole, err := client.Chat.Completions.New(t.Context(), question(model.ID, 30), ignoreEOS, option.WithResponseInto(&response))
			if err != nil {
				t.Fatal(err)
			}
			if whole.Choices[0].Message.Content == "" || whole.Choices[0].FinishReason != "length" ||
				whole.Usage.CompletionTokens != 30 || response.Header.Get("Tapseal-Receipt") == "" {
				t.Errorf("unstreamed: %s with %v", whole.RawJSON(), response.Header)
			}

			params := question(model.ID, 30)
			params.StreamOptions.IncludeUsage = openai.Bool(true)
			stream := client.Chat.Completions.NewStreaming(t.Context(), params, ignoreEOS)
			var sum openai.ChatCompletionAccumulator
			for stream.Next() {
				sum.AddChunk(stream.Current())
			}
			if stream.Err() != nil || sum.Choices[0].Message.Content == "" || sum.Choices[0].FinishReason != "length" || sum.Usage.CompletionTokens != 30 {
				t.Errorf("streamed: %+v, %v", sum.ChatCompletion, stream.Err())
			}
		}

		var refusal *openai.Error
		if _, err := client.Chat.Completions.New(t.Context(), question("undeclared", 30)); !errors.As(err, &refusal) || refusal.StatusCode/100 != 4 {
			t.Errorf("an undeclared model gave %v", err)
		}
		c.WantClean()
	})
}

// The whole answer would take half an hour, so its first words can only come
// from a stream that is not buffered. The client then hangs up.
func TestStreamsReallyStream(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--vaults=3", "--pace=20")
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	client := officialClient(c.Links[0], http.DefaultClient)
	stream := client.Chat.Completions.NewStreaming(ctx, question("nano", 32768), ignoreEOS)
	began := time.Now()
	for chunks := 0; chunks < 20; chunks++ {
		if !stream.Next() {
			t.Fatalf("the stream ended after %d chunks: %v", chunks, stream.Err())
		}
	}
	if took := time.Since(began); took < 200*time.Millisecond {
		t.Errorf("20 chunks came in %v, at a pace of 20 tokens a second", took)
	}
	stream.Close()
	c.WantClean()
}

// Each kind of bad request gets an error in OpenAI's format, and none leads to an accusation (P7). One upload
// stalls throughout, and must not hold up the others.
func TestBadInputGetsAClearErrorAndHarmsNothing(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := harness.Start(t)
	stalled, err := net.Dial("tcp", strings.TrimPrefix(c.Links[0], "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer stalled.Close()
	fmt.Fprint(stalled, "POST /v1/chat/completions HTTP/1.1\r\nHost: tap\r\nContent-Length: 100\r\n\r\n{")

	const messages = `"messages":[{"role":"user","content":"hello"}]`
	for name, bad := range map[string]struct {
		path, body string
		status     int
	}{
		"malformed JSON":    {"", `{"model":"nano",`, 400},
		"ambiguous JSON":    {"", `{"model":"nano","model":"small",` + messages + `}`, 400},
		"no messages":       {"", `{"model":"nano"}`, 400},
		"undeclared model":  {"", `{"model":"large",` + messages + `}`, 404},
		"unsupported field": {"", `{"model":"nano","logit_bias":{"1":5},` + messages + `}`, 400},
		"too many tokens":   {"", `{"model":"nano","max_tokens":32769,` + messages + `}`, 400},
		"oversized body":    {"", harness.Request(strings.Repeat("a", 8<<20), 1, false), 413},
		"unknown path":      {"/elsewhere", `{}`, 404},
	} {
		answer := harness.Post(c.Links[0]+bad.path, bad.body)
		var body struct {
			Error struct{ Message, Type string }
		}
		json.Unmarshal(answer.Response, &body)
		if answer.Status != bad.status || body.Error.Message == "" || body.Error.Type == "" {
			t.Errorf("%s: got status %d and %q, want %d and an OpenAI error", name, answer.Status, answer.Response, bad.status)
		}
	}

	answers := append(c.Chat(10), harness.Post(c.Links[0], harness.Request(strings.Repeat("a", 8<<20-200), 5, false)))
	c.WantClean()
	c.WantSealed(answers...)

	stalled.SetReadDeadline(time.Now().Add(harness.Timeout))
	if reply, _ := io.ReadAll(stalled); !strings.HasPrefix(string(reply), "HTTP/1.1 408") || !strings.Contains(string(reply), `"error"`) {
		t.Errorf("a stalled upload got %q", reply)
	}
}
