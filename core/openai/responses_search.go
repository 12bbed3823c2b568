package openai

import "slices"

// This file lets a client of the Responses API search for tools itself. Codex then sends only its usual tools, and names
// the rest in the prompt. The model calls the search as a function, and each tool that the client returns joins the request's.

// searchName is both the type of that tool, and the name under which the model gets it.
const searchName = "tool_search"

var (
	searchFields       = fields{known: []string{"description", "parameters"}, ignored: []string{"type", "execution"}}
	searchCallFields   = searchItemFields("arguments")
	searchOutputFields = searchItemFields("tools")
)

func searchItemFields(member string) *fields {
	f := itemFields("call_id", member)
	f.limits = map[string]limit{"execution": {`"client"`, "A link has no hosted tools, so leave out the item"}}
	return f
}

func readSearchTool(r *Reader) definition {
	d := definition{name: Quoted(searchName), search: true}
	for name := range r.Members() {
		switch string(name) {
		case "description":
			d.description = r.Text()
		case "parameters":
			d.schema = r.schema()
		default:
			r.other(&searchFields)
		}
	}
	return d
}

func readSearchCall(r *Reader) message {
	c := toolCall{name: Quoted(searchName)}
	for name := range r.Members() {
		switch string(name) {
		case "call_id":
			c.id = r.callID()
		case "arguments":
			c.arguments = appendEscaped(nil, r.schema())
		default:
			r.other(searchCallFields)
		}
	}
	r.require(len(c.id) > 0, "call_id")
	return message{role: "assistant", calls: []toolCall{c}}
}

// readSearchOutput keeps the tools that a search has found, and returns a result that names them.
func (q *Request) readSearchOutput(r *Reader) message {
	m := message{role: "tool", text: Quoted("No tool was found.")}
	for name := range r.Members() {
		switch string(name) {
		case "call_id":
			m.callID = r.callID()
		case "tools":
			found := q.readToolSet(r)
			for _, d := range found.tools {
				m.parts = append(m.parts, availableTool(d.name))
			}
			q.found.add(r, found)
		default:
			r.other(searchOutputFields)
		}
	}
	r.require(len(m.callID) > 0, "call_id")
	return m
}

// availableTool returns what the model reads in place of a reference to a tool.
func availableTool(name Quoted) part {
	return part{text: slices.Concat(Quoted("You can now call the tool "), name, Quoted("."))}
}

// foundTools are those of all a request's searches. The first of each name counts.
type foundTools struct {
	toolSet
	names map[string]bool
}

func (f *foundTools) add(r *Reader, more toolSet) {
	if f.names == nil {
		f.names, f.aliases = map[string]bool{}, map[string]Alias{}
	}
	for _, d := range more.tools {
		name := string(r.Unescape(d.name))
		if f.names[name] {
			continue
		}
		f.names[name] = true
		f.addTool(r, d)
		if alias, ok := more.aliases[name]; ok {
			f.aliases[name] = alias
		}
	}
}

// addFound gives the model the tools that searches have found, after the request's own.
func (q *Request) addFound(r *Reader) {
	if len(q.found.tools) == 0 {
		return
	}
	var all foundTools
	all.add(r, toolSet{promptBuilder{tools: q.prompt.tools}, q.aliases})
	all.add(r, q.found.toolSet)
	q.prompt.tools, q.aliases = all.tools, all.aliases
}
