package cli

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestResumingCanBeRunAgainAndNeverWritesASecondGenesis(t *testing.T) {
	must := func(t *testing.T, errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	c, names := nodetest.New(t, nil), []string{"replica-0", "replica-1", "vault-0"}
	successor, suffix := c.Successor().Accord, "."+c.Accord.ID().String()[:12]
	loss, file := &wire.Loss{Predecessor: c.Accord.ID()}, filepath.Join(t.TempDir(), "successor.toml")
	loss.Office = loss.Sign(successor, c.Secrets["office-0"].SigningKey())
	loss.Operator = loss.Sign(successor, c.Secrets[accord.OperatorName].SigningKey())
	must(t, accord.SaveLoss(file, c.Accord, successor, loss))

	for _, blocked := range []string{"keys/replica-1.key", "accord.toml" + suffix + ".next.draft", "accord.toml" + suffix + ".draft", "the last rename"} {
		t.Run(blocked, func(t *testing.T) {
			dir := hostWith(t, c, names...)
			cmd, obstacle := lossResumeCmd{lossFlags{Dir: string(dir)}, file}, filepath.Join(string(dir), blocked)
			for _, name := range names {
				must(t, os.MkdirAll(dir.Data(name)+"/old", 0o700))
			}
			if blocked == "the last rename" {
				must(t, cmd.Run(), os.Rename(dir.Accord(), dir.Accord()+suffix+".next"), config.UpdateAccord(dir.Accord(), c.Accord))
			} else {
				must(t, os.RemoveAll(obstacle), os.MkdirAll(obstacle+"/full", 0o700))
				for range 2 {
					if cmd.Run() == nil {
						t.Fatal("it was not cut short")
					}
				}
				must(t, os.RemoveAll(obstacle), config.Replace(dir.Key("replica-1"), c.Secrets["replica-1"], 0o600))
			}
			must(t, cmd.Run())
			if a, err := config.LoadAccord(dir.Accord()); err != nil || a.ID() != successor.ID() || a.Loss() == nil {
				t.Fatalf("the host has not switched: %v", err)
			}
			for _, name := range names {
				must(t, os.Remove(dir.Data(name)+suffix+"/old"))
			}
			for _, name := range names[:2] {
				must(t, fsckCmd{Accord: dir.Accord(), Data: dir.Data(name)}.Run())
			}

			must(t, os.RemoveAll(dir.Data("replica-0")), os.Mkdir(dir.Data("vault-0")+"/new", 0o700), cmd.Run())
			must(t, os.Remove(dir.Data("vault-0")+"/new"), config.UpdateAccord(dir.Accord(), c.Accord))
			if cmd.Run() == nil {
				t.Error("it ran again on a host whose old accord was put back")
			}
			if _, err := os.Stat(dir.Data("replica-0")); err == nil {
				t.Error("a disk that was lost later got a second genesis")
			}
		})
	}
}
