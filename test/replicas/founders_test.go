package replicas

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/test/bubble"
)

// The liar keeps its own disk or makes a new genesis, and says of either that it has a history. It is never reminded.
func TestALiarCannotHideASecondGenesisOnEveryReplica(t *testing.T) {
	longUnderRace(t)
	for name, empty := range map[string][]string{"three geneses": nil, "one, and two empty disks": {"replica-2", "replica-3"}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.New(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=60s", "--policy=probe=1000h")
				c.Restart(c.Names()...)
				c.WaitReady(c.Names()...)
				c.Chat(5)
				time.Sleep(4 * time.Second)
				down := c.Names("replica", "tap")
				c.Kill(down...)
				c.WipeToGenesis("replica")
				c.Wipe(append(empty, "tap-0")...)
				c.SetHooks("replica-0", editAnswers(func(answer *lanepb.Answer) { answer.Genesis, answer.Unused = true, false }))
				c.Partition([]string{"replica-0"}, c.Names("office", "checker"))
				c.Restart(down...)
				time.Sleep(15 * time.Second)
				for _, name := range c.Names("replica")[1:] {
					if err := c.Ready(name); !strings.Contains(fmt.Sprint(err), "was run a second time") {
						t.Errorf("%s has not stopped: %v", name, err)
					}
				}
			})
		})
	}
}
