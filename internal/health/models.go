package health

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/parallel"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/inference"
)

const (
	checkersAdvice = "that is for the inspectors to mend: ask the office to start those checkers' replayers and engines"
	engineAdvice   = "start a server with that profile at a URL that the gateways have in --engine; their logs say what they found there"
)

// surveyModels returns lines for the models that are refused now, and for those that an amendment is about to add or
// change. The given epoch is the open one.
func surveyModels(ctx context.Context, inside *node.Self, epoch uint64) (lines []Line) {
	a := inside.Accord()
	for _, terms := range slices.Backward(slices.Collect(a.Since(epoch))) {
		from, pending := epoch, terms != a.At(epoch)
		if pending {
			from = terms.LastAmendment().From
		}
		asked := map[wire.Hash]Line{} // Aliases fare alike.
		for profile, m := range terms.Models() {
			if pending && terms.Previous().Declares(m.Name, profile) {
				continue
			}
			if _, ok := asked[profile]; !ok {
				asked[profile] = surveyModel(ctx, inside, profile, from, pending)
			}
			if line := asked[profile]; pending || line.State != OK {
				line.Name = profileName(terms, m.Name, profile)
				lines = append(lines, line)
			}
		}
	}
	return byCause("model", lines)
}

// profileName returns a model's name, and the start of a profile's digest if it has several.
func profileName(a *wire.Accord, name string, profile wire.Hash) string {
	if len(maps.Collect(a.ProfilesOf(name))) > 1 {
		return fmt.Sprintf("%s (%.8s)", name, profile)
	}
	return name
}

// surveyModel returns a line with no name, which says whether a model can be served from the given epoch.
func surveyModel(ctx context.Context, inside *node.Self, profile wire.Hash, from uint64, pending bool) Line {
	a, line := inside.Accord(), Line{State: OK}
	if pending {
		line.Detail = fmt.Sprintf("from epoch %d, ", from)
	}
	attested, unattested := poll(ctx, inside, wire.Tap, fmt.Sprintf(wire.ServableQuestion, from, profile))
	having, lacking := poll(ctx, inside, wire.Gateway, inference.AskEngine(profile))
	unserved := slices.DeleteFunc(a.Directory().StayingNames(wire.Tap), func(tap string) bool {
		n, _ := a.Directory().StayingNode(tap)
		return mayServe(n.Gateways, having, lacking, pending)
	})
	switch {
	case len(unattested) > 0:
		line.State, line.Advice = NotReady, checkersAdvice
		line.Detail += "taps refuse it, because too few checkers can replay it"
	case len(unserved) > 0:
		line.State, line.Advice = NotReady, engineAdvice
		line.Detail += "no gateway of " + strings.Join(unserved, " or ") + " has an engine for it"
	case !pending:
	case len(attested) == 0:
		line.State, line.Detail = NotChecked, line.Detail+"no tap answers"
	default:
		line.Detail += "the gateways and the checkers have its engines"
	}
	return line
}

// mayServe reports whether a model's line need not name a link with some gateways. Those that did not answer have lines
// of their own, but give no assurance about a model that is still to come.
func mayServe(gateways, having, lacking []string, pending bool) bool {
	anyOf := func(list []string) bool {
		return slices.ContainsFunc(gateways, func(g string) bool { return slices.Contains(list, g) })
	}
	return anyOf(having) || !pending && !anyOf(lacking)
}

// byCause joins the lines that differ only in their names, and puts a word in front of each one's list of names.
func byCause(word string, lines []Line) (joined []Line) {
	names := map[Line][]string{}
	for _, line := range lines {
		cause := line
		cause.Name = ""
		if names[cause] == nil {
			joined = append(joined, cause)
		}
		names[cause] = append(names[cause], line.Name)
	}
	for i, cause := range joined {
		joined[i].Name = word + " " + evidence.ListNames(names[cause])
	}
	return joined
}

// poll asks all the nodes of a role a question, and returns those that say yes and those that say no.
func poll(ctx context.Context, self *node.Self, role wire.Role, question string) (yes, no []string) {
	return pollWithin(ctx, rpc.AnswerTimeout/3, self, role, question)
}

func pollWithin(ctx context.Context, limit time.Duration, self *node.Self, role wire.Role, question string) (yes, no []string) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	names := self.Accord().Directory().StayingNames(role)
	answers := make([]State, len(names))
	parallel.Each(names, func(i int, name string) { answers[i] = ask(ctx, self, wire.Node{Name: name}, question) })
	for i, answer := range answers {
		if answer == OK {
			yes = append(yes, names[i])
		} else if answer == NotReady {
			no = append(no, names[i])
		}
	}
	return yes, no
}

// surveyOldProfiles returns a line for each profile that an amendment has replaced or withdrawn, for as long as samples may
// still need it. An answer that began under it can go on for max_age, and so through several epochs.
func surveyOldProfiles(a *wire.Accord, s quorum.Status) (lines []Line) {
	shortest := a.Latest().Policy.Epoch.Duration
	for terms := a; terms.Previous() != nil; terms = terms.Previous() {
		before, from := terms.Previous(), terms.LastAmendment().From
		shortest = min(shortest, terms.LastAmendment().Terms.Policy.Epoch.Duration)
		// A tap sees the change a little late, and takes a little time to end an answer that is too old.
		p := &before.Own().Policy
		last := from + 1 + uint64((max(p.MaxAge.Duration, terms.Limits().MaxAge.Duration)+wire.CancelTime+p.Silence.Duration)/shortest)
		if s.Sealed+1 < from || a.Unheld(s.Frozen) >= last {
			continue
		}
		kept := maps.Collect(terms.Models())
		for profile, m := range before.Models() {
			if kept[profile] == nil {
				detail := fmt.Sprintf("checkers still need its engines: "+
					"answers that began before epoch %d can be drawn until epoch %d",
					from, last+uint64(a.InForce(last).Policy.Hold))
				lines = append(lines, Line{Name: "old-profile " + profileName(before, m.Name, profile), State: OK, Detail: detail})
			}
		}
	}
	return lines // They are not joined, since a checker may stop an engine once its name is gone.
}
