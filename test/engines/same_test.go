package engines

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/enginetest"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// A said is what a client learns of one choice.
type said struct {
	Content, Calls string
	Cut            bool
	Logprobs       []logprob
}

type logprob struct {
	empty bool // the token adds no text
	value float32
}

// readChoices reads a chat's response, streamed or not, by code that shares nothing with a tap's.
func readChoices(t *testing.T, response []byte) (choices [2]said, prompt, completion int) {
	type message struct {
		Content   string
		ToolCalls []struct {
			Function struct{ Name, Arguments string }
		} `json:"tool_calls"`
	}
	for line := range strings.Lines(string(response)) {
		var part struct {
			Choices []struct {
				Index          int
				Message, Delta message
				Finish         string `json:"finish_reason"`
				Logprobs       struct {
					Content []struct {
						Token   string
						Logprob float32
					}
				}
			}
			Usage struct {
				Prompt     int `json:"prompt_tokens"`
				Completion int `json:"completion_tokens"`
			}
		}
		line = strings.TrimPrefix(line, "data: ")
		if !strings.HasPrefix(line, "{") {
			continue
		} else if err := json.Unmarshal([]byte(line), &part); err != nil {
			t.Fatal(err)
		}
		prompt, completion = max(prompt, part.Usage.Prompt), max(completion, part.Usage.Completion)
		for _, c := range part.Choices {
			s := &choices[c.Index]
			s.Content, s.Cut = s.Content+c.Message.Content+c.Delta.Content, s.Cut || c.Finish == "length"
			for _, call := range append(c.Message.ToolCalls, c.Delta.ToolCalls...) {
				s.Calls += call.Function.Name + strings.ReplaceAll(call.Function.Arguments, " ", "")
			}
			for _, token := range c.Logprobs.Content {
				s.Logprobs = append(s.Logprobs, logprob{token.Token == "", token.Logprob})
			}
		}
	}
	return choices, prompt, completion
}

// A link's choices are compared with the engine's unstreamed answers for the same seeds.
func TestALinkGivesTheEnginesOwnAnswers(t *testing.T) {
	const tools = `"tools":[{"type":"function","function":{"name":"get_weather","description":"Get the weather in a city.",` +
		`"parameters":{"type":"object","properties":{"city":{"type":"string"}},"required":["city"]}}}],`
	const format = `"response_format":{"type":"json_schema","json_schema":{"name":"a","strict":true,` +
		`"schema":{"type":"object","properties":{"word":{"enum":["river","stone"]}},"required":["word"]}}},`
	for engine, config := range map[string]enginetest.Config{"llama.cpp": recipe(4), "vLLM": {VLLM: true, Context: contextSize}} {
		t.Run(engine, func(t *testing.T) {
			if config.VLLM {
				longtest.Only(t)
			}
			c := newCluster(t)
			server := enginetest.Start(t, config)
			c.Up(engineFlags(server, server, "--taps=1", "--samples=6")...)
			random := rand.New(rand.NewPCG(1, 1))
			pick := func(values ...string) string { return values[random.IntN(len(values))] }
			for range longtest.Pick(60, 200) {
				extra := pick("", tools, tools, format, `"logprobs":true,"top_logprobs":20,`, `"stop":[" of","."],`, `"stop":["#","@","%","~"," a "],`)
				body := fmt.Sprintf(`{"model":%q,"messages":[{"role":"user","content":%q}],"max_tokens":%s,"min_p":0,"top_p":1,%s%s`,
					name, pick("Tell me about river.", "What is the weather in Oslo?", "Hello"), pick("1", "3", "6", "48", "48"),
					pick(`"temperature":0,`, `"temperature":1,"top_k":5,`), extra)
				seed, n := random.IntN(1000), 1+random.IntN(2)
				var want [2]said
				var wantPrompt, wantCompletion int
				for i := range n {
					bare := fmt.Sprintf(`%s"seed":%d}`, strings.Replace(body, name, "wordnet", 1), seed+i)
					own, prompt, completion := readChoices(t, harness.Post(server.URL, bare).Response)
					if !config.VLLM { // A link always streams from its engine, and llama.cpp then leaves these out.
						own[0].Logprobs = append([]logprob(nil), slices.DeleteFunc(own[0].Logprobs, func(l logprob) bool { return l.empty })...)
					}
					want[i], wantPrompt, wantCompletion = own[0], prompt, wantCompletion+completion
				}
				for _, stream := range []string{"", `,"stream":true,"stream_options":{"include_usage":true}`} {
					request := fmt.Sprintf(`%s"seed":%d,"n":%d%s}`, body, seed, n, stream)
					got, prompt, completion := readChoices(t, harness.Post(c.Links[0], request).Response)
					if !reflect.DeepEqual(got, want) || prompt != wantPrompt || completion != wantCompletion || prompt == 0 {
						t.Errorf("%s\n got %#v, %d and %d\nwant %#v, %d and %d", request, got, prompt, completion, want, wantPrompt, wantCompletion)
					}
				}
			}
			c.WantClean()
		})
	}
}
