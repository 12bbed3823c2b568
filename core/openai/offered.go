package openai

import (
	"bytes"
	"slices"
	"strings"
)

// This file tells a tool that a request only offers from one that it depends on.
//
// Agents offer some tools by default that no link can provide: those that a provider hosts, and free text that is held to
// a grammar. No model has to use what it is only offered, so a hosted tool is dropped, and a grammar is only described.
// But a request depends on a tool if it has no other, or if its tool_choice demands it. Its client would take the model's
// own text for the results of a search, or for text that fits the grammar. So such a request is refused.
//
// Whoever has added a search of the web to a request depends on it too, whatever other tools there are. Only Codex offers
// that unasked, and says who it is.

// offeredTools has the starts of the types of the hosted tools that may be offered. A hosted search for tools is needless,
// since the model gets every function at once.
var offeredTools = []string{"web_search", "tool_search", "image_generation"}

const noHostedTools = "A link has no hosted tools. Describe the tool as a function, and run it yourself"

// A droppedTool is the first of offeredTools in a request. Any other comes before a search for tools.
type droppedTool struct{ kind, path string }

// dropOffered reads a tool of the given type if that is one of offeredTools, and reports whether it was.
func (q *Request) dropOffered(r *Reader, kind string) bool {
	i := slices.IndexFunc(offeredTools, func(start string) bool { return strings.HasPrefix(kind, start) })
	if i < 0 {
		return false
	}
	r.ignore()
	if offeredTools[i] != searchName {
		r.changes.add("dropped=" + offeredTools[i])
	}
	if q.dropped.kind == "" || q.dropped.kind == searchName {
		q.dropped.kind = offeredTools[i]
		q.dropped.path, _ = r.path()
	}
	return true
}

// readClientMetadata notes whether the request is Codex's, which a proxy on the way may have hidden from the User-Agent.
func (q *Request) readClientMetadata(r *Reader) {
	if r.peek() != '{' {
		r.ignore()
		return
	}
	for name := range r.Members() {
		q.fromCodex = q.fromCodex || bytes.HasPrefix(name, []byte("x-codex-"))
		if string(name) == "x-codex-turn-metadata" && r.peek() == '"' {
			q.asksForSummary = bytes.Contains(r.Text(), []byte(`\"request_kind\":\"compaction\"`))
		} else {
			r.ignore()
		}
	}
}

// FromCodex reports whether the client says that it is Codex.
func (q *Request) FromCodex() bool { return q.fromCodex }

// checkOffered returns an error if the request depends on a tool that it may only offer.
func (q *Request) checkOffered() error {
	p := &q.prompt
	if p.toolChoice == "none" {
		return nil
	}
	if kind := q.dropped.kind; kind != "" {
		asked := kind != searchName && !q.fromCodex && p.forcedTool == nil
		if asked || len(p.tools) == 0 || bytes.HasPrefix(p.forcedTool, []byte(kind)) && !slices.ContainsFunc(p.tools, p.isForced) {
			// An agent passes these words to its model, as the result of its own tool for searching.
			return &Error{Status: 400, Code: "unsupported_value", Param: q.dropped.path, Message: "The request depends on the tool " +
				kind + ", which this server cannot run: a link has no hosted tools, and no way out to the web. Nothing was searched or " +
				"made, and trying again will not help. Go on without that tool, or describe it as a function and run it yourself."}
		}
	}
	for _, d := range p.tools {
		if d.hasGrammar && (len(p.tools) == 1 && q.dropped.kind == "" || p.isForced(d)) {
			return errGrammar
		}
	}
	return nil
}

var errGrammar = &Error{Status: 400, Code: "unsupported_value", Param: "tools", Message: "The request depends on a custom tool's grammar, " +
	"but a link cannot hold a model to one. Leave out the tool's format, describe the grammar instead, and check the input yourself. " +
	"Or use a function with a strict schema."}
