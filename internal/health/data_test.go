package health

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/internal/operator/shard"
)

func TestTheWorstStripeDecidesWhatTheStoredDataCanBear(t *testing.T) {
	for name, c := range map[string]struct {
		vaults int
		unwell map[int]vaultAnswer
		want   string
	}{
		"all are well":                         {9, nil, "ok: it can bear the loss of 3 more"},
		"two are away, and no peer knows yet":  {9, map[int]vaultAnswer{0: {}, 5: {}}, "degraded: it can bear the loss of 1 more"},
		"two that share no stripe are away":    {27, map[int]vaultAnswer{0: {}, 13: {}}, "degraded: it can bear the loss of 2 more"},
		"a vault knows of a worse, old stripe": {27, map[int]vaultAnswer{4: {caughtUp: true}}, "degraded: it cannot bear"},
		"four are away":                        {9, map[int]vaultAnswer{0: {}, 1: {}, 2: {}, 3: {}}, "degraded: some of it may be unreadable"},
		"one knows of lost data":               {9, map[int]vaultAnswer{7: {lost: true}}, "lost: confirmed data is gone, and cannot be rebuilt on vault-7"},
	} {
		var vaults []string
		answers := map[string]vaultAnswer{}
		for i := range c.vaults {
			answer, unwell := c.unwell[i]
			if !unwell {
				answer = vaultAnswer{caughtUp: true, margin: 3}
			}
			vaults = append(vaults, fmt.Sprint("vault-", i))
			answers[vaults[i]] = answer
		}
		line := judgeData(new(shard.Rings).Next(vaults), answers)
		if got := fmt.Sprint(line.State, ": ", line.Detail); !strings.HasPrefix(got, c.want) || (line.State == OK) != (line.Advice == "") {
			t.Errorf("%s: %+v", name, line)
		}
	}
}
