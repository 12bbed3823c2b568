package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/typed"
)

func TestADeploymentHoldsTwelveEpochsOfFiveMinutesAndDrawsAsManySamplesInAnyHour(t *testing.T) {
	for flags, want := range map[string]string{
		"":           "5m0s 250 2m0s 12 24",
		"--epoch=1h": "1h0m0s 3000 10m0s 12 24",
		"--epoch=1s": "1s 2 10s 12 3",
		"--samples=8 --deadline=9s --policy=hold=0": "5m0s 8 9s 0 24",
	} {
		var c accordCmd
		args := strings.Fields("assemble --keys=. --models=main.go --hosts=main.go " + flags) // The files are not read.
		if _, err := kong.Must(&c, typed.Flags()).Parse(args); err != nil {
			t.Fatal(err)
		}
		plan, err := c.Assemble.ForDeployment().Plan(nil, nil, wire.Compute{})
		p := plan.Policy
		if got := fmt.Sprint(p.Epoch.Duration, p.Samples, p.Deadline.Duration, p.Hold, p.FollowUps); got != want {
			t.Errorf("%q gives %s (%v), want %s", flags, got, err, want)
		}
	}
}
