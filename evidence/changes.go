package evidence

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// CheckAmendedInTime checks the amendments that s names, and that prev did not. Each must leave the notice that
// [EarliestEpoch] asks for. s must have been verified. prev is the seal before, or nil.
func CheckAmendedInTime(a *wire.Accord, prev, s *wire.Seal) error {
	before := a.ID()
	if prev != nil {
		before = prev.Version
	}
	for a.Version() != s.Version && a.Previous() != nil {
		a = a.Previous()
	}
	for ; a.Version() != before; a = a.Previous() {
		m := a.LastAmendment()
		if m == nil {
			return fmt.Errorf("epoch %d drops an amendment that the epoch before had", s.Epoch)
		}
		if m.From < EarliestEpoch(s.Epoch-1) {
			return fmt.Errorf("amendment %d came too late to apply from epoch %d", m.Number, m.From)
		}
	}
	return nil
}

// CheckProposal is like [CheckChange] for an amendment, whose signatures it ignores. It returns all the new terms.
func CheckProposal(a *wire.Accord, m *wire.Amendment) (*wire.Terms, error) {
	next, err := Proposed(a, m)
	if err != nil {
		return nil, err
	}
	return next.Latest(), checkNext(a, next)
}

// CheckChange returns an error if no amendment may replace a's terms with t. Both parties check this before they sign, and
// so does the ledger. It asks more than [wire.Accord.Amend], which checks only what the evidence rests on.
func CheckChange(a *wire.Accord, t wire.Terms) error {
	next, err := a.WithTerms(t)
	if err != nil {
		return err
	}
	return checkNext(a, next)
}

func checkNext(a, next *wire.Accord) error {
	t := *next.Latest()
	if t.Name != a.Name || t.Nonce != a.Latest().Nonce {
		return errors.New("an amendment may not change the accord's name or nonce: start from the file that \"tapseal accord terms\" writes")
	}
	if err := next.Own().CheckSpokenBy(build.This, wire.Replica); err != nil {
		return err
	}
	if err := checkOffices(a, next); err != nil {
		return err
	}
	if (t.OpeningKey == a.Latest().OpeningKey) != (t.CheckersDrawKey == a.Latest().CheckersDrawKey) {
		return errors.New("opening_key and checkers_draw_key come from one secret, so change both or neither: they are key and draw in opening.pub")
	}
	if vaults := a.Displaced(t, wire.Vault); len(vaults) > 1 {
		return fmt.Errorf("an amendment may retire, move or replace the key of only one vault, so that the others can reveal meanwhile: make one each for %s", ListNames(vaults))
	}
	if err := checkShortened(&a.Latest().Policy, &t.Policy); err != nil {
		return err
	}
	if err := checkSharedKeys(a, &t); err != nil {
		return err
	}
	for _, n := range t.Nodes {
		if err := checkHistory(a, n); err != nil {
			return err
		}
	}
	for _, old := range a.Own().Nodes {
		_, kept := next.Own().Node(old.Name)
		taken := func(n wire.Node) bool { return n.Addr == old.Addr || n.Public == old.Public }
		if !kept && old.Role == wire.Tap && slices.ContainsFunc(t.Nodes, taken) {
			return fmt.Errorf("%s must record until it is retired, so no other node may take its addresses yet: to change its box, keep its name and replace its key", old.Name)
		}
	}
	return nil
}

// checkOffices refuses a change after which no office might be able to sign, or one could not draw or listen.
func checkOffices(a, next *wire.Accord) error {
	staying, newDrawKey := 0, next.Own().DrawKey != a.Own().DrawKey
	for _, name := range a.Own().Names(wire.Office) {
		was, _ := a.Own().Node(name)
		taken := func(n wire.Node) bool { return n.Public != "" && n.Public == was.Public }
		switch is, stays := next.Own().Node(name); {
		case stays && newDrawKey && is.Key == was.Key && len(next.Own().Names(wire.Office)) > 1:
			return fmt.Errorf(`%s would lack the new draw_key: replace every office's key, with one "tapseal keys new"`, name)
		case stays:
			staying++
		case len(a.Own().Names(wire.Office)) > 1 && slices.ContainsFunc(next.Own().Nodes, taken):
			return fmt.Errorf("%s serves its console until it is retired, so no other node may take that address yet", name)
		}
	}
	if staying == 0 {
		return errors.New("an amendment must keep one office, and may replace its key or host, but not rename it: " +
			"add the new office first, and have that retire the old one")
	}
	return nil
}

// CheckTimes returns an error if a first accord has a time that no amendment could shorten one to.
func CheckTimes(p *wire.Policy) error {
	long := wire.Duration{Duration: time.Hour}
	return checkShortened(&wire.Policy{Epoch: long, Deadline: long, Overdue: long, Silence: long, Probe: long}, p)
}

// checkShortened refuses to shorten a time below what the nodes' own timers allow, as a slip of "ms" for "m" would. Healthy
// nodes would be reported as late, or would be too busy to take the amendment that mends it.
func checkShortened(was, is *wire.Policy) error {
	for _, d := range []struct {
		name    string
		was, is wire.Duration
		least   time.Duration
	}{
		{"epoch", was.Epoch, is.Epoch, 200 * time.Millisecond},
		{"deadline", was.Deadline, is.Deadline, wire.StandbyWithin},
		{"overdue", was.Overdue, is.Overdue, time.Second},
		{"silence", was.Silence, is.Silence, time.Second},
		{"probe", was.Probe, is.Probe, 100 * time.Millisecond},
	} {
		if d.is.Duration < min(d.was.Duration, d.least) {
			return fmt.Errorf("the terms may not shorten %s to less than %v, which even healthy nodes could not keep to: check the unit of %v", d.name, d.least, d.is.Duration)
		}
	}
	return nil
}

// checkSharedKeys is [checkHistory] for the keys that belong to no node. An old file of terms would bring them back.
func checkSharedKeys(a *wire.Accord, t *wire.Terms) error {
	keys := func(t *wire.Terms) []wire.Key {
		return []wire.Key{t.Operator, t.OpeningKey, t.DrawKey, t.CheckersDrawKey}
	}
	for i, name := range []string{"operator", "opening_key", "draw_key", "checkers_draw_key"} {
		key := keys(t)[i]
		if key != keys(a.Latest())[i] && (slices.Contains(slices.Delete(keys(t), i, i+1), key) || slices.ContainsFunc(t.Nodes, func(n wire.Node) bool { return n.Key == key })) {
			return fmt.Errorf("the key given for %s is also given for something else: a draw key is the line \"draw\" of its .pub file, and any other the line \"key\"", name)
		}
		for terms := a; terms != nil && key != keys(a.Latest())[i]; terms = terms.Previous() {
			if _, used := terms.NodeWithKey(key); used || slices.Contains(keys(terms.Latest()), key) {
				return fmt.Errorf("the key given for %s has been used before: start from a fresh file of \"tapseal accord terms\", or make a new key", name)
			}
		}
	}
	return nil
}

// checkHistory refuses an entry that would give a name another role, or put a key back in use. Statements are verified by
// their signer's name, and a key may have been replaced because it was stolen.
func checkHistory(a *wire.Accord, n wire.Node) error {
	last, known := a.Directory().Node(n.Name)
	if known && last.Role != n.Role {
		return fmt.Errorf("%s has been a %s, and cannot become a %s: give the new node a new name", n.Name, last.Role, n.Role)
	}
	for terms := a; terms != nil && n.Key != last.Key; terms = terms.Previous() {
		if n.Key == terms.Own().Operator {
			return fmt.Errorf("the key given for %s has been used before, by the operator: make a new one with \"tapseal keys new\"", n.Name)
		}
		if holder, used := terms.NodeWithKey(n.Key); used {
			return fmt.Errorf("the key given for %s has been used before, by %s: make a new one with \"tapseal keys new\"", n.Name, holder.Name)
		}
	}
	return nil
}

// EarliestEpoch returns the first epoch from which an amendment may apply, given the last sealed epoch. It is never the open
// one, so that nothing can be declared after it was done.
func EarliestEpoch(sealed uint64) uint64 { return sealed + 2 }

// HasDeclared reports whether a name stands for a profile under a's terms or any earlier ones.
//
// It is what a checker asks of an answer, because an answer can outlast the terms under which it began. That gives the
// operator no old profile to choose: the tap names those that may answer, and records no answer from another.
func HasDeclared(a *wire.Accord, name string, profile wire.Hash) bool {
	for a != nil && !a.Declares(name, profile) {
		a = a.Previous()
	}
	return a != nil
}

// LeastLength returns how long an epoch must last, if its seal names these terms and closes so many lanes.
func LeastLength(a *wire.Accord, epoch uint64, closes int) time.Duration {
	usual := a.InForce(epoch).Policy.Epoch.Duration
	if closes < wire.CrowdedLanes {
		return usual
	}
	return min(usual, wire.ShortestEpoch)
}

// Premature reports whether the seal ends its epoch before its [LeastLength].
func Premature(s *wire.Seal, a *wire.Accord) bool {
	for a.Version() != s.Version && a.Previous() != nil {
		a = a.Previous()
	}
	return s.Length < LeastLength(a, s.Epoch, s.Closes())
}

// Proposed is like [wire.Accord.WithTerms] for an amendment, whoever has signed it. It is for those who decide whether to
// enact m. So it also refuses one that is too large to pass on, or whose edits hold more than the terms show.
func Proposed(a *wire.Accord, m *wire.Amendment) (*wire.Accord, error) {
	signed := *m
	signed.Signer = slices.MaxFunc(a.Own().Names(wire.Office), func(x, y string) int { return len(x) - len(y) })
	if size := len(wire.Marshal(&signed)); size > wire.MaxAmendment {
		return nil, fmt.Errorf("the amendment has %d bytes, and may have %d: divide its new models among several",
			size, wire.MaxAmendment)
	}
	return a.WithEdits(m)
}

// EndedBy returns the identities of all the accords that have ended, oldest first. l may be nil.
func EndedBy(l *wire.Loss) []wire.Hash {
	if l == nil {
		return nil
	}
	return append(slices.Clone(l.Earlier), l.Predecessor)
}

// CheckSuccessor checks that l names a as the accord that ended, and that the successor has a's latest
// terms under a new identity. Equal terms mean that the successor's office and operator, who sign l,
// are also a's. Replicas may have other keys and addresses, since no amendment can replace them without their majority.
// Taps may have other keys, since one that was withdrawn must not come back.
func CheckSuccessor(a *wire.Accord, successor *wire.Accord, l *wire.Loss) error {
	if l.Predecessor != a.ID() {
		return fmt.Errorf("it ends accord %s, and this is accord %s: an accepted loss is good for one accord, once", l.Predecessor, a.ID())
	}
	if before := a.Loss(); before != nil && l.Violations < before.Violations {
		return errors.New("it leaves out violations under earlier accords")
	}
	if !slices.Equal(l.Earlier, EndedBy(a.Loss())) {
		return errors.New("it does not list the accords that ended before this one: declare the loss again")
	}
	terms := *successor.Latest()
	terms.Nonce, terms.Nodes = a.Latest().Nonce, slices.Clone(terms.Nodes)
	for i, n := range terms.Nodes {
		if was, ok := a.Own().Node(n.Name); ok && was.Role == wire.Replica {
			terms.Nodes[i].Key, terms.Nodes[i].Addr = was.Key, was.Addr
		} else if was.Role == wire.Tap {
			terms.Nodes[i].Key = was.Key
		}
	}
	if !bytes.Equal(canon.Encode(terms.Code), canon.Encode(a.Latest().Code)) {
		return errors.New("the successor's terms are not those of this accord: one of the two copies may lack an amendment")
	}
	if successor.Latest().Nonce == a.Latest().Nonce || successor.ID() == a.ID() {
		return errors.New("the successor needs a new nonce")
	}
	return nil
}

// ListNames formats node names for a sentence, without duplicates, as in "a, b and c" or "a, b, c and 5
// others".
func ListNames(names []string) string {
	const shown = 3
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	switch n := len(names); {
	case n == 1:
		return names[0]
	case n <= shown+1:
		return strings.Join(names[:n-1], ", ") + " and " + names[n-1]
	default:
		return fmt.Sprintf("%s and %d others", strings.Join(names[:shown], ", "), n-shown)
	}
}
