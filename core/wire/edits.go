package wire

import (
	"errors"
	"fmt"

	"github.com/tapseal/tapseal/core/canon"
)

// This file lets an amendment state only what it changes in the lists of models and nodes, so that its size does not
// depend on theirs. A profile is spelled out once in an accord's life, and is named by its digest from then on.

// edits turn the models and nodes of one version of an accord into those of the next.
type edits struct {
	base     Hash      // the version that they apply to, since they would mean something else in a rival
	profiles []Profile // those that no earlier terms had, in the order of their first use
	models   []run[modelRef]
	nodes    []run[Node]
}

// A modelRef is a model's name, and the digest of its profile.
type modelRef struct {
	name    string
	profile Hash
}

func (m *modelRef) code(c *canon.Coder) {
	c.Name(&m.name)
	m.profile.Code(c)
}

// A run is a stretch of a new list: count items of the old list from the index start, and then the added ones.
type run[T any] struct {
	start, count uint32
	added        []T
}

func (e *edits) code(c *canon.Coder) {
	e.base.Code(c)
	canon.List(c, &e.profiles, (*Profile).code)
	codeRuns(c, &e.models, (*modelRef).code)
	codeRuns(c, &e.nodes, (*Node).code)
}

func codeRuns[T any](c *canon.Coder, runs *[]run[T], item func(*T, *canon.Coder)) {
	canon.List(c, runs, func(r *run[T], c *canon.Coder) {
		c.U32(&r.start)
		c.U32(&r.count)
		canon.List(c, &r.added, item)
	})
}

// diff returns the fewest runs that turn one list into another, and add no item that the old list has.
func diff[T any](was, is []T, code func(*T, *canon.Coder)) (runs []run[T]) {
	encode := func(item *T) string { return string(canon.Encode(func(c *canon.Coder) { code(item, c) })) }
	index := make(map[string]uint32, len(was))
	for i := range was {
		index[encode(&was[i])] = uint32(i)
	}
	var last *run[T]
	for i := range is {
		at, kept := index[encode(&is[i])]
		if last == nil || kept && (len(last.added) > 0 || at != last.start+last.count) {
			runs = append(runs, run[T]{start: at})
			last = &runs[len(runs)-1]
		}
		if kept {
			last.count++
		} else {
			last.added = append(last.added, is[i])
		}
	}
	return runs
}

// keepsAll reports whether some runs leave a list of the given length as it is.
func keepsAll[T any](runs []run[T], length int) bool {
	return len(runs) == 1 && runs[0].start == 0 && int(runs[0].count) == length && len(runs[0].added) == 0
}

// patch reverses diff. It calls convert for each added item. If nothing changes, it returns the old list, and not a
// copy.
func patch[T, U any](was []U, runs []run[T], convert func(T) U) ([]U, error) {
	if keepsAll(runs, len(was)) {
		return was, nil
	}
	var kept, added uint64
	for _, r := range runs {
		kept, added = kept+uint64(r.count), added+uint64(len(r.added))
		if max(kept, uint64(r.start)+uint64(r.count)) > uint64(len(was)) {
			return nil, errors.New("the amendment keeps more models or nodes than there were")
		}
	}
	is := make([]U, 0, kept+added)
	for _, r := range runs {
		is = append(is, was[r.start:][:r.count]...)
		for _, item := range r.added {
			is = append(is, convert(item))
		}
	}
	return is, nil
}

// editsTo returns the edits that turn a's latest models and nodes into those of t.
func (a *Accord) editsTo(t *Terms) edits {
	e, known := edits{base: a.version, nodes: diff(a.terms.Nodes, t.Nodes, (*Node).code)}, map[Hash]bool{}
	for digest := range a.Profiles() {
		known[digest] = true
	}
	var was, is []modelRef
	for _, m := range a.models.list {
		was = append(was, modelRef{m.Name, m.digest})
	}
	for _, m := range t.Models {
		digest := m.Digest()
		if !known[digest] {
			e.profiles, known[digest] = append(e.profiles, m.Profile), true
		}
		is = append(is, modelRef{m.Name, digest})
	}
	e.models = diff(was, is, (*modelRef).code)
	return e
}

// edited returns the accord that has the terms t, with the models and nodes that e makes of a's. It shares with a
// whatever is unchanged. The result is valid by itself, and is not yet linked to a.
func (a *Accord) edited(t Terms, e *edits) (*Accord, error) {
	profiles := map[Hash]*Profile{}
	for i := range e.profiles {
		profiles[e.profiles[i].Digest()] = &e.profiles[i]
	}
	for _, r := range e.models {
		for _, m := range r.added {
			if profiles[m.profile] != nil {
				continue
			}
			old := a.Profile(m.profile)
			if old == nil {
				return nil, fmt.Errorf("the profile of the model %q has never been declared", m.name)
			}
			profiles[m.profile] = &old.Profile
		}
	}
	next := &Accord{Name: t.Name, models: a.models, memo: new(memo)}
	models, modelsErr := patch(a.models.list, e.models, func(m modelRef) *declared {
		next.added = append(next.added, &declared{Model{m.name, *profiles[m.profile]}, m.profile})
		return next.added[len(next.added)-1]
	})
	nodes, nodesErr := patch(a.terms.Nodes, e.nodes, func(n Node) Node { return n })
	if err := errors.Join(modelsErr, nodesErr); err != nil {
		return nil, err
	}
	t.Models, t.Nodes = nil, nodes
	next.terms = t.withLevels()
	if !keepsAll(e.models, len(a.models.list)) {
		next.models = newCatalogue(models)
		kept := make([]bool, len(a.models.list))
		for _, r := range e.models {
			for i := range r.count {
				kept[r.start+i] = true
			}
		}
		for i, m := range a.models.list {
			if !kept[i] && !next.Declares(m.Name, m.digest) {
				next.dropped = append(next.dropped, m)
			}
		}
	}
	next.indexNodes()
	return next, next.check(keepsAll(e.nodes, len(a.terms.Nodes)) && t.Operator == a.terms.Operator)
}
