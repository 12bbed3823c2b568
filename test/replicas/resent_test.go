package replicas

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
)

// A tap gave answers while its disk hung, and the replicas then went back. The disk is mended, and the tap, which has kept
// running, says where its lane ends. From then on it does not matter when the site loses power: the tap's disk has it all.
// The replicas' disks are slow, so that the records reach them well before any note that is not synced on purpose.
func TestOnceARunningTapHasSaidWhereItsLaneEndsNoPowerCutGivesAFinding(t *testing.T) {
	longUnderRace(t)
	for _, after := range []time.Duration{200 * time.Millisecond, 300 * time.Millisecond, 400 * time.Millisecond} {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=15s", "--policy=probe=1000h")
				time.Sleep(2 * time.Second)
				restore := c.backUpAll("replica")
				time.Sleep(2 * time.Second)
				c.HangDisk("tap-0")
				answers := c.Chat(1)
				time.Sleep(400 * time.Millisecond)
				answers = append(answers, c.Chat(1)...)
				restore()
				c.MendDisk("tap-0")
				c.SlowDisk(20*time.Millisecond, "replica")
				c.Restart("replica")
				for _, name := range c.Names("replica") {
					for i := 0; !strings.Contains(c.Log(name), "had given out\" holder=tap-0"); i++ {
						if i == 2000 {
							t.Fatalf("%s has not heard the tap", name)
						}
						time.Sleep(5 * time.Millisecond)
					}
				}
				time.Sleep(after)
				c.Crash("replica", "tap")
				c.MendDisk("replica")
				c.Restart("replica", "tap")
				c.WaitClosed(1)
				c.WantSealed(answers...)
				c.wantNoRecordsLost("every record is there")
			})
		})
	}
}
