package wire

import (
	"slices"

	"github.com/tapseal/tapseal/core/build"
)

// An accord holds every version of its terms, and the last may not be in force for months. So code must say which it means:
//
//   - To judge or do anything in an epoch, use [Accord.InForce].
//   - To dial a node, admit one or list those that should be running, use [Accord.Directory]. A new key or address applies at once,
//     and a node that is retiring still works.
//   - To draft an amendment, or to compare one version with another, use [Accord.Own].
//   - No amendment changes [Accord.Replicas], [Accord.Checkers] or [Accord.Limits].

// A Version is one version of an accord's terms. For its models, use [Accord.At]. The caller must not change it.
type Version struct {
	Operator, OpeningKey, DrawKey, CheckersDrawKey Key

	Level, TapLevel build.Level

	Policy Policy
	Nodes  []Node

	accord *Accord
}

// InForce returns the terms by which to judge or act in an epoch.
func (a *Accord) InForce(epoch uint64) *Version { return a.At(epoch).Own() }

// Own returns the terms that a's last amendment brought, whenever they begin. It is for an accord that stands for one version, such as
// a result of [Accord.At], [Accord.Since] or [Accord.Amend].
func (a *Accord) Own() *Version {
	t := &a.terms
	return &Version{t.Operator, t.OpeningKey, t.DrawKey, t.CheckersDrawKey, t.Level, max(t.TapLevel, 1), t.Policy, t.Nodes, a}
}

// Node returns the node with the given name, if these terms list one.
func (v *Version) Node(name string) (Node, bool) { n, ok := v.accord.byName[name]; return n, ok }

// Names returns the names of the nodes with the given role, in their order. The caller may change the result.
func (v *Version) Names(role Role) []string { return slices.Clone(v.accord.byRole[role]) }

// Replicas returns the replicas' names, in their order. The caller may change the result.
func (a *Accord) Replicas() []string { return slices.Clone(a.byRole[Replica]) }

// Checkers is like [Accord.Replicas], for the checkers.
func (a *Accord) Checkers() []string { return slices.Clone(a.byRole[Checker]) }

// A Directory has each node's newest key and address. A node is staying unless an amendment retires it, from whatever epoch: see
// retirement.go.
type Directory struct{ accord *Accord }

// Directory returns whom to dial and admit now.
func (a *Accord) Directory() Directory { return Directory{a} }

// Node returns the node with the given name, even if it is retiring or has retired.
func (d Directory) Node(name string) (Node, bool) {
	if r, ok := d.accord.Retirement(name); ok {
		return r.Node, true
	}
	return d.StayingNode(name)
}

// NamesSince returns the names of the nodes with a role that work in the given epoch or a later one: first those that are staying,
// and then those that are retired only after it.
func (d Directory) NamesSince(role Role, epoch uint64) []string {
	names := d.StayingNames(role)
	for _, r := range d.accord.retirements {
		if r.Role == role && r.From > epoch {
			names = append(names, r.Name)
		}
	}
	return names
}

// StayingNodes returns the nodes that are staying, some of which may not have begun yet. The caller must not change the list.
func (d Directory) StayingNodes() []Node { return d.accord.terms.Nodes }

// StayingNode returns one of those, by its name.
func (d Directory) StayingNode(name string) (Node, bool) {
	n, ok := d.accord.byName[name]
	return n, ok
}

// StayingNames returns the names of those with the given role, in their order. The caller may change the result.
func (d Directory) StayingNames(role Role) []string { return slices.Clone(d.accord.byRole[role]) }
