package health

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/parallel"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/ledger"
)

// This file finds out which build each node runs, and so whether the accord's level can be raised.

// Builds returns the build of each of the named nodes that answers, and that one of the identities can reach. inside has
// one of the operator's keys, and outside any other. One of them may be nil.
func Builds(ctx context.Context, outside, inside *node.Self, names []string) map[string]*build.Info {
	ctx, cancel := context.WithTimeout(ctx, rpc.AnswerTimeout)
	defer cancel()
	found := make([]*build.Info, len(names))
	links := sync.OnceValues(func() ([]quorum.Link, error) { return ledger.New(outside).AgreedLinks(ctx) })
	parallel.Each(names, func(i int, name string) {
		n, listed := cmp.Or(outside, inside).Accord().Directory().Node(name)
		switch self := identityFor(outside, inside, n); {
		case !listed:
		case n.Role == wire.Office && outside != nil:
			if response, err := ledger.AskConsole(ctx, outside, n); err == nil {
				found[i] = build.Parse(response.Header.Get(ledger.BuildHeader))
			}
		case self != nil && ask(ctx, self, n, "") != Down:
			for peer, b := range self.RPC.Builds() {
				if peer.Name == name {
					found[i] = b
				}
			}
		case self == nil && n.Role == wire.Tap: // Only the operator can dial a tap.
			all, _ := links()
			if at := slices.IndexFunc(all, func(l quorum.Link) bool { return l.Tap == name && !l.Gap }); at >= 0 {
				found[i] = build.Parse(all[at].Running.Build)
			}
		}
	})
	builds := map[string]*build.Info{}
	for i, name := range names {
		if found[i] != nil {
			builds[name] = found[i]
		}
	}
	return builds
}

// CheckCanFollow returns an error if the terms t raise a level, and some node could not follow. It names each of them.
// A node that is down counts, since it may come back with an earlier release. The identities are as for [Builds].
//
// The operator's keys reach no replica, checker or office, so it goes by what its taps have heard from the replicas.
// The office's keys reach no gateway or vault, so it leaves those to the operator.
func CheckCanFollow(ctx context.Context, outside, inside *node.Self, t wire.Terms) error {
	self := cmp.Or(outside, inside)
	a := self.Accord()
	amended, err := a.WithTerms(t)
	if err != nil {
		return err
	}
	was, is := a.Own(), amended.Own()
	if is.Level == was.Level && is.TapLevel == was.TapLevel {
		return nil
	}
	status, err := ledger.New(self).Status(ctx)
	if err != nil {
		return fmt.Errorf("a level can be raised only while the ledger answers: %w", err)
	}
	var names []string
	for _, role := range wire.Roles {
		if (role != wire.Tap || is.TapLevel != was.TapLevel) && (inside != nil || !role.Inside()) {
			names = append(names, a.Directory().NamesSince(role, status.Sealed+1)...)
		}
	}
	builds := Builds(ctx, outside, inside, names)
	reasons := make([]string, len(names))
	parallel.Each(names, func(i int, name string) {
		n, _ := a.Directory().Node(name)
		switch b := builds[name]; {
		case b != nil && is.CheckSpokenBy(*b, n.Role) != nil:
			reasons[i] = fmt.Sprintf("%s runs %s", name, b)
		case b != nil && n.Role == wire.Checker && askNode(ctx, outside, nil, n, ledger.AskReplayersSpeak(is)) != OK:
			reasons[i] = fmt.Sprintf("a replayer of %s runs an earlier release", name)
		case b != nil:
		case n.Role != wire.Office && identityFor(outside, inside, n) != nil || n.Role == wire.Tap:
			reasons[i] = name + " does not answer"
		case !ledger.HeardReadyFor(ctx, self, name, is):
			reasons[i] = fmt.Sprintf("%s (call %s) runs an earlier release, or is down", name, partiesOf(a, []string{name}))
		}
	})
	reasons = slices.DeleteFunc(reasons, func(r string) bool { return r == "" })
	if len(reasons) > 0 {
		return fmt.Errorf("the level cannot be raised until every node could follow, so upgrade or start these: %s", strings.Join(reasons, "; "))
	}
	return nil
}

// OldRules returns a line for each wrong answer that this release mends only once the level is raised, or the taps are upgraded.
// They are no fault of a node, so their state is OK.
func OldRules(a *wire.Accord, builds map[string]*build.Info) (lines []Line) {
	if a.Own().Level < 2 {
		lines = append(lines, Line{"level", OK,
			"level 1 has known wrong answers: full disks or a busy site can look like training, a withdrawn tap key can still convict, " +
				"and terms that cannot support a claim pass",
			"upgrade every node, and raise the level: see docs/operate/upgrading.md"})
	}
	old := slices.DeleteFunc(a.Directory().StayingNames(wire.Tap), func(tap string) bool { return builds[tap] == nil || builds[tap].Levels.Has(2) })
	if len(old) > 0 {
		lines = append(lines, Line{"old-taps", OK,
			"a tap of release 0.2.0 can blame the operator for its own delays, and shows it when a checker is away: " + strings.Join(old, ", "),
			"upgrade those taps at the next visit"})
	}
	return lines
}
