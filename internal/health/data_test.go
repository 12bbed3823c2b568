package health

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

func TestTheWorstStripeDecidesWhatTheStoredDataCanBear(t *testing.T) {
	for name, c := range map[string]struct {
		vaults int
		unwell map[int]*vaultpb.StatusReply
		want   string
	}{
		"all are well":                         {9, nil, "ok: it can bear the loss of 3 more"},
		"two are away, and no peer knows yet":  {9, map[int]*vaultpb.StatusReply{0: nil, 5: nil}, "degraded: it can bear the loss of 1 more"},
		"two that share no stripe are away":    {27, map[int]*vaultpb.StatusReply{0: nil, 13: nil}, "degraded: it can bear the loss of 2 more"},
		"a vault knows of a worse, old stripe": {27, map[int]*vaultpb.StatusReply{4: {CaughtUp: true}}, "degraded: it cannot bear"},
		"four are away":                        {9, map[int]*vaultpb.StatusReply{0: nil, 1: nil, 2: nil, 3: nil}, "degraded: some of it may be unreadable"},
		"one knows of lost data":               {9, map[int]*vaultpb.StatusReply{7: {Lost: true}}, "lost: confirmed data is gone, and cannot be rebuilt on vault-7"},
	} {
		var vaults []string
		answers := map[string]*vaultpb.StatusReply{}
		for i := range c.vaults {
			answer, unwell := c.unwell[i]
			if !unwell {
				answer = &vaultpb.StatusReply{CaughtUp: true, Margin: 3}
			}
			vaults = append(vaults, fmt.Sprint("vault-", i))
			answers[vaults[i]] = answer
		}
		line := judgeData(new(shard.Rings).Next(vaults, nil), answers)
		if got := fmt.Sprint(line.State, ": ", line.Detail); !strings.HasPrefix(got, c.want) || (line.State == OK) != (line.Advice == "") {
			t.Errorf("%s: %+v", name, line)
		}
	}
}
