package wire

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
)

// This file finds an accord's models and profiles. All the versions of an accord share one copy of each model.

// A declared model has the digest of its profile beside it.
type declared struct {
	Model
	digest Hash
}

// A catalogue is the models of one set of terms. It is immutable.
type catalogue struct {
	list   []*declared // in the order of the terms
	byName []uint32    // the indexes of list, in the order of the models' names
}

func newCatalogue(list []*declared) catalogue {
	c := catalogue{list, make([]uint32, len(list))}
	for i := range list {
		c.byName[i] = uint32(i)
	}
	slices.SortStableFunc(c.byName, func(i, j uint32) int { return strings.Compare(list[i].Name, list[j].Name) })
	return c
}

// checkModels validates the list of models, and each model that the terms before did not have.
func (a *Accord) checkModels() error {
	var errs []error
	var added []Model
	for _, m := range a.added {
		errs, added = append(errs, m.Check()), append(added, m.Model)
	}
	errs = append(errs, a.terms.Policy.Schedule.check(added))
	c := &a.models
	if len(c.list) == 0 {
		errs = append(errs, errors.New("the accord declares no model"))
	}
	for _, m := range c.list {
		if first, _ := a.Model(m.Name); first == &m.Model {
			errs = append(errs, a.checkProfilesOf(first))
		}
	}
	return errors.Join(errs...)
}

// MaxProfiles is the most profiles that one name may have at a time.
const MaxProfiles = 8

// checkProfilesOf makes sure that the operator's choice among a name's profiles changes nothing that a tap enforces or
// counts. Taps go by the first.
func (a *Accord) checkProfilesOf(first *Model) error {
	terms := func(m *Model) [7]any {
		return [...]any{m.Context, m.MetadataPerToken, m.SteeringBits, m.TokenWork, m.PromptWork,
			m.PromptCredit(), m.NumberFormat()}
	}
	var seen []Hash
	for digest, m := range a.ProfilesOf(first.Name) {
		lacked := slices.IndexFunc(first.Accepts, func(f Feature) bool {
			onlyForItsEngine := strings.HasPrefix(string(f), string(Vocabulary)) || f == "hidden_bits"
			return !onlyForItsEngine && !slices.Contains(m.Accepts, f)
		})
		switch {
		case slices.Contains(seen, digest):
			return fmt.Errorf("model %s is declared twice with one profile", m.Name)
		case len(seen) == MaxProfiles:
			return fmt.Errorf("model %s has more than %d profiles", m.Name, MaxProfiles)
		case terms(m) != terms(first) || slices.Contains(m.Accepts, NoChat) != slices.Contains(first.Accepts, NoChat):
			return fmt.Errorf("the profiles of %s must agree on context, metadata_per_token, steering_bits, "+
				"token_work, prompt_work, whether prompts earn, their number format and %s", m.Name, NoChat)
		case lacked >= 0:
			return fmt.Errorf("the first profile of %s accepts %s, so its others must too", m.Name, first.Accepts[lacked])
		}
		seen = append(seen, digest)
	}
	return nil
}

// ProfilesOf is like [Accord.Models], for one name.
func (a *Accord) ProfilesOf(name string) iter.Seq2[Hash, *Model] {
	return func(yield func(Hash, *Model) bool) {
		c := &a.models
		at, _ := slices.BinarySearchFunc(c.byName, name, func(i uint32, name string) int {
			return strings.Compare(c.list[i].Name, name)
		})
		for _, i := range c.byName[at:] {
			if m := c.list[i]; m.Name != name || !yield(m.digest, &m.Model) {
				return
			}
		}
	}
}

// Model returns the first model that a's latest terms declare under the given name, or nil, and the digest of its
// profile. The caller must not change the model.
func (a *Accord) Model(name string) (*Model, Hash) {
	for digest, m := range a.ProfilesOf(name) {
		return m, digest
	}
	return nil, Hash{}
}

// Declares reports whether a model's name stands for the profile with the given digest, in a's latest terms.
func (a *Accord) Declares(name string, profile Hash) bool {
	for digest := range a.ProfilesOf(name) {
		if digest == profile {
			return true
		}
	}
	return false
}

// Models returns the models of a's latest terms in order, each after the digest of its profile.
func (a *Accord) Models() iter.Seq2[Hash, *Model] { return each(a.models.list) }

// ModelChanges returns, for each name whose model an amendment after the first n replaces or withdraws, the earliest
// epoch from which one does.
func (a *Accord) ModelChanges(n uint64) map[string]uint64 {
	changes := map[string]uint64{}
	for ; a.AmendmentCount() > n; a = a.previous {
		for _, m := range a.dropped {
			changes[m.Name] = a.amendment.From
		}
	}
	return changes
}

func each(lists ...[]*declared) iter.Seq2[Hash, *Model] {
	return func(yield func(Hash, *Model) bool) {
		for _, list := range lists {
			for _, m := range list {
				if !yield(m.digest, &m.Model) {
					return
				}
			}
		}
	}
}

// ModelsSince is like [Accord.Models], for the terms of the given epoch and all later ones. The latest terms' models
// come first. A model may come more than once, but not once for each amendment that leaves it alone.
func (a *Accord) ModelsSince(epoch uint64) iter.Seq2[Hash, *Model] {
	lists, oldest := [][]*declared{a.models.list}, a.At(epoch)
	for a != oldest {
		a = a.previous
		if a == oldest {
			lists = append(lists, a.models.list)
		} else if len(a.added) > 0 {
			lists = append(lists, a.added)
		}
	}
	return each(lists...)
}

// Profile returns a model whose profile has the given digest, under these terms or any earlier ones. It
// returns nil if there has never been one.
func (a *Accord) Profile(digest Hash) *Model {
	for list := a.models.list; ; list = a.added {
		if i := slices.IndexFunc(list, func(m *declared) bool { return m.digest == digest }); i >= 0 {
			return &list[i].Model
		}
		a = a.previous
		if a == nil {
			return nil
		}
	}
}

// Profiles returns the digest of each profile that has ever been declared, once, with a model that had it.
func (a *Accord) Profiles() iter.Seq2[Hash, *Model] {
	return func(yield func(Hash, *Model) bool) {
		seen := map[Hash]bool{}
		for digest, m := range a.ModelsSince(0) {
			if !seen[digest] && !yield(digest, m) {
				return
			}
			seen[digest] = true
		}
	}
}
