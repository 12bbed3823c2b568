package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/health"
)

type statusCmd struct {
	ClientFlags
	All bool `help:"Also list the healthy nodes. With --json they are always listed."`
	OutputFlags
}

// A statusRow is a line of the survey, with its node's build if that is known.
type statusRow struct {
	health.Line
	Call string `json:"call,omitempty"` // only for the operator
	*build.Info
}

func (c statusCmd) Run(ctx context.Context) error {
	c.anyLevel = true
	outside, inside, err := c.selves()
	if err != nil {
		return err
	}
	lines := health.Survey(ctx, outside, inside)
	if o, i, ok := c.inPlaceOfRetired(outside, inside); ok {
		outside, inside = o, i
		lines = health.Survey(ctx, outside, inside)
	}
	nodes, unchecked, unwell := len(cmp.Or(outside, inside).Accord().Directory().StayingNodes()), 0, 0
	var answering []string
	var but string
	for _, l := range lines {
		if l.State != health.Down {
			answering = append(answering, l.Name)
		}
		if l.State == health.NotChecked {
			unchecked++
		} else if l.State == health.Failed { // It is of the past, and the exit status says whether the nodes work now.
			but = ", but SAMPLES HAVE FAILED"
		} else if l.State != health.OK {
			unwell++
		}
	}
	builds := health.Builds(ctx, outside, inside, answering)
	lines = append(lines, health.OldRules(cmp.Or(outside, inside).Accord(), builds)...)
	if !c.All && !c.JSON {
		lines = slices.DeleteFunc(lines, func(l health.Line) bool {
			return (l.State == health.OK || l.State == health.NotChecked) && l.Detail == ""
		})
	}
	rows := make([]statusRow, len(lines))
	for i, l := range lines {
		rows[i] = statusRow{Line: l, Info: builds[l.Name]}
		if outside == nil {
			rows[i].Call = health.WhomToCall(inside.Accord(), l)
		}
	}
	err = PrintRows(c.OutputFlags, rows, "NAME\tSTATE\tDETAIL\tWHAT TO DO", func(l statusRow) string {
		return fmt.Sprintf("%s\t%s\t%s\t%s", l.Name, l.State, l.Detail, l.Advice)
	})
	if err == nil && !c.JSON {
		printBuilds(cmp.Or(outside, inside).Accord(), builds)
		printCalls(rows)
	}
	switch {
	case err != nil:
		return err
	case unwell > 0:
		const states = "down, not ready, behind, slow, incompatible, degraded, lost or in conflict"
		return Failed(fmt.Errorf("%s: %d; see docs/operate/runbook.md", states, unwell))
	case c.JSON:
	case unchecked == 0:
		fmt.Printf("All %d nodes are well.\n", nodes)
	case outside != nil && slices.ContainsFunc(lines, func(l health.Line) bool { return l.State == health.NotChecked && l.Detail != "" }):
		fmt.Println("The nodes that could be asked are well. Some were NOT checked: --all lists them.")
	case inside == nil:
		fmt.Println("The nodes outside the operator's site are well. Its gateways and vaults were NOT checked: only it can do that, inside its site.")
	default:
		fmt.Printf("The operator's nodes and the taps are well%s. The other parties' nodes were NOT checked: the operator's keys cannot reach them.\n", but)
	}
	return nil
}

func printCalls(rows []statusRow) {
	about := map[string][]string{}
	for _, r := range rows {
		if r.Call != "" {
			about[r.Call] = append(about[r.Call], r.Name)
		}
	}
	for _, party := range slices.Sorted(maps.Keys(about)) {
		fmt.Printf("Call %s about %s.\n", party, evidence.ListNames(about[party]))
	}
}

// printBuilds says which nodes run which build.
func printBuilds(a *wire.Accord, builds map[string]*build.Info) {
	runBy := map[string][]string{}
	for _, name := range slices.Sorted(maps.Keys(builds)) {
		runBy[builds[name].String()] = append(runBy[builds[name].String()], name)
	}
	fmt.Printf("The accord has level %d and tap_level %d.\n", a.Own().Level, a.Own().TapLevel)
	for _, b := range slices.Sorted(maps.Keys(runBy)) {
		who := strings.Join(runBy[b], ", ")
		if len(runBy) == 1 {
			who = "each node that was asked"
		}
		fmt.Printf("Release %s: %s.\n", b, who)
	}
}
