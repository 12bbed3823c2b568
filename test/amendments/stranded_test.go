package amendments

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/knownbug"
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
		first := c.Accord()
		for i, replica := range c.Names("replica") {
			moved := []string{replica}
			if i == 0 {
				moved = append(moved, "tap", "checker")
			}
			c.Amend(c.Move(moved...))
			time.Sleep(3 * time.Second)
			c.WaitReady("replica")
		}
		// The cluster would hand its own office the amended accord.
		c.Kill("office-0")
		office, err := node.NewOn(c.Machine("restored"), first, "office-0", c.Secrets("office-0"), t.TempDir(), slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		defer office.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		quorum.Follow(ctx, office)
		var broken error
		if office.Accord().Version() != c.Accord().Version() {
			broken = errors.New("the office lacks the amendments")
		}
		knownbug.Shows(t, broken, "lacks the amendments")
	})
}
