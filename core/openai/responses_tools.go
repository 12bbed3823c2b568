package openai

import (
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/tapseal/tapseal/core/link"
)

// This file turns the tools of a Responses request into plain functions, which are all that engines know.
//
//   - A function in a namespace gets the name NAMESPACE__NAME.
//   - A custom tool, which takes free text, becomes a function of one string.
//   - A search for tools that the client runs becomes the function tool_search: see responses_search.go.
//   - A hosted tool that agents offer by default is dropped: see offered.go.

// An Alias is what the client knows a function as, if that is not a plain function of the same name.
type Alias struct {
	Namespace, Name string
	Custom          bool
	Search          bool // it is the client's search for tools
}

var (
	functionFields = fields{
		ignored: []string{"type", "defer_loading", "output_schema", "eager_input_streaming"},
		limits: map[string]limit{
			"function":        {"", "In this API, a function's name and parameters go beside its type"},
			"allowed_callers": {`["direct"]`, "A link runs no code, so leave it out"},
			"async":           {`false`, "Send each result with the next request"},
			"input_examples":  {`[]`, "Put them in the description"},
		},
	}
	customFields = fields{
		known: []string{"name", "description", "format"}, ignored: functionFields.ignored, limits: functionFields.limits,
	}
)

// A toolSet is a list of tools as the model gets them, with their aliases.
type toolSet struct {
	promptBuilder                  // only for its tools
	aliases       map[string]Alias // by the name that the model calls
}

func (q *Request) readResponsesTools(r *Reader) {
	set := q.readToolSet(r)
	q.prompt.tools, q.aliases = set.tools, set.aliases
}

func (q *Request) readToolSet(r *Reader) toolSet {
	set := toolSet{aliases: map[string]Alias{}}
	var plain []Quoted
	for range r.Elements() {
		first, namespace := len(set.tools), Quoted(nil)
		switch kind := r.typeAhead(""); {
		case kind == searchName && r.memberAhead("execution", "server") == "client":
			set.addTool(r, readSearchTool(r))
		case q.dropOffered(r, kind):
		case kind == "namespace":
			namespace = readNamespace(r, &set.promptBuilder)
		default:
			readFunctionOrCustom(r, &set.promptBuilder, kind)
		}
		for i := first; i < len(set.tools) && r.err == nil; i++ {
			d := &set.tools[i]
			if namespace == nil && !d.custom && !d.search {
				plain = append(plain, d.name)
				continue
			}
			known := Alias{string(r.Unescape(namespace)), string(r.Unescape(d.name)), d.custom, d.search}
			d.name = r.qualified(namespace, d.name)
			set.forbidAlias(r, d.name)
			set.aliases[string(r.Unescape(d.name))] = known
		}
	}
	for _, name := range plain {
		set.forbidAlias(r, name)
	}
	return set
}

// forbidAlias rejects a second tool with an alias's name, whose calls would go to the wrong one.
func (s *toolSet) forbidAlias(r *Reader, name Quoted) {
	if _, taken := s.aliases[string(r.Unescape(name))]; taken {
		r.Invalid("gives two tools one name, since a model sees NAMESPACE__NAME. Rename one")
	}
}

// qualifyChoice lets tool_choice name a function without its namespace, unless the model knows another by that name.
func (q *Request) qualifyChoice(r *Reader) {
	p := &q.prompt
	if p.forcedTool == nil || slices.ContainsFunc(p.tools, p.isForced) {
		return
	}
	own, found := string(r.Unescape(p.forcedTool)), 0
	for _, d := range p.tools {
		if q.aliases[string(r.Unescape(d.name))].Name == own {
			p.forcedTool, found = d.name, found+1
		}
	}
	r.forbid(found > 1, "tool_choice", "names a function that several namespaces have. Write NAMESPACE__NAME")
}

// qualified returns the name by which the model knows a function, whose namespace may be empty.
func (r *Reader) qualified(namespace, name Quoted) Quoted {
	if len(namespace) == 0 {
		return name
	}
	name = slices.Concat(namespace, Quoted("__"), name)
	r.forbid(len(r.Unescape(name)) > link.MaxToolName, "name", "is too long: NAMESPACE__NAME may have 128 bytes")
	return name
}

// readNamespace adds a namespace's tools, and returns its name. Its description goes before that of its first tool.
func readNamespace(r *Reader, p *promptBuilder) (namespace Quoted) {
	first, description := len(p.tools), Quoted(nil)
	for name := range r.Members() {
		switch string(name) {
		case "name":
			namespace = r.toolName()
		case "description":
			description = r.Text()
		case "tools":
			for range r.Elements() {
				readFunctionOrCustom(r, p, r.typeAhead(""))
			}
		default:
			r.other(&onlyType)
		}
	}
	r.require(namespace != nil, "name")
	if len(p.tools) > first && len(description) > 0 {
		p.tools[first].description = slices.Concat(description, Quoted(`\n\n`), p.tools[first].description)
	}
	return namespace
}

const customSchema = `{"type":"object","properties":{"input":{"type":"string"}},"required":["input"]}`

// readFunctionOrCustom adds a tool of the given type. The model is told a custom tool's grammar, but not held to it.
func readFunctionOrCustom(r *Reader, p *promptBuilder, kind string) {
	if r.checkType(kind, noHostedTools, "function", "custom") != "custom" {
		p.addTool(r, readDefinition(r, "parameters", functionFields))
		return
	}
	d, grammar := definition{custom: true, schema: []byte(customSchema)}, Quoted(nil)
	for name := range r.Members() {
		switch string(name) {
		case "name":
			d.name = r.toolName()
		case "description":
			d.description = r.Text()
		case "format":
			for name := range r.Members() {
				if string(name) == "definition" {
					r.changes.add("unenforced=grammar")
					grammar = append(Quoted(`\n\nThe input must follow this grammar:\n`), r.Text()...)
				} else {
					r.other(&fields{ignored: []string{"type", "syntax"}})
				}
			}
		default:
			r.other(&customFields)
		}
	}
	r.require(d.name != nil, "name")
	d.description, d.hasGrammar = slices.Concat(d.description, grammar), grammar != nil
	p.addTool(r, d)
}

// customArguments returns the arguments of the call that gives a custom tool its input.
func customArguments(input Quoted) Quoted {
	return append(appendEscaped([]byte(`{\"input\":\"`), []byte(input)), `\"}`...)
}

// customInput is the reverse, for plain text. Arguments of any other form reach the tool as they are, and it can
// then tell the model what is wrong with them.
func customInput(arguments []byte) []byte {
	var call struct {
		Input *string `json:"input"`
	}
	if json.Unmarshal(arguments, &call, json.RejectUnknownMembers(true)) != nil || call.Input == nil {
		return arguments
	}
	return []byte(*call.Input)
}
