package accord

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
)

// SharedTerms are what several sites' terms have in common, as a file to edit. They say what every site should have,
// and not what to change, so a site that has them already needs no amendment. That is what lets a change be resumed.
//
// Policy is a map in the file, since it has only some of the keys.
type SharedTerms[Policy any] struct {
	// Governs names the models that every site had. One that Models then lacks is withdrawn.
	Governs []string     `toml:"governs_models"`
	Policy  Policy       `toml:"policy"`
	Models  []wire.Model `toml:"model"`
}

// ShareTerms returns the policy's keys and the models that are the same in all the terms.
func ShareTerms(all []*wire.Terms) (s SharedTerms[map[string]any], _ error) {
	for i, t := range all {
		var policy map[string]any
		text, err := toml.Marshal(t.Policy)
		if err := errors.Join(err, toml.Unmarshal(text, &policy)); err != nil {
			return s, err
		}
		if i == 0 {
			s.Policy, s.Models = policy, slices.Clone(t.Models)
		}
		keepCommon(s.Policy, policy)
		s.Models = slices.DeleteFunc(s.Models, func(m wire.Model) bool {
			return !slices.EqualFunc(Named(all[0].Models, m.Name), Named(t.Models, m.Name),
				func(x, y wire.Model) bool { return x.Digest() == y.Digest() })
		})
	}
	s.Governs = namesOf(s.Models)
	return s, nil
}

func namesOf(models []wire.Model) []string {
	names := []string{}
	for _, m := range models {
		if !slices.Contains(names, m.Name) {
			names = append(names, m.Name)
		}
	}
	return names
}

// keepCommon deletes from a TOML table whatever differs in another. Neither may have an array.
func keepCommon(table, other map[string]any) {
	maps.DeleteFunc(table, func(key string, value any) bool {
		inner, isTable := value.(map[string]any)
		if !isTable {
			return value != other[key]
		}
		otherInner, _ := other[key].(map[string]any)
		keepCommon(inner, otherInner)
		return len(inner) == 0
	})
}

// LoadSharedTerms reads a file of [SharedTerms]. It reports false for any other file.
func LoadSharedTerms(path string) (s SharedTerms[map[string]any], ok bool) {
	err := config.Read(path, &s)
	return s, err == nil
}

// ApplySharedTerms returns one site's terms, with what a file of [SharedTerms] says in place of their own.
func ApplySharedTerms(path string, t wire.Terms) (wire.Terms, error) {
	if own, err := LoadTerms(path); err == nil && own.Name != "" {
		return t, fmt.Errorf(`%s has one site's terms: run "tapseal accord terms" with the roster's folder`, path)
	}
	s := SharedTerms[wire.Policy]{Policy: t.Policy}
	if err := config.Read(path, &s); err != nil {
		return t, err
	}
	names := namesOf(s.Models)
	t.Policy, t.Models = s.Policy, slices.DeleteFunc(slices.Clone(t.Models), func(m wire.Model) bool {
		return slices.Contains(s.Governs, m.Name) && !slices.Contains(names, m.Name)
	})
	for _, name := range names {
		t.Models = WithModel(t.Models, Named(s.Models, name)...)
	}
	return t, nil
}
