package cli

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/internal/typed"
)

func TestADeploymentHoldsTwelveEpochsOfFiveMinutesAndDrawsAsManySamplesInAnyHour(t *testing.T) {
	for flags, want := range map[string]string{
		"":           "5m0s 250 2m0s 12 24",
		"--epoch=1h": "1h0m0s 3000 10m0s 12 24",
		"--epoch=1s": "1s 2 10s 12 3",
		"--samples=8 --deadline=9s --policy=hold=0": "5m0s 8 9s 0 0",
	} {
		p := assembledPolicy(t, flags)
		if got := fmt.Sprint(p.Epoch.Duration, p.Samples, p.Deadline.Duration, p.Hold, p.FollowUps); got != want {
			t.Errorf("%q gives %s, want %s", flags, got, want)
		}
	}
}

func TestADeploymentsBudgetsDoNotGrowWithShorterEpochs(t *testing.T) {
	short, hourly := assembledPolicy(t, ""), assembledPolicy(t, "--epoch=1h")
	got := fmt.Sprint(short.BudgetWindow, short.GapBudget, short.RestartBudget,
		short.RefusalBudget, short.AbortBudget, short.UnansweredBudget)
	want := fmt.Sprint(hourly.Epoch, hourly.GapBudget, hourly.RestartBudget,
		hourly.RefusalBudget, hourly.AbortBudget, hourly.UnansweredBudget)
	if got != want {
		t.Errorf("an hour's budgets are %s, want %s", got, want)
	}
}

func TestNothingIsAddedToAStatedBudgetUnasked(t *testing.T) {
	for flags, want := range map[string]int64{"": 0, "--epoch=1h": 0, "--policy=crash_budget=7": 7} {
		if got := assembledPolicy(t, flags+" --policy=unanswered_budget=1000").CrashBudget; got != want {
			t.Errorf("%q gives %d, want %d", flags, got, want)
		}
	}
}

func TestARehearsalsQuotaOfFollowUpsFitsItsEpoch(t *testing.T) {
	plan, err := site.PlanFlags{Epoch: time.Second, Policy: []string{"hold=12"}}.Plan(nil, nil, wire.Compute{})
	if err != nil || plan.Policy.FollowUps != 3 {
		t.Errorf("the quota is %d (%v)", plan.Policy.FollowUps, err)
	}
}

func assembledPolicy(t *testing.T, flags string) wire.Policy {
	var c accordCmd
	args := strings.Fields("assemble --keys=. --models=main.go --hosts=main.go " + flags) // The files are not read.
	if _, err := kong.Must(&c, typed.Flags()).Parse(args); err != nil {
		t.Fatal(err)
	}
	plan, err := c.Assemble.ForDeployment().Plan(nil, nil, wire.Compute{})
	if err != nil {
		t.Fatal(err)
	}
	return plan.Policy
}
