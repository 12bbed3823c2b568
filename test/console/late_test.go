package console

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/bubble"
)

// A lying checker's votes reach only a replica that is cut off with it, and spread long after the archive.
func TestADissentInLateVotesReachesTheConsole(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.New(t, "--replicas=4", "--vaults=3", "--epoch=3s", "--samples=4", "--policy=grace=2s", "--cheat=lying-checker")
		voting, cut := make(chan uint64, 1), make(chan struct{})
		c.SetHooks("checker-2", beforeEachCall(func(ctx context.Context, _ string, request any) {
			var vote evidence.Vote
			if s, ok := request.(*replicapb.Submission); ok && len(s.Facts) > 0 && wire.Unmarshal(s.Facts[0], &vote) == nil {
				select {
				case voting <- vote.Epoch:
				default:
				}
				select {
				case <-cut:
				case <-ctx.Done():
				}
			}
		}))
		c.Restart(c.Names()...)
		c.WaitReady(c.Names()...)
		c.Chat(10)
		epoch := <-voting
		time.Sleep(300 * time.Millisecond) // for replica-3 to copy the reveals
		island := []string{"checker-2", "replica-3"}
		heal := c.Partition(island, slices.DeleteFunc(c.Names(), func(name string) bool { return slices.Contains(island, name) }))
		close(cut)
		bubble.Eventually(t, "the archive", func() bool { return c.Epochs()[epoch-1].Archived() })
		time.Sleep(5 * time.Second)
		shown := func() bool {
			return strings.Contains(c.Page("/api/v1/findings"), fmt.Sprintf(`"dissented/checker-2/%d"`, epoch))
		}
		if shown() {
			t.Fatal("the votes were not late")
		}
		heal()
		bubble.Eventually(t, "the console to list the dissent", shown)
		c.Restart("office-0")
		bubble.Eventually(t, "it to do so after a restart", shown)
	})
}

func TestADownloadedFindingVerifiesUnderTheAccordAsItWasSigned(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--samples=4", "--cheat=lying-checker")
		signed := c.Accord()
		from := c.Amend(c.SetPolicy("samples=5"))
		c.StartLoad(bubble.Load{Rate: 5})
		var f evidence.Finding
		bubble.Eventually(t, "a finding", func() bool {
			return f.Unmarshal([]byte(c.Page(fmt.Sprint("/api/v1/evidence/dissented/checker-2/", from+1)))) == nil
		})
		if err := f.Verify(signed); err != nil {
			t.Error(err)
		}
	})
}
