package accord

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/tapseal/tapseal/audit"
)

// Changes lists the differences between two sets of terms, for a person who is about to sign an
// amendment. As in a diff, each line starts with "-" for something that is removed, or "+" for
// something that is added.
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

// clauses renders terms as one line for each value. Each line names the node or model that it belongs
// to, so that it makes sense by itself.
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
