//go:build linux

package promises

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
)

// This file has the parties work through cases about the findings that the faults give. No step that was confirmed, or
// was shown to anybody, may be lost, and only the checkers may read the operator's explanation.

// A caseRow is what "tapseal case" prints.
type caseRow struct {
	Name    string
	Replies []struct {
		Hash        string
		SupportedBy []string `json:"supported_by"`
	}
	Closures []struct{ Explained bool }
}

// steps names each signed statement in a case.
func (c caseRow) steps() []string {
	steps := []string{"the question of case " + c.Name}
	for _, reply := range c.Replies {
		steps = append(steps, fmt.Sprintf("the reply %.8s in case %s", reply.Hash, c.Name))
		for _, checker := range reply.SupportedBy {
			steps = append(steps, fmt.Sprintf("%s's opinion of the reply %.8s in case %s", checker, reply.Hash, c.Name))
		}
	}
	for _, closure := range c.Closures {
		steps = append(steps, fmt.Sprintf("the closure of case %s, as explained (%t)", c.Name, closure.Explained))
	}
	return steps
}

// sawCases takes some cases, or all of them. They must have the steps in before.
func (h *history) sawCases(before []string, rows []caseRow) {
	defer h.lock()()
	var shown []string
	for _, c := range rows {
		shown = append(shown, c.steps()...)
	}
	for _, step := range before {
		if !slices.Contains(shown, step) {
			h.violate("cases", "%s is gone", step)
		}
	}
	for _, step := range shown {
		if !slices.Contains(h.caseSteps, step) {
			h.caseSteps = append(h.caseSteps, step)
			h.count("steps of cases", 1)
			h.note("%s is saved", step)
		}
	}
}

func (h *history) knownCaseSteps() []string {
	defer h.lock()()
	return slices.Clone(h.caseSteps)
}

// someFinding returns the ID of any finding, or "".
func (h *history) someFinding() string {
	defer h.lock()()
	for f := range h.findings {
		return fmt.Sprintf("%s/%s/%d", f.cause, f.subject, f.number)
	}
	return ""
}

// askCases lists the cases, as the office or as a checker.
func (r *run) askCases(ctx context.Context) ([]caseRow, bool) {
	before := r.history.knownCaseSteps()
	all, ok := ask[caseRow](ctx, r, nil, "case", "list", "--as", []string{"office-0", "checker-0"}[rand.N(2)])
	if ok {
		r.history.sawCases(before, all)
	}
	return all, ok
}

// workOnCase takes the next step in an open case, or else opens one. It is no fault for that to be refused.
func (r *run) workOnCase(ctx context.Context) {
	step := func(args ...string) bool {
		rows, ok := ask[caseRow](ctx, r, nil, append([]string{"case"}, args...)...)
		if ok {
			r.history.sawCases(nil, rows)
		}
		return ok
	}
	switch all, ok := r.askCases(ctx); {
	case !ok:
	case len(all) == 0 || len(all[0].Closures) > 0: // The open ones are listed first.
		step("open", "--author=Ada", "--finding="+r.history.someFinding())
	case len(all[0].Replies) == 0:
		why := r.rig.Scratch("explanation")
		must(os.WriteFile(why, []byte(marker), 0o600))
		// The console takes no reply while its clock is wrong, which can last for the whole run.
		if !step("reply", all[0].Name, "--cause=outage", "--explanation", why) && rand.N(3) == 0 {
			step("close", all[0].Name, "--unexplained", "--author=Ada")
		}
	case len(all[0].Replies[len(all[0].Replies)-1].SupportedBy) < 2:
		if checker := fmt.Sprint("checker-", rand.N(3)); r.readsExplanation(ctx, all[0].Name, checker) {
			step("review", all[0].Name, "--as", checker, "--supports", fmt.Sprint("--replies=", len(all[0].Replies)))
		}
	default:
		step("close", all[0].Name, "--explained", "--author=Ada", fmt.Sprint("--replies=", len(all[0].Replies)))
	}
}

// readsExplanation has a checker read a case's explanation. This is the one command that may print the marker.
func (r *run) readsExplanation(ctx context.Context, name, checker string) bool {
	ctx, cancel := context.WithTimeout(ctx, commandLimit)
	defer cancel()
	stdout, _, exit := r.rig.Ask(ctx, nil, "case", "review", name, "--dir", r.Dir, "--as", checker)
	if exit == 0 && !bytes.Contains(stdout, []byte(marker)) {
		r.violate("cases", "%s is not shown the explanation in case %s", checker, name)
	}
	return exit == 0
}
