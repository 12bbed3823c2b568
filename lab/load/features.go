package load

import (
	"bytes"
	"encoding/base64"
	"image"
	"image/png"
	"math/rand/v2"
	"strconv"
	"sync"

	"github.com/tapseal/tapseal/core/openai"
)

// This file composes the requests that Config.Features asks for. They have the text of the reference load, and
// use the rest of the API as applications do. The model ends their answers when it likes.

// A pattern is one way in which applications use the API.
type pattern struct {
	members string // more members of the request
	later   string // more messages, after the user's
	image   bool   // the user's message has an image
}

const (
	tools = `,"tools":[` +
		`{"type":"function","function":{"name":"get_weather","description":"Get the current weather in a city.",` +
		`"parameters":{"type":"object","properties":{"city":{"type":"string"}},"required":["city"]}}},` +
		`{"type":"function","function":{"name":"look_up","description":"Look up a word in the dictionary.",` +
		`"parameters":{"type":"object","properties":{"word":{"type":"string"}},"required":["word"]}}}]`
	toolResult = `,{"role":"assistant","content":null,"refusal":null,"tool_calls":[` +
		`{"id":"call_1","type":"function","function":{"name":"get_weather","arguments":"{\"city\":\"Tromsø\"}"}}]},` +
		`{"role":"tool","tool_call_id":"call_1","content":"{\"temperature\":-3,\"sky\":\"clear\"}"}`
	schema = `,"response_format":{"type":"json_schema","json_schema":{"name":"summary","strict":true,"schema":{"type":"object",` +
		`"properties":{"title":{"type":"string"},"urgent":{"type":"boolean"},"topics":{"type":"array","items":{"type":"string"},"maxItems":5}},` +
		`"required":["title","urgent","topics"],"additionalProperties":false}}}`
	reasoning = `,"reasoning_effort":"medium"`
)

// patterns are all equally likely. So half of the requests have tools, and half ask for reasoning.
var patterns = [...]pattern{
	{members: tools},
	{members: tools + reasoning + `,"tool_choice":"required"`},
	{members: tools + reasoning + `,"parallel_tool_calls":false`},
	{members: tools, later: toolResult},
	{members: tools + reasoning, later: toolResult},
	{members: schema},
	{members: reasoning + `,"response_format":{"type":"json_object"}`},
	{members: reasoning},
	{members: `,"temperature":0.7,"top_p":0.9,"frequency_penalty":0.5,"presence_penalty":0.2,"stop":["\n\nUser:","END"]`},
	{image: true},
}

// pattern returns how the arrival uses the API, or nil if it is a plain request. It takes nothing from the
// schedule's random numbers, so the share does not change when requests are sent.
func (a *arrival) pattern(share float64) *pattern {
	if share == 0 {
		return nil
	}
	r := rand.New(rand.NewPCG(a.seed, 1))
	if r.Float64() >= share {
		return nil
	}
	return &patterns[r.IntN(len(patterns))]
}

// imageURL returns a picture of noise, which takes about 20 KB.
var imageURL = sync.OnceValue(func() string {
	picture := image.NewGray(image.Rect(0, 0, 128, 128))
	_, _ = rand.NewChaCha8([32]byte{}).Read(picture.Pix) // never fails
	var file bytes.Buffer
	_ = png.Encode(&file, picture) // fails only if the writer does
	return "data:image/png;base64," + base64.StdEncoding.EncodeToString(file.Bytes())
})

// appendBody appends a request's body, without its closing brace.
func (p *pattern) appendBody(b []byte, model string, system, user []byte, maxTokens int) []byte {
	b = append(openai.AppendString(append(b, `{"model":`...), model), `,"messages":[`...)
	b = append(appendSystem(b, system), `{"role":"user","name":"customer","content":`...)
	if p.image {
		b = openai.AppendString(append(b, `[{"type":"text","text":`...), user)
		b = append(openai.AppendString(append(b, `},{"type":"image_url","image_url":{"url":`...), imageURL()), "}}]"...)
	} else {
		b = openai.AppendString(b, user)
	}
	b = append(append(append(append(b, '}'), p.later...), ']'), p.members...)
	return strconv.AppendInt(append(b, `,"max_completion_tokens":`...), int64(maxTokens), 10)
}
