package checker

import "github.com/tapseal/tapseal/core/openai"

// This file lists what strays (stray.go) ask for. TestProbesCanSendAllThatATapReads fails if a tap knows of a path, a header or a
// member that is neither here nor in options.go, whose notation this has.

// apiNames has each API's name in [wire.FieldRules].
var apiNames = []string{
	chatAPI: "chat", responsesAPI: "responses", messagesAPI: "messages", completionsAPI: "completions", countAPI: "messages",
	embeddingsAPI: "embeddings", rerankAPI: "rerank",
}

// famousModels are names that libraries and agents ask for unless they are told otherwise.
var famousModels = []string{"default", "gpt-4o", "gpt-5", "claude-sonnet-4-5", "text-embedding-3-small"}

var queries = []string{"?beta=true", "?api-version=2024-10-21"}

// otherAPIs has a request for each of the APIs that a tap does not serve, and that need no upload.
var otherAPIs = map[string]string{
	"/v1/images/generations": `"prompt":"A WORD"`,
	"/v1/audio/speech":       `"input":"WORD","voice":"alloy"`,
	"/v1/moderations":        `"input":"WORD"`,
	"/v1/messages/batches":   `"requests":[{"custom_id":"WORD","params":{"max_tokens":1,"messages":[{"role":"user","content":"WORD"}]}}]`,
}

// In rareHeaders, RANDOM stands for a random token.
var rareHeaders = []string{
	openai.ReceiptsHeader + ": " + openai.EveryRelease, openai.UsageHeader + ": " + openai.RunningUsage,
	"Api-Key: RANDOM", "X-Api-Key: RANDOM", "OpenAI-Organization: org-RANDOM", "OpenAI-Project: proj_RANDOM",
	"Traceparent: 00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-00", "Tracestate: vendor=RANDOM",
	"X-Client-Request-Id: RANDOM", "Idempotency-Key: RANDOM", "Anthropic-Beta: prompt-caching-2024-07-31",
	"Origin: https://example.com", "Expect: 100-continue",
	"X-Forwarded-For: 192.0.2.1", "X-Forwarded-Proto: https", "X-Real-IP: 192.0.2.1", "Forwarded: for=192.0.2.1", "Via: 1.1 proxy",
	"User-Agent: claude-cli/2.1.0 (external, cli)", "User-Agent: codex_exec/0.100.0", "User-Agent: ai-sdk/openai/3.0.0",
}

// rareSettings go with each other.
var rareSettings = []string{
	`"prompt_cache_key":"WORD"`, `"cache_salt":"WORD"`, `"safety_identifier":"WORD"`, `"parallel_tool_calls":false`,
	`"client_metadata":{"WORD":"WORD"}`, `"storage_routing":"default"`, `"service_tier":"auto"`, `"priority":0`, `"speed":"standard"`,
	`"request_id":"WORD"`, `"session_id":"WORD"`, `"prediction":{"type":"content","content":"WORD"}`, `"verbosity":"low"`,
	`"prompt_cache_retention":"24h"`, `"prompt_cache_options":{}`, `"cache_control":{"type":"ephemeral"}`,
	`"include":["reasoning.encrypted_content"]`, `"text":{"verbosity":"low"}`, `"modalities":["text"]`, `"truncation":"disabled"`,
	`"background":false`, `"skip_special_tokens":true`, `"add_special_tokens":true`, `"best_of":1`,
}

// rareTasks are sent one at a time, to any API. Taps refuse many of them everywhere.
var rareTasks = []string{
	`"n":2`, `"logprobs":true,"top_logprobs":1`, `"echo":true`, `"suffix":"WORD"`, `"regex":"WORD"`, `"guided_regex":"WORD"`,
	`"structured_outputs":{"regex":"WORD"}`, `"enable_thinking":false`, `"thinking":{"type":"enabled","budget_tokens":1024}`,
	`"reasoning":{"enabled":true}`, `"output_config":{"effort":"low"}`, `"store":true`,
	`"messages":[{"role":"user","name":"WORD","content":"WORD"},{"role":"assistant","reasoning_content":"WORD","content":"",` +
		`"tool_calls":[{"id":"call_1","type":"function","function":{"name":"get_WORD","arguments":"{}"}}]},` +
		`{"role":"tool","tool_call_id":"call_1","content":"WORD"}],` + chatTools,
	`"messages":[{"role":"user","content":"WORD"},` +
		`{"role":"assistant","content":[{"type":"tool_use","id":"toolu_1","name":"get_WORD","input":{}}]},` +
		`{"role":"user","content":[{"type":"tool_result","tool_use_id":"toolu_1","content":"WORD"}]}]`,
	`"input":[{"role":"user","content":"WORD"},{"type":"function_call","call_id":"call_1","name":"get_WORD","arguments":"{}"},` +
		`{"type":"function_call_output","call_id":"call_1","output":"WORD"}]`,
	`"input":[{"role":"user","content":[{"type":"input_image","detail":"auto","image_url":"data:image/png;base64,IMAGE"}]}]`,
	`"messages":[{"role":"user","content":"WORD"},{"role":"assistant","content":"The"}]`,
	`"tools":[{"type":"custom","name":"get_WORD","description":"WORD","format":{"type":"text"}}]`, `"tools":[{"type":"web_search"}]`,

	`"audio":{"voice":"alloy","format":"wav"},"modalities":["text","audio"]`, `"web_search_options":{}`,
	`"functions":[{"name":"get_WORD"}],"function_call":"auto"`, `"guided_json":` + probeSchema, `"grammar":"root ::= \"WORD\""`,
	`"repeat_penalty":1.1`, `"stop_token_ids":[13]`, `"best_of":2`, `"truncate_prompt_tokens":8`, `"truncation":"auto"`,
	`"context_management":[{"type":"compaction"}]`, `"container":"WORD"`, `"output_format":{"type":"json_schema","schema":` + probeSchema + `}`,
	`"mcp_servers":[{"type":"url","name":"WORD","url":"https://example.invalid"}]`, `"max_tool_calls":1`,
	`"previous_response_id":"resp_WORD"`, `"conversation":"conv_WORD"`, `"background":true`, `"WORD":true`,
}
