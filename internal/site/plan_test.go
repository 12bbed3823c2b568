package site

import (
	"slices"
	"strings"
	"testing"
)

func TestEveryGatewayIsUsedAndEveryLinkSurvivesLosingOne(t *testing.T) {
	for taps := 1; taps <= 12; taps++ {
		for gateways := 2; gateways <= 12; gateways++ {
			used := map[string]bool{}
			for tap := range taps {
				behind := gatewaysBehind(tap, taps, gateways)
				if len(slices.Compact(slices.Sorted(slices.Values(behind)))) < 2 {
					t.Errorf("of %d gateways, tap %d of %d has only %v", gateways, tap, taps, behind)
				}
				for _, name := range behind {
					used[name] = true
				}
			}
			if len(used) != gateways {
				t.Errorf("%d taps use %d of %d gateways", taps, len(used), gateways)
			}
		}
	}
}

func TestAPlanThatCannotRunSaysWhy(t *testing.T) {
	for want, plan := range map[string]Plan{
		"tap-2 but no tap-1": {FirstPort: 7000, Hosts: []Host{{Address: "a", Nodes: []string{"tap-0", "tap-2"}}}},
		"ports up to 65536":  {FirstPort: 65531, Hosts: []Host{{Address: "a", Nodes: []string{"tap-0", "tap-1"}}}},
	} {
		if _, _, err := plan.Resolve(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
