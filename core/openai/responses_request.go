package openai

import "github.com/tapseal/tapseal/core/wire"

// This file reads a request of the Responses API, apart from its input (responses_input.go).

// NoState says why a link refuses whatever would have to be kept between requests.
const NoState = "A link stores nothing, because a checker must replay each answer from its request alone"

const noState = NoState + ". Send the whole conversation in input"

// responsesFields describes the top level of a request.
var responsesFields = fields{
	known: []string{
		"model", "input", "instructions", "max_output_tokens", "temperature", "top_p", "frequency_penalty", "presence_penalty", "seed",
		"stream", "stream_options", "ignore_eos", "tools", "tool_choice", "parallel_tool_calls", "text", "reasoning", "store", "include",
		"top_k", "min_p", "repetition_penalty", "chat_template_kwargs",
	},
	ignored: hints,
	limits: withSamplingLimits(map[string]limit{
		"previous_response_id":  {"", noState + ", with the output items of the earlier responses"},
		"conversation":          {"", noState},
		"prompt":                {"", "A link stores no prompts, so send the text in instructions"},
		"background":            {`false`, NoState + ". For a long answer, use stream"},
		"truncation":            {`"disabled"`, "Shorten the input yourself"},
		"context_management":    {`[]`, "Shorten the input yourself"},
		"max_tool_calls":        {"", "It limits hosted tools, and a link has none, so leave it out"},
		"logit_bias":            {`{}`, "To constrain the answer, use text.format"},
		"messages":              {"", "Use input, or send the request to " + CompletionsPath},
		"stop":                  {`[]`, "Send the request to " + CompletionsPath},
		"max_tokens":            {"", "Use max_output_tokens"},
		"max_completion_tokens": {"", "Use max_output_tokens"},
		"response_format":       {"", "Use text.format"},
		"reasoning_effort":      {"", "Use reasoning.effort"},
	}),
}

func (d Responses) readRequest(r *Reader, q *Request) {
	p := &q.prompt
	q.fromCodex = d.Codex
	for name := range r.Members() {
		switch string(name) {
		case "input":
			q.readInput(r)
		case "instructions":
			q.instructions = r.Text()
		case "metadata":
			q.metadata = r.metadata()
		case "client_metadata":
			q.readClientMetadata(r)
		case "max_output_tokens":
			q.MaxTokens = r.tokenLimit()
		case "stream_options":
			readStreamOptions(r) // a stream of this API always ends with the token counts
		case "tools":
			q.readResponsesTools(r)
		case "tool_choice":
			if r.peek() != '{' {
				p.toolChoice = r.OneOf(toolChoices...)
				continue
			}
			r.objectType("", "A link has no hosted tools. To narrow the choice, list only the allowed functions in tools", "function", "custom")
			p.forcedTool = readDefinition(r, "parameters", functionFields).name
		case "text":
			readTextOptions(r, p)
			r.uses(wire.ResponseFormat)
		case "store":
			q.noStore = !r.bool()
		case "include":
			for range r.Elements() {
				// The others ask for more of what no answer here has, such as encrypted reasoning.
				if string(r.Text()) == "message.output_text.logprobs" {
					r.unsupportedValue("is not supported. For log-probabilities, use " + CompletionsPath)
				}
			}
		default:
			q.readSetting(r, name, &responsesFields)
		}
	}
	r.require(p.hasMessages(), "input")
	q.addFound(r)
	q.qualifyChoice(r)
	if q.compacts {
		p.toolChoice, p.forcedTool = "none", nil
	}
	if len(q.instructions) > 0 {
		p.addFirst(&message{role: "system", text: q.instructions})
	}
}

var (
	onlyType = fields{ignored: []string{"type"}}

	textFields = fields{known: []string{"format"}, ignored: []string{"verbosity"}}
)

func readTextOptions(r *Reader, p *promptBuilder) {
	for name := range r.Members() {
		if string(name) != "format" {
			r.other(&textFields)
			continue
		}
		kind := r.objectType("", "", "text", "json_object", "json_schema")
		if kind == "json_schema" {
			p.jsonSchema = new(readDefinition(r, "schema", onlyType))
			continue
		}
		p.jsonObject = kind == "json_object"
		for range r.Members() {
			r.other(&onlyType)
		}
	}
}
