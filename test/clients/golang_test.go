//go:build sdk

package clients

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/openai/openai-go/v3/responses"
	"github.com/openai/openai-go/v3/shared"

	"github.com/tapseal/tapseal/receipt"
)

// This file has the quick-starts of OpenAI's Go library. They ask what those in testdata ask.

const (
	question        = "Tell me about river."
	followUp        = "Tell me about mountain."
	weatherQuestion = "What is the weather in Oslo?"
	eventText       = "Alice and Bob are going to a science fair on Friday."
	picture         = "data:image/png;base64,iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAYAAAAfFcSJAAAADUlEQVR42mP8z8BQDwAEhQGAhKmMIQAAAABJRU5ErkJggg=="
)

// citySchema serves for both the tool's parameters and the structured output.
var citySchema = map[string]any{
	"type":                 "object",
	"properties":           map[string]any{"city": map[string]any{"type": "string"}},
	"required":             []string{"city"},
	"additionalProperties": false,
}

func parseCity(text string) (string, error) {
	var value struct{ City *string }
	err := json.Unmarshal([]byte(text), &value)
	if err != nil || value.City == nil {
		return "", errors.New("this does not follow the schema: " + text)
	}
	return *value.City, nil
}

func goLibrary(t *testing.T, baseURL, model, api string) func(string) error {
	return goLibraryWith(t, baseURL, model, api)
}

func goLibraryWith(t *testing.T, baseURL, model, api string, options ...option.RequestOption) func(string) error {
	client := openai.NewClient(append(options, option.WithBaseURL(baseURL), option.WithAPIKey("any"))...)
	run := map[string]func(context.Context, *openai.Client, string, string, bool) (string, error){
		"chat": chatQuickStart, "responses": responsesQuickStart,
	}[api]
	return func(name string) error {
		name, stream := strings.CutPrefix(name, "streamed")
		name = strings.TrimSpace(name)
		text, err := run(t.Context(), &client, model, name, stream)
		switch {
		case err != nil:
			return err
		case text == "":
			return errors.New("the answer has no text")
		case name == "structured":
			_, err = parseCity(text)
		}
		return err
	}
}

func chatQuickStart(ctx context.Context, client *openai.Client, model, name string, stream bool) (string, error) {
	params := openai.ChatCompletionNewParams{Model: model, Messages: []openai.ChatCompletionMessageParamUnion{openai.UserMessage(question)}}
	switch name {
	case "tools":
		params.Messages[0] = openai.UserMessage(weatherQuestion)
		params.Tools = []openai.ChatCompletionToolUnionParam{openai.ChatCompletionFunctionTool(openai.FunctionDefinitionParam{
			Name: "get_weather", Description: openai.String("Get the weather in a city."), Parameters: citySchema,
		})}
	case "structured":
		params.Messages[0] = openai.UserMessage(eventText)
		params.ResponseFormat.OfJSONSchema = &openai.ResponseFormatJSONSchemaParam{
			JSONSchema: openai.ResponseFormatJSONSchemaJSONSchemaParam{Name: "place", Schema: citySchema, Strict: openai.Bool(true)},
		}
	case "image":
		params.Messages[0] = openai.UserMessage([]openai.ChatCompletionContentPartUnionParam{
			openai.TextContentPart("What is in this image?"),
			openai.ImageContentPart(openai.ChatCompletionContentPartImageImageURLParam{URL: picture}),
		})
	case "reasoning":
		params.ReasoningEffort = shared.ReasoningEffortMedium
	}
	completion, err := complete(ctx, client, params, stream)
	if err != nil {
		return "", err
	}
	if name == "reasoning" && completion.Usage.CompletionTokensDetails.ReasoningTokens == 0 {
		return "", errors.New("no reasoning was counted")
	}
	message := completion.Choices[0].Message
	params.Messages = append(params.Messages, message.ToParam())
	switch name {
	case "conversation":
		params.Messages = append(params.Messages, openai.UserMessage(followUp))
	case "tools":
		for _, call := range message.ToolCalls {
			city, err := parseCity(call.Function.Arguments)
			if err != nil {
				return "", err
			}
			params.Messages = append(params.Messages, openai.ToolMessage("It is sunny in "+city+".", call.ID))
		}
	default:
		return message.Content, nil
	}
	completion, err = complete(ctx, client, params, stream)
	if err != nil {
		return "", err
	}
	return completion.Choices[0].Message.Content, nil
}

func complete(ctx context.Context, client *openai.Client, params openai.ChatCompletionNewParams, stream bool) (*openai.ChatCompletion, error) {
	if !stream {
		return client.Chat.Completions.New(ctx, params)
	}
	var whole openai.ChatCompletionAccumulator
	chunks := client.Chat.Completions.NewStreaming(ctx, params)
	for chunks.Next() {
		if !whole.AddChunk(chunks.Current()) {
			return nil, errors.New("a chunk does not fit the earlier ones")
		}
	}
	return &whole.ChatCompletion, chunks.Err()
}

func responsesQuickStart(ctx context.Context, client *openai.Client, model, name string, stream bool) (string, error) {
	user := func(text string) responses.ResponseInputItemUnionParam {
		return responses.ResponseInputItemParamOfMessage(text, responses.EasyInputMessageRoleUser)
	}
	params := responses.ResponseNewParams{Model: model}
	input := &params.Input.OfInputItemList
	switch name {
	case "conversation":
		*input = append(*input, user(question))
	case "tools":
		*input = append(*input, user(weatherQuestion))
		params.Tools = []responses.ToolUnionParam{{OfFunction: &responses.FunctionToolParam{
			Name: "get_weather", Description: openai.String("Get the weather in a city."), Parameters: citySchema,
		}}}
	case "structured":
		params.Input.OfString = openai.String(eventText)
		params.Text.Format = responses.ResponseFormatTextConfigParamOfJSONSchema("place", citySchema)
	case "image":
		*input = append(*input, responses.ResponseInputItemParamOfMessage(responses.ResponseInputMessageContentListParam{
			responses.ResponseInputContentParamOfInputText("What is in this image?"),
			{OfInputImage: &responses.ResponseInputImageParam{ImageURL: openai.String(picture), Detail: "auto"}},
		}, responses.EasyInputMessageRoleUser))
	case "reasoning":
		params.Reasoning.Effort = shared.ReasoningEffortMedium
		fallthrough
	default:
		params.Input.OfString = openai.String(question)
	}
	response, err := respond(ctx, client, params, stream)
	if err != nil {
		return "", err
	}
	if name == "reasoning" && len(response.Output[0].AsReasoning().Summary) == 0 {
		return "", errors.New("the output does not begin with reasoning")
	}
	if name != "conversation" && name != "tools" {
		return response.OutputText(), nil
	}
	var results responses.ResponseInputParam
	for _, item := range response.Output {
		switch item := item.AsAny().(type) {
		case responses.ResponseOutputMessage:
			*input = append(*input, responses.ResponseInputItemUnionParam{OfOutputMessage: new(item.ToParam())})
		case responses.ResponseFunctionToolCall:
			*input = append(*input, responses.ResponseInputItemUnionParam{OfFunctionCall: new(item.ToParam())})
			city, err := parseCity(item.Arguments)
			if err != nil {
				return "", err
			}
			result := responses.ResponseInputItemFunctionCallOutputParam{CallID: openai.String(item.CallID)}
			result.Output.OfString = openai.String("It is sunny in " + city + ".")
			results = append(results, responses.ResponseInputItemUnionParam{OfFunctionCallOutput: &result})
		}
	}
	*input = append(*input, results...)
	if name == "conversation" {
		*input = append(*input, user(followUp))
	}
	response, err = respond(ctx, client, params, stream)
	if err != nil {
		return "", err
	}
	return response.OutputText(), nil
}

func respond(ctx context.Context, client *openai.Client, params responses.ResponseNewParams, stream bool) (*responses.Response, error) {
	if !stream {
		return client.Responses.New(ctx, params)
	}
	var text string
	var last responses.ResponseStreamEventUnion
	events := client.Responses.NewStreaming(ctx, params)
	for events.Next() {
		last = events.Current()
		if last.Type == "response.output_text.delta" {
			text += last.Delta
		}
	}
	if last.Type != "response.completed" || last.Response.OutputText() != text {
		return nil, errors.Join(events.Err(), errors.New("the stream did not end with the response that its deltas made"))
	}
	return &last.Response, events.Err()
}

func TestTheQuickStartsOfTheGoLibraryWork(t *testing.T) {
	t.Parallel()
	testLibraries(t, map[string]library{"openai-go": goLibrary})
}

func TestOpenAIsGoLibraryChecksReceiptsAndFailsClosed(t *testing.T) {
	t.Parallel()
	testCheckedLibraries(t, func(t *testing.T, user receipt.Config) map[string]library {
		transport := &receipt.Transport{Verifier: must(receipt.NewVerifier(t.Context(), user))}
		checked := func(t *testing.T, baseURL, model, api string) func(string) error {
			run := goLibraryWith(t, baseURL, model, api, option.WithHTTPClient(&http.Client{Transport: transport}))
			return func(name string) error {
				err := run(name)
				if err != nil && !errors.Is(err, receipt.ErrMissing) {
					t.Errorf("the application cannot tell why %s failed: %v", name, err)
				}
				return err
			}
		}
		return map[string]library{"openai": checked}
	})
}
