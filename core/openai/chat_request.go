package openai

import (
	"maps"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// This file reads the request of a chat completion.

// chatFields describes the top level of a request.
var chatFields = fields{
	known: []string{
		"model", "messages", "max_tokens", "max_completion_tokens", "temperature", "top_p", "frequency_penalty", "presence_penalty",
		"seed", "stream", "stream_options", "ignore_eos", "tools", "tool_choice", "parallel_tool_calls", "response_format", "stop",
		"reasoning_effort", "top_k", "min_p", "repetition_penalty", "chat_template_kwargs", "reasoning", "thinking",
		"enable_thinking", "prompt_cache_key", "cache_salt",
		"n", "logprobs", "top_logprobs", "logit_bias", "min_tokens", "structured_outputs",
	},
	ignored: hints,
	limits: withSamplingLimits(map[string]limit{
		"modalities":         {`["text"]`, onlyText},
		"audio":              {"", onlyText},
		"web_search_options": {"", "Define a function in tools, and do the search yourself"},
		"functions":          {`[]`, "Use tools"},
		"function_call":      {"", "Use tool_choice"},
		"guided_json":        {"", "Use response_format"},
		"grammar":            {"", "Use response_format"},
		"input":              {"", "Use messages, or send the request to " + ResponsesPath},
		"max_output_tokens":  {"", "Use max_tokens"},
	}),
}

// hints are the members of a request, in any dialect, that change no declared engine's answer. Most are about accounts,
// caches or speed.
var hints = []string{
	"user", "metadata", "client_metadata", "store", "storage_routing", "service_tier", "priority", "speed",
	"safety_identifier", "request_id", "session_id", "prediction", "verbosity",
	"prompt_cache_retention", "prompt_cache_options",
}

// withSamplingLimits adds the limits that the top level of a request has in every dialect.
func withSamplingLimits(limits map[string]limit) map[string]limit {
	maps.Copy(limits, map[string]limit{
		"n":                   {`1`, "Send one request for each answer"},
		"logprobs":            {`false`, noLogProbabilities},
		"top_logprobs":        {`0`, noLogProbabilities},
		"repeat_penalty":      {`1`, "Use repetition_penalty"},
		"min_tokens":          {`0`, "For an answer of a fixed length, use ignore_eos"},
		"stop_token_ids":      {`[]`, "Use stop"},
		"skip_special_tokens": {`true`, "The audit does not cover special tokens, so leave it out"},
	})
	return limits
}

// Advice that several limits share.
const (
	noLogProbabilities = "For log-probabilities, send the request to " + CompletionsPath
	onlyText           = "Answers are text only, so leave it out"
	noFiles            = "A link takes no files or audio, and does not support PDFs, so send their text" // Claude Code knows "does not support PDFs"
)

func (Chat) readRequest(r *Reader, q *Request) {
	p := &q.prompt
	logprobs, likeliest := false, uint8(0)
	for name := range r.Members() {
		switch string(name) {
		case "messages":
			for range r.Elements() {
				m := readMessage(r)
				p.add(&m)
			}
		case "max_tokens", "max_completion_tokens":
			n := r.tokenLimit()
			if q.MaxTokens != 0 && q.MaxTokens != n {
				r.Invalid("disagrees with the other limit on tokens")
			}
			q.MaxTokens = n
		case "stream_options":
			q.IncludeUsage, q.ContinuousUsage = readStreamOptions(r)
		case "tools":
			for range r.Elements() {
				p.addTool(r, readTool(r))
			}
		case "tool_choice":
			readToolChoice(r, p)
		case "response_format":
			readResponseFormat(r, p)
			r.uses(wire.ResponseFormat)
		case "stop":
			p.stop = r.stops()
		case "reasoning_effort":
			p.effort = r.effort()
		case "logprobs":
			logprobs = r.bool()
		case "top_logprobs":
			likeliest = uint8(r.Int(0, link.MaxLikeliest))
		default:
			q.readTask(r, name, &chatFields)
		}
	}
	r.forbid(likeliest > 0 && !logprobs, "top_logprobs", "needs logprobs to be true")
	if logprobs {
		q.Task.Logprobs = new(likeliest)
	}
	r.require(p.hasMessages(), "messages")
}

func readStreamOptions(r *Reader) (includeUsage, continuous bool) {
	for name := range r.Members() {
		switch string(name) {
		case "include_usage":
			includeUsage = r.bool()
		case "continuous_usage_stats":
			continuous = r.bool()
		case "include_obfuscation":
			r.bool()
		case "reasoning_summary_delivery": // The whole reasoning is always sent, in order.
			r.Text()
		default:
			r.unknown("include_usage")
		}
	}
	return includeUsage, continuous
}

// readWrapped reads an object of the form {"type":"function","function":{...}}, in which the API wraps tools.
// It calls readFunction to read the inner object.
func readWrapped(r *Reader, readFunction func()) {
	found := false
	for name := range r.Members() {
		switch string(name) {
		case "type":
			readFunctionType(r)
		case "function":
			readFunction()
			found = true
		default:
			r.other(&wrapperFields)
		}
	}
	r.require(found, "function")
}

var wrapperFields = fields{
	known: []string{"type", "function"},
	limits: map[string]limit{
		"custom":        {"", "Describe the tool as a function"},
		"allowed_tools": {"", "List only the allowed tools in tools"},
		"name":          {"", "In a chat completion, it belongs inside the field function"},
	},
}

func readFunctionType(r *Reader) {
	if string(r.Text()) != "function" {
		r.unsupportedValue("must be function. Describe the tool as a function, and run it yourself")
	}
}

func readTool(r *Reader) (d definition) {
	readWrapped(r, func() { d = readDefinition(r, "parameters", fields{}) })
	return d
}

// readDefinition reads a function, or the json_schema of a response format. They differ only in the name of
// the field that holds the schema. others describes any further members that the dialect has there.
func readDefinition(r *Reader, schemaName string, others fields) (d definition) {
	for name := range r.Members() {
		switch string(name) {
		case "name":
			d.name = r.toolName()
		case "description":
			d.description = r.Text()
		case schemaName:
			d.schema = r.schema()
		case "strict":
			d.strict = r.bool()
		default:
			others.known = []string{"name", "description", schemaName, "strict"}
			r.other(&others)
		}
	}
	r.require(d.name != nil, "name")
	r.require(d.schema != nil || schemaName == "parameters", schemaName)
	return d
}

func readToolChoice(r *Reader, p *promptBuilder) {
	if r.peek() != '{' {
		p.toolChoice = r.OneOf(toolChoices...)
		return
	}
	readWrapped(r, func() {
		for name := range r.Members() {
			if string(name) == "name" {
				p.forcedTool = r.toolName()
			} else {
				r.unknown("name")
			}
		}
		r.require(p.forcedTool != nil, "name")
	})
}

func readResponseFormat(r *Reader, p *promptBuilder) {
	var kind string
	for name := range r.Members() {
		switch string(name) {
		case "type":
			kind = r.OneOf("text", "json_object", "json_schema")
		case "json_schema":
			p.jsonSchema = new(readDefinition(r, "schema", fields{}))
		default:
			r.unknown("type", "json_schema")
		}
	}
	r.require(kind != "", "type")
	r.require(kind != "json_schema" || p.jsonSchema != nil, "json_schema")
	r.forbid(kind != "json_schema" && p.jsonSchema != nil, "json_schema", "needs the type json_schema")
	p.jsonObject = kind == "json_object"
}

// messageFields describes a message. Client libraries add the ignored fields to an answer, and then send it
// back with them.
var messageFields = fields{
	known:   []string{"role", "content", "name", "reasoning_content", "reasoning", "tool_calls", "tool_call_id"},
	ignored: []string{"annotations", "parsed", "provider_specific_fields"},
	limits: map[string]limit{
		"refusal":       {`""`, "Put its text in content"},
		"audio":         {"", "Send a transcript in content"},
		"function_call": {"", "Use tool_calls"},
	},
}

func readMessage(r *Reader) (m message) {
	var hasContent bool
	var reasoning Quoted // under the name that some servers give it
	for name := range r.Members() {
		switch string(name) {
		case "role":
			m.role = r.OneOf(roles...)
		case "content":
			hasContent = true
			if r.peek() != '[' {
				m.text = r.Text()
				continue
			}
			for range r.Elements() {
				m.parts = append(m.parts, readPart(r))
			}
		case "name":
			m.name = r.Text()
		case "reasoning_content":
			m.reasoning = r.Text()
		case "reasoning":
			reasoning = r.Text()
		case "tool_calls":
			for range r.Elements() {
				m.calls = append(m.calls, readToolCall(r))
			}
		case "tool_call_id":
			m.callID = r.callID()
		default:
			r.other(&messageFields)
		}
	}
	if len(m.reasoning) == 0 {
		m.reasoning = reasoning
	}
	assistant, tool := m.role == "assistant", m.role == "tool"
	r.require(m.role != "", "role")
	r.require(hasContent || assistant, "content")
	r.require(len(m.callID) > 0 || !tool, "tool_call_id")
	r.forbid(len(m.callID) > 0 && !tool, "tool_call_id", "needs the role tool")
	r.forbid(len(m.calls) > 0 && !assistant, "tool_calls", "needs the role assistant")
	r.forbid(len(m.reasoning) > 0 && !assistant, "reasoning_content", "needs the role assistant")
	r.forbid(m.hasImage() && m.role != "user" && !tool, "content", "may have images only with the role user or tool")
	return m
}

// partFields describes a part. OpenAI's Agents SDK copies the other members of an answer's message into its text part.
var partFields = fields{
	known:   []string{"text", "image_url"},
	ignored: []string{"type", "annotations", "role", "reasoning_content", "tool_calls"},
}

// readPart reads one part of a message whose content is an array.
func readPart(r *Reader) (p part) {
	kind := r.objectType("", noFiles, "text", "image_url")
	for name := range r.Members() {
		switch string(name) {
		case "text":
			p.text = r.Text()
		case "image_url":
			p.image, p.detail = readImage(r)
		default:
			r.other(&partFields)
		}
	}
	r.require(kind == "text" && p.text != nil || kind == "image_url" && p.image != nil, kind)
	r.forbid(p.text != nil && p.image != nil, "image_url", "needs a part of its own, without text")
	return p
}

func readImage(r *Reader) (url Quoted, detail string) {
	if r.peek() != '{' { // as in LangChain's older examples
		return r.imageURL(), ""
	}
	for name := range r.Members() {
		switch string(name) {
		case "url":
			url = r.imageURL()
		case "detail":
			detail = r.detail()
		default:
			r.unknown("url", "detail")
		}
	}
	r.require(url != nil, "url")
	return url, detail
}

// readToolCall reads a call in an assistant's message.
func readToolCall(r *Reader) (c toolCall) {
	for name := range r.Members() {
		switch string(name) {
		case "id":
			c.id = r.callID()
		case "type":
			readFunctionType(r)
		case "function":
			c.name, c.arguments = readCalledFunction(r)
		case "index": // left over from the deltas of a stream
			r.ignore()
		default:
			r.unknown("id", "type", "function")
		}
	}
	r.require(len(c.id) > 0, "id")
	r.require(c.name != nil, "function")
	return c
}

func readCalledFunction(r *Reader) (function, arguments Quoted) {
	for name := range r.Members() {
		switch string(name) {
		case "name":
			function = r.toolName()
		case "arguments":
			arguments = r.Text()
		case "parsed_arguments": // OpenAI's libraries add it
			r.ignore()
		default:
			r.unknown("name", "arguments")
		}
	}
	r.require(function != nil, "name")
	return function, arguments
}
