package openai

import (
	"cmp"
	"math"

	"github.com/tapseal/tapseal/core/wire"
)

// This file reads the many ways in which clients say how much a model should reason. They all become one effort, which
// is what every engine takes.

// reasoning is what a request has said on that.
type reasoning struct {
	effort   string // one that it has named
	budgeted string // the one that is nearest to its budget of tokens
	switched string // "medium" if it has turned reasoning on, and "none" if off
}

// reasoningEffort returns the prompt's effort, or "" for the model's default.
func (s *reasoning) reasoningEffort() string {
	if s.switched == "none" {
		return "none"
	}
	return cmp.Or(s.effort, s.budgeted, s.switched)
}

func (s *reasoning) think(r *Reader, on bool) {
	r.uses(wire.ReasoningEffort)
	if !on {
		s.switched = "none"
	}
	s.switched = cmp.Or(s.switched, "medium")
}

func (r *Reader) effort() string {
	r.uses(wire.ReasoningEffort)
	if effort := r.OneOf("none", "minimal", "low", "medium", "high", "xhigh", "max"); effort != "max" {
		return effort
	}
	r.changes.add("lowered=effort")
	return "xhigh"
}

// The whole reasoning is always sent, whatever summary is asked for. How much of its earlier reasoning the model reads
// is up to its chat template.
var reasoningFields = fields{
	known:   []string{"effort", "type", "enabled", "budget_tokens", "max_tokens"},
	ignored: []string{"summary", "generate_summary", "display", "context"},
	limits: map[string]limit{
		"mode":    {`"standard"`, "Use effort"},
		"exclude": {`false`, "A client gets all of an answer, so drop the reasoning yourself"},
	},
}

// readReasoning reads the object that OpenAI and OpenRouter call reasoning, and Anthropic and DeepSeek thinking.
func readReasoning(r *Reader, p *promptBuilder) {
	for name := range r.Members() {
		switch string(name) {
		case "effort":
			p.effort = r.effort()
		case "type":
			p.think(r, r.OneOf("enabled", "adaptive", "disabled") != "disabled")
		case "enabled":
			p.think(r, r.bool())
		case "budget_tokens", "max_tokens":
			budget := r.Int(0, math.MaxInt32)
			p.think(r, budget > 0)
			if budget > 0 {
				r.changes.add("unenforced=thinking_budget")
			}
			switch {
			case budget < 4096:
				p.budgeted = "low"
			case budget < 16384:
				p.budgeted = "medium"
			default:
				p.budgeted = "high"
			}
		default:
			r.other(&reasoningFields)
		}
	}
}
