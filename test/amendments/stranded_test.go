package amendments

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/bubble"
)

func startSmall(t *testing.T, taps string) *bubble.Cluster {
	return bubble.Start(t, "--taps="+taps, "--gateways=1", "--vaults=3", "--models=nano", "--samples=2", "--policy=probe=1000h")
}

// The tap saves the first swap and dies. When it returns, the address that it has saved is the other tap's again.
func TestATapThatSavedASwapOfAddressesHearsOfTheSwapBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startSmall(t, "2")
		swap := func(t *wire.Terms) {
			a, b := bubble.Entry(t, "tap-0"), bubble.Entry(t, "tap-1")
			a.Addr, a.Public, b.Addr, b.Public = b.Addr, b.Public, a.Addr, a.Public
		}
		dir := c.Self("tap-0").Dir
		c.Kill("tap-0")
		c.Amend(swap)
		if err := errors.Join(os.MkdirAll(dir, 0o700), config.UpdateAccord(filepath.Join(dir, "amended.toml"), c.Accord())); err != nil {
			t.Fatal(err)
		}
		c.Amend(swap)
		bubble.Eventually(t, "the other tap to be back", func() bool {
			self := c.Self("tap-1")
			return self != nil && self.Accord().AmendmentCount() == 2 && self.Current().Err() == nil && c.Ready("tap-1") == nil
		})
		c.Restart("tap-0")
		c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
	})
}

func TestAMovedCheckersReplayersHearWhereItWent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startSmall(t, "1")
		first, dirs := c.Accord(), map[string]string{}
		for _, name := range c.Names("replayer") {
			dirs[name] = c.Self(name).Dir
		}
		c.Amend(c.Move("checker"))
		time.Sleep(10 * time.Second)
		for name, dir := range dirs {
			if quorum.WithSavedAmendments(first, dir).AmendmentCount() != 1 {
				t.Errorf("%s would start again with its checker's old address", name)
			}
		}
	})
}

func TestAnOfficeWhosePeersHaveAllMovedFindsThem(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startSmall(t, "1")
		c.Kill("office-0")
		for i, replica := range c.Names("replica") {
			moved := []string{replica}
			if i == 0 {
				moved = append(moved, "tap", "checker")
			}
			c.Amend(c.Move(moved...))
			time.Sleep(3 * time.Second)
			c.WaitReady("replica")
		}
		c.Restart("office-0") // with its first accord
		c.WaitReady("office-0")
		if c.Self("office-0").Accord().Version() != c.Accord().Version() {
			t.Fatal("the office lacks the amendments")
		}
		c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
		c.WantClean()
	})
}

func TestAReplayerThatMissedItsCheckersMoveFindsItUnaided(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startSmall(t, "1")
		c.Kill("replayer")
		c.Amend(c.Move("checker"))
		time.Sleep(10 * time.Second)
		c.Kill("office-0", "replica-0")
		c.Restart("replayer") // with their first accord
		first := c.Self("replayer-0")
		c.WaitReady("replayer")
		if c.Self("replayer-0") != first {
			t.Error("it needed a supervisor to start it again")
		}
		c.Restart("office-0", "replica-0")
		c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
		c.WantClean()
	})
}
