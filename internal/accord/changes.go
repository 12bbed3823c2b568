package accord

import (
	"cmp"
	"fmt"
	"iter"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// WithModel returns the models with those of one name replaced by the given ones, which otherwise go at the end.
func WithModel(models []wire.Model, with ...wire.Model) []wire.Model {
	replaced := func(old wire.Model) bool { return old.Name == with[0].Name }
	i := slices.IndexFunc(models, replaced)
	if i < 0 {
		i = len(models)
	}
	return slices.Insert(slices.DeleteFunc(slices.Clone(models), replaced), i, with...)
}

// Named returns a copy of the models that have the given name.
func Named(models []wire.Model, name string) []wire.Model {
	return slices.DeleteFunc(slices.Clone(models), func(m wire.Model) bool { return m.Name != name })
}

// attestingTime is ample for checkers whose engines are running to hear of a profile, try its known answers and attest it.
const attestingTime = 10 * time.Second

// Earliest returns the first epoch from which the parties should let the terms t apply, given the last sealed epoch. The
// ledger would take the epoch after the open one, but that may begin at any moment, and taps refuse a profile until it is attested.
func Earliest(a *wire.Accord, t *wire.Terms, sealed uint64) uint64 {
	known := index(a.Models()).firstName
	if slices.ContainsFunc(t.Models, func(m wire.Model) bool { return known[m.Digest()] == "" }) {
		return EpochAfter(a, sealed, attestingTime)
	}
	return evidence.EarliestEpoch(sealed)
}

// EpochAfter returns the first epoch that is sure not to begin within the given time.
func EpochAfter(a *wire.Accord, sealed uint64, wait time.Duration) uint64 {
	epoch := evidence.EarliestEpoch(sealed)
	for ; wait > 0; epoch++ {
		wait -= a.InForce(epoch).Policy.Epoch.Duration
	}
	return epoch
}

// A modelIndex finds the models of a list.
type modelIndex struct {
	names     []string // in order
	named     map[string]*wire.Model
	profile   map[string]wire.Hash    // by the model's name
	firstName map[wire.Hash]string    // by the profile
	all       map[string][]wire.Model // by name; named and profile have the first of each
}

func index(models iter.Seq2[wire.Hash, *wire.Model]) modelIndex {
	x := modelIndex{nil, map[string]*wire.Model{}, map[string]wire.Hash{}, map[wire.Hash]string{}, nil}
	x.all = map[string][]wire.Model{}
	for profile, m := range models {
		if x.named[m.Name] == nil {
			x.names, x.named[m.Name], x.profile[m.Name] = append(x.names, m.Name), m, profile
		}
		x.all[m.Name] = append(x.all[m.Name], *m)
		x.firstName[profile] = cmp.Or(x.firstName[profile], m.Name)
	}
	return x
}

// modelsOf is like [wire.Accord.Models], for terms that are not part of an accord yet.
func modelsOf(t *wire.Terms) iter.Seq2[wire.Hash, *wire.Model] {
	return func(yield func(wire.Hash, *wire.Model) bool) {
		for i, m := range t.Models {
			if !yield(m.Digest(), &t.Models[i]) {
				return
			}
		}
	}
}

// DescribeLast is like [Describe], for the last amendment of a.
func DescribeLast(a *wire.Accord) []string {
	before := a.Previous()
	was, is := *before.Latest(), *a.Latest()
	models := describeModels(index(before.Models()), index(a.Models()), a.LastAmendment().From)
	return describe(was, is, models, a.LastAmendment().From)
}

// Describe says in words what an amendment changes in the terms before it, and what that will interrupt. It is for a person
// who is about to sign, so it leaves no change out. It returns a few sentences for each change, and none if there is none.
// m must list all its models and nodes, as it does until [wire.Amendment.Agree].
func Describe(before *wire.Accord, m *wire.Amendment) []string {
	models := describeModels(index(before.Models()), index(modelsOf(&m.Terms)), m.From)
	return describe(*before.Latest(), m.Terms, models, m.From)
}

// upgradeForMaxBody is what to tell whoever raises max_body.
const upgradeForMaxBody = "Releases before 0.2.0 refuse an accord whose max_body has been raised. " +
	"So every node needs a later one first, and so does each user of the Go package or of \"tapseal receipt\"."

// describe adds all the other changes to what is said of the models.
func describe(was, is wire.Terms, said []string, from uint64) []string {
	for _, level := range []struct {
		name    string
		was, is build.Level
		who     string
	}{
		{"level", was.Level, is.Level, "Every node but the taps"},
		{"tap level", was.TapLevel, is.TapLevel, "Every node, and every user's package,"},
	} {
		if level.is > max(level.was, 1) {
			said = append(said, fmt.Sprintf("From epoch %d, the %s is %d. %s needs a release that speaks it as soon as this is signed, "+
				"and none can go back to an earlier one.", from, level.name, level.is, level.who))
		}
	}
	policyEffect := describeVolume(&was.Policy, &is.Policy)
	if is.Policy.MaxBody > was.Policy.MaxBody {
		policyEffect = strings.TrimSpace(policyEffect + " " + upgradeForMaxBody)
	}
	said = append(said, describeNodes(was.Nodes, is.Nodes, from)...)
	for _, part := range []struct {
		name    string
		was, is any
		effect  string
	}{
		{"the declared compute", was.Policy.Compute, is.Policy.Compute, ""},
		{"the release schedule", was.Policy.Schedule, is.Policy.Schedule, ""},
		{"the treatment of unknown fields", was.Policy.Fields.Sorted(), is.Policy.Fields.Sorted(),
			"Clients are not told of a dropped field, so drop only those that change no answer. Nothing stops."},
		{"the policy", withoutTables(was.Policy), withoutTables(is.Policy), policyEffect},
	} {
		if d := differences(part.was, part.is); d != "" {
			said = append(said, fmt.Sprintf("From epoch %d, %s changes: %s. %s", from, part.name, d, cmp.Or(part.effect, "Nothing stops.")))
		}
	}
	for _, key := range []struct {
		name    string
		was, is wire.Key
		effect  string
	}{
		{"The operator's key", was.Operator, is.Operator, "Later proposals need the new one."},
		{"The office's draw key", was.DrawKey, is.DrawKey, "Draws wait until the office is restarted with it."},
		{"The opening key", was.OpeningKey, is.OpeningKey, "Verdicts wait until two checkers are restarted with it."},
		{"The checkers' draw key", was.CheckersDrawKey, is.CheckersDrawKey, "Draws wait until a checker is restarted with it."},
	} {
		if key.was != key.is {
			said = append(said, fmt.Sprintf("%s becomes %x, from epoch %d. %s", key.name, key.is[:], from, key.effect))
		}
	}
	if reordered(was.Models, is.Models, func(m *wire.Model) string { return m.Name }) {
		said = append(said, "The order of the models changes. Nothing stops.")
	}
	if reordered(was.Nodes, is.Nodes, func(n *wire.Node) string { return n.Name }) {
		said = append(said, "The order of the nodes changes. Nothing stops.")
	}
	return said
}

// reordered reports whether the names that two lists share come in another order.
func reordered[T any](was, is []T, name func(*T) string) bool {
	before := make(map[string]int, len(was))
	for i := range slices.Backward(was) { // A name's first place is the one that counts.
		before[name(&was[i])] = i
	}
	var places []int
	for i := range is {
		if place, kept := before[name(&is[i])]; kept {
			places = append(places, place)
			delete(before, name(&is[i]))
		}
	}
	return !slices.IsSorted(places)
}

func withoutTables(p wire.Policy) wire.Policy {
	p.Compute, p.Schedule, p.Fields = wire.Compute{}, wire.Schedule{}, wire.FieldRules{}
	return p
}

func describeModels(was, is modelIndex, from uint64) (said []string) {
	for _, name := range is.names {
		m, profile, old := is.named[name], is.profile[name], was.named[name]
		twin := cmp.Or(was.firstName[profile], is.firstName[profile])
		var s string
		switch {
		case max(len(was.all[name]), len(is.all[name])) > 1:
			said = append(said, describeProfiles(was.all[name], is.all[name], from)...)
			continue
		case was.profile[name] == profile:
			continue
		case old == nil && twin != m.Name:
			s = fmt.Sprintf("From epoch %d, %s is an alias of %s.", from, m.Name, twin)
		case old == nil:
			s = fmt.Sprintf("From epoch %d, the model %s is declared, with %s.", from, m.Name, profileDifferences(wire.Profile{}, m.Profile))
		case twin != m.Name:
			s = fmt.Sprintf("From epoch %d, %s has a new profile, as an alias of %s.", from, m.Name, twin)
		default:
			s = fmt.Sprintf("From epoch %d, %s has a new profile, with %s.", from, m.Name, profileDifferences(old.Profile, m.Profile))
		}
		if was.firstName[profile] != "" {
			s += " That profile is declared already, so nothing stops."
		} else {
			s += " Its requests are refused from then on unless a gateway and two checkers have an engine for it, so start those first."
		}
		if old != nil {
			s += " Answers under way finish on the old profile, whose engines must run until those answers have their verdicts."
			if behind := is.firstName[was.profile[name]]; behind != "" {
				s += fmt.Sprintf(" %s keeps the old profile.", behind)
			}
		}
		said = append(said, s)
	}
	for _, name := range was.names {
		if is.named[name] == nil {
			said = append(said, fmt.Sprintf("From epoch %d, %s is withdrawn, and its requests get 404. Answers under way finish, and are still sampled.", from, name))
		}
	}
	return said
}

// describeProfiles says what changes for a name that has several profiles, or had. is must not be empty.
func describeProfiles(was, is []wire.Model, from uint64) (said []string) {
	lacks := func(models []wire.Model, m wire.Model) bool {
		return !slices.ContainsFunc(models, func(other wire.Model) bool { return other.Digest() == m.Digest() })
	}
	var first wire.Profile
	if len(was) > 0 {
		first = was[0].Profile
	}
	for _, m := range is {
		if lacks(was, m) {
			said = append(said, fmt.Sprintf("From epoch %d, %s gains the profile %.8s, with %s. "+
				"The operator may use it for any of its answers, once a gateway and two checkers have an engine for it.",
				from, m.Name, m.Digest(), profileDifferences(first, m.Profile)))
		}
	}
	for _, m := range was {
		if lacks(is, m) {
			said = append(said, fmt.Sprintf("From epoch %d, %s loses the profile %.8s, "+
				"whose engines must run until its answers have their verdicts.", from, m.Name, m.Digest()))
		}
	}
	if m := is[0]; len(is) > 1 && m.Digest() != first.Digest() {
		said = append(said, fmt.Sprintf("From epoch %d, %s accepts what its profile %.8s does.", from, m.Name, m.Digest()))
	}
	return said
}

// profileDifferences is like differences, but does not spell out the known answers.
func profileDifferences(was, is wire.Profile) string {
	sameAnswers := reflect.DeepEqual(was.KnownAnswers, is.KnownAnswers)
	answers := fmt.Sprintf("%d new known answers", len(is.KnownAnswers))
	was.KnownAnswers, is.KnownAnswers = nil, nil
	d := differences(was, is)
	if d == "" || sameAnswers {
		return cmp.Or(d, answers)
	}
	return d + ", and " + answers
}

// whileDown says, for each role, what happens until a node whose key or address has changed is started again.
var whileDown = map[wire.Role]string{
	wire.Tap:     "its link serves nothing, and the gap counts against its budget",
	wire.Gateway: "its links use their other gateways, or serve nothing if they have none",
	wire.Vault:   "the other vaults do its work, and none of them should stop",
	wire.Replica: "service goes on only if the other replicas are a majority",
	wire.Checker: "verdicts need both of the other checkers",
	wire.Office:  "its console waits, and so do draws unless another office runs",
}

// onceRetired says, for each role that can be retired, when the node stops.
var onceRetired = map[wire.Role]string{
	wire.Tap:     "Its link closes then, so move its clients first.",
	wire.Gateway: "It exits then, so its links must have another gateway running.",
	wire.Vault:   "It takes no more writes, and exits once no draw can need its data. Nothing stops.",
	wire.Office: "Its console closes then, so send its users to another office's. It can sign no later amendment. " +
		"Its key file has the draw key, so destroy that file, or replace the other offices' keys.",
}

func describeNodes(was, is []wire.Node, from uint64) (said []string) {
	named := func(name string) func(wire.Node) bool { return func(n wire.Node) bool { return n.Name == name } }
	for _, n := range is {
		i := slices.IndexFunc(was, named(n.Name))
		if i < 0 {
			effect := "Nothing stops."
			if n.Role == wire.Vault {
				effect = "It counts as down until it is started, so do that at once."
			}
			said = append(said, fmt.Sprintf("%s is added, with %s. %s", n.Name, differences(wire.Node{Name: n.Name}, n), effect))
		} else if d := differences(was[i], n); was[i].Key != n.Key || was[i].Addr != n.Addr || was[i].Public != n.Public {
			said = append(said, fmt.Sprintf("%s gets %s. It stops working at once. Until it is started again, %s.",
				n.Name, d, whileDown[n.Role]))
		} else if was[i].Rack != n.Rack && n.Role == wire.Vault {
			said = append(said, fmt.Sprintf("%s gets %s. New writes go by that at once.", n.Name, d))
		} else if d != "" {
			said = append(said, fmt.Sprintf("%s gets %s. Nothing stops.", n.Name, d))
		}
	}
	for _, n := range was {
		if !slices.ContainsFunc(is, named(n.Name)) {
			said = append(said, fmt.Sprintf("%s is retired from epoch %d. %s", n.Name, from, onceRetired[n.Role]))
		}
	}
	return said
}

// differences lists the fields in which two structs of one type differ, by their names in accord.toml, as in
// "samples 50 (was 200), probe '1s' (was '2s')". It leaves out an old value that was zero.
func differences(was, is any) string {
	var list []string
	old, now := reflect.ValueOf(was), reflect.ValueOf(is)
	for field := range now.Type().Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		before, after := old.FieldByIndex(field.Index), now.FieldByIndex(field.Index)
		switch {
		case inline(before) == inline(after):
		case before.IsZero():
			list = append(list, name+" "+inline(after))
		default:
			list = append(list, fmt.Sprintf("%s %s (was %s)", name, inline(after), inline(before)))
		}
	}
	return strings.Join(list, ", ")
}

// inline returns a value as accord.toml would have it, on one line.
func inline(v reflect.Value) string {
	var text strings.Builder
	_ = toml.NewEncoder(&text).SetTablesInline(true).Encode(map[string]any{"v": v.Interface()}) // cannot fail on an accord's types
	return strings.TrimSpace(strings.TrimPrefix(text.String(), "v = "))
}
