package checker

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"image"
	"image/png"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/wire"
)

// This file gives made-up probes the fields that customers use. A front could otherwise send every request with a
// temperature, or with tools, around the tap.
//
// Each option is some members of a request, in the spelling of one API or more. WORD stands for a random word,
// and IMAGE for a random picture.

// settings go with each other, and with anything else.
var settings = []string{
	`"temperature":0.7`, `"temperature":1`, `"temperature":0.2,"top_p":0.9`, `"top_k":40`, `"min_p":0.05`,
	`"frequency_penalty":0.5`, `"presence_penalty":0.3`, `"repetition_penalty":1.1`,
	`"user":"WORD"`, `"metadata":{"user_id":"WORD"}`, `"store":false`,
	`"system":"You know about the WORD."`, `"instructions":"You know about the WORD."`, `"top_n":1`, `"return_documents":true`,
}

const (
	probeSchema = `{"type":"object","properties":{"WORD":{"type":"string"}},"required":["WORD"],"additionalProperties":false}`
	chatTools   = `"tools":[{"type":"function","function":{"name":"get_WORD","parameters":` + probeSchema + `}}]`
)

// tasks each shape an answer. Engines refuse some pairs of them, so a probe has at most one.
var tasks = []string{
	`"temperature":0`, `"seed":42`, `"stop":["\n\n"]`, `"stop_sequences":["END"]`, `"logit_bias":{"13":-5}`, `"min_tokens":1`,
	`"ignore_eos":true`, `"reasoning_effort":"low"`, `"reasoning":{"effort":"low"}`, `"chat_template_kwargs":{"enable_thinking":false}`,
	chatTools, chatTools + `,"tool_choice":"auto"`,
	`"tools":[{"type":"function","name":"get_WORD","parameters":` + probeSchema + `}]`,
	`"tools":[{"name":"get_WORD","input_schema":` + probeSchema + `}]`,
	`"response_format":{"type":"json_object"}`,
	`"response_format":{"type":"json_schema","json_schema":{"name":"WORD","schema":` + probeSchema + `}}`,
	`"text":{"format":{"type":"json_schema","name":"WORD","schema":` + probeSchema + `}}`,
	`"messages":[{"role":"user","content":[{"type":"text","text":"Is this a WORD?"},` +
		`{"type":"image_url","image_url":{"url":"data:image/png;base64,IMAGE"}}]}]`,
	`"messages":[{"role":"user","content":[{"type":"text","text":"Is this a WORD?"},` +
		`{"type":"image","source":{"type":"base64","media_type":"image/png","data":"IMAGE"}}]}]`,
	`"input":[{"role":"user","content":[{"type":"input_text","text":"Is this a WORD?"},` +
		`{"type":"input_image","image_url":"data:image/png;base64,IMAGE"}]}]`,
}

// randomImage returns a PNG of grey stripes, in base64.
func randomImage() string {
	const side = 64
	picture := image.NewGray(image.Rect(0, 0, side, side))
	for row := range slices.Chunk(picture.Pix, side) {
		copy(row, bytes.Repeat([]byte{byte(rand.Uint32())}, side))
	}
	var encoded bytes.Buffer
	_ = png.Encode(&encoded, picture) // cannot fail
	return base64.StdEncoding.EncodeToString(encoded.Bytes())
}

// bulkyTasks multiply an answer's size, so they are only for the shortest. Others would strain a quota.
var bulkyTasks = []string{`"n":2`, `"logprobs":true`, `"logprobs":0`, `"logprobs":1`}

// addOptions adds some options to a request, of those that a tap takes for the API and the model.
func (api probeAPI) addOptions(request map[string]any, m *wire.Model, short bool) {
	add := func(option string) {
		tried := withOption(request, option)
		if q, err := api.parse(inAnyOrder(tried)); err == nil && q.CheckFeatures(m) == nil {
			maps.Copy(request, tried)
		}
	}
	for range rand.N(4) {
		add(settings[rand.N(len(settings))])
	}
	if short {
		add(bulkyTasks[rand.N(len(bulkyTasks))])
	} else if rand.N(2) == 0 {
		add(tasks[rand.N(len(tasks))])
	}
}

// withOption returns a copy of a request that also has an option.
func withOption(request map[string]any, option string) map[string]any {
	var members map[string]json.RawMessage
	option = strings.ReplaceAll(option, "WORD", randomWords(1))
	if before, after, found := strings.Cut(option, "IMAGE"); found {
		option = before + randomImage() + after
	}
	json.Unmarshal([]byte("{"+option+"}"), &members)
	request = maps.Clone(request)
	for name, value := range members {
		request[name] = value
	}
	return request
}

// inAnyOrder returns a request as JSON. Few clients but Go's sort the members.
func inAnyOrder(request map[string]any) []byte {
	var members []string
	for name, value := range request {
		encoded, _ := json.Marshal(value) // cannot fail
		members = slices.Insert(members, rand.N(len(members)+1), `"`+name+`":`+string(encoded))
	}
	return []byte("{" + strings.Join(members, ",") + "}")
}
