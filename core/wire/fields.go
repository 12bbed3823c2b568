package wire

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// This file lets the parties say what a tap does with a field of a request that its program does not know. Clients gain
// new fields within weeks, and each would otherwise need a new program in every sealed box.

// A FieldList names such fields, with spaces or commas between them. Each is written API.NAME, and in the list of those
// to refuse API.NAME=CODE. It is a string so that a [Policy] stays a plain value.
type FieldList string

// entries returns the list in order, without repeats.
func (l FieldList) entries() []string {
	return slices.Compact(slices.Sorted(strings.FieldsSeq(strings.ReplaceAll(string(l), ",", " "))))
}

// FieldRules are the two lists of a policy.
type FieldRules struct {
	Drop   FieldList `toml:"drop,omitempty"`
	Refuse FieldList `toml:"refuse,omitempty"`
}

// Sorted returns the same rules in the form that decoding gives.
func (f FieldRules) Sorted() FieldRules {
	return FieldRules{FieldList(strings.Join(f.Drop.entries(), " ")), FieldList(strings.Join(f.Refuse.entries(), " "))}
}

// For returns what becomes of an API's fields, by their names: the code of an error, or "" if the field is dropped.
func (f FieldRules) For(api string) map[string]string {
	codes := map[string]string{}
	for _, entry := range append(f.Drop.entries(), f.Refuse.entries()...) {
		if rest, ok := strings.CutPrefix(entry, api+"."); ok {
			name, code, _ := strings.Cut(rest, "=")
			codes[name] = code
		}
	}
	return codes
}

// maxFieldRules is the most entries in both lists together.
const maxFieldRules = 256

var fieldEntry = regexp.MustCompile(`^((?:chat|responses|messages|completions|embeddings|rerank)\.[\w-]{1,100})(=\w{1,100})?$`)

func (f FieldRules) check() error {
	named, dropped := map[string]bool{}, f.Drop.entries()
	for i, entry := range slices.Concat(dropped, f.Refuse.entries()) {
		parts, refused := fieldEntry.FindStringSubmatch(entry), i >= len(dropped)
		switch {
		case i == maxFieldRules:
			return fmt.Errorf("policy.fields may name at most %d fields", maxFieldRules)
		case parts == nil || (parts[2] != "") != refused:
			return fmt.Errorf("policy.fields has %q: write API.NAME under drop, and API.NAME=CODE under refuse, "+
				"where API is chat, responses, messages, completions, embeddings or rerank", entry)
		case named[parts[1]]:
			return fmt.Errorf("policy.fields names %s twice", parts[1])
		}
		named[parts[1]] = true
	}
	return nil
}

// fieldKey begins the optional key that stands for an entry of either list. Its value is 1.
const fieldKey = "field."

// addKeys adds such a key for each entry.
func (f FieldRules) addKeys(keys map[string]*int64) {
	for _, entry := range append(f.Drop.entries(), f.Refuse.entries()...) {
		keys[fieldKey+entry] = new(int64(1))
	}
}

// readKey adds the entry that an optional key stands for, and reports whether it does stand for one.
func (f *FieldRules) readKey(key string) bool {
	entry, ok := strings.CutPrefix(key, fieldKey)
	if !ok || !fieldEntry.MatchString(entry) {
		return false
	}
	list := &f.Drop
	if strings.Contains(entry, "=") {
		list = &f.Refuse
	}
	*list = FieldList(strings.TrimPrefix(string(*list)+" "+entry, " "))
	return true
}
