package accord

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/tapseal/tapseal/audit"
)

// Changes lists how two sets of terms differ, for a person about to sign:
// a line with "-" for each thing that goes, and one with "+" for each that comes.
func Changes(before, after audit.Terms) []string {
	var changes []string
	only := func(sign string, these, notThose []string) {
		for _, line := range these {
			if !slices.Contains(notThose, line) {
				changes = append(changes, sign+" "+line)
			}
		}
	}
	was, is := clauses(before), clauses(after)
	only("-", was, is)
	only("+", is, was)
	return changes
}

// clauses writes out everything that terms say, in lines that each make sense alone.
func clauses(t audit.Terms) []string {
	var lines []string
	add := func(about string, v any) {
		text, _ := toml.Marshal(v) // cannot fail on these types
		for line := range strings.Lines(string(text)) {
			lines = append(lines, about+strings.TrimSpace(line))
		}
	}
	for _, m := range t.Models {
		add(fmt.Sprintf("model %s: ", m.Name), m)
	}
	for _, n := range t.Nodes {
		add(n.Name+": ", n)
	}
	t.Models, t.Nodes = nil, nil
	add("", t)
	return lines
}
