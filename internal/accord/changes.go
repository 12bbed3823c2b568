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
// to, so that it makes sense by itself. A known answer is abridged to one line, but any change to it
// also shows in the digest of its profile.
func clauses(t audit.Terms) []string {
	var lines []string
	add := func(about string, v any) {
		text, _ := toml.Marshal(v) // cannot fail on these types
		for line := range strings.Lines(string(text)) {
			lines = append(lines, about+strings.TrimSpace(line))
		}
	}
	for _, m := range t.Models {
		about := fmt.Sprintf("model %s: ", m.Name)
		lines = append(lines, about+"profile = "+m.Digest().String())
		for i, k := range m.KnownAnswers {
			lines = append(lines, fmt.Sprintf("%sknown answer %d = %d tokens at temperature %v with seed %d and %d bytes of metadata, for %.80q, hashing to %s",
				about, i+1, k.MaxTokens, k.Temperature, k.Seed, len(k.Metadata), k.Prompt, k.Answer))
		}
		m.KnownAnswers = nil
		add(about, m)
	}
	for _, n := range t.Nodes {
		add(n.Name+": ", n)
	}
	if c := t.Policy.Compute; c.Declared() {
		add("compute: ", c)
	}
	if s := t.Policy.Schedule; s.On() {
		add("schedule: ", s)
	}
	t.Models, t.Nodes, t.Policy.Compute, t.Policy.Schedule = nil, nil, audit.Compute{}, audit.Schedule{}
	add("", t)
	return lines
}
