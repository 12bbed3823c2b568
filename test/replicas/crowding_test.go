package replicas

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

func TestOneClientsLargeOpeningsKeepNoOtherClientOut(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := start(t, shape{replicas: 3, taps: 1, smallDisks: true}, "--policy=probe=1000h")
		c.Kill("replayer-1", "replayer-2") // as if their replays were slow
		c.leaveFree(reserve+6<<20, "replica")
		var broken error
		for i := 0; i < 40 && broken == nil; i++ {
			prompt := make([]byte, 256<<10)
			rand.Read(prompt)
			c.Post("tap-0", bubble.Request(hex.EncodeToString(prompt), 1, false))
			time.Sleep(time.Second / 2)
			if a := c.Post("tap-0", bubble.Request("Hello", 1, false)); !a.Whole() {
				broken = fmt.Errorf("a small request got status %d", a.Status)
				c.waitFull()
			}
		}
		knownbug.Shows(t, broken, "status 503")
	})
}
