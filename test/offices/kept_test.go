package offices

import (
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
)

func TestAnOfficeThatRestartsWithoutTheReplicasShowsTheViolationsThatItKept(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--samples=5", "--cheat=other-model", "--policy=probe=1h")
		isRed := func() bool { return strings.Contains(c.Page("/api/v1/standing"), `"not-compliant"`) }
		c.WaitSealed(3)
		c.Chat(10)
		c.Settle()
		bubble.Eventually(t, "the violation", isRed)
		time.Sleep(2 * time.Second)
		c.Kill("replica")
		c.Restart("office")
		bubble.Eventually(t, "the violation that was kept", isRed)
		for _, path := range []string{"/", "/findings", "/report", "/technical", "/where"} {
			if page := c.Page(path); !strings.Contains(page, "</html>") {
				t.Errorf("%s is %s", path, page)
			}
		}
	})
}
