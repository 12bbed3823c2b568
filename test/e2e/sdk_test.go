//go:build sdk

package e2e

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"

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
