package vault_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/sim"
	"github.com/tapseal/tapseal/test/support/vaulttest"
)

func TestVaultsThatHaveAllLostAPackNeverSayThatAllIsWell(t *testing.T) {
	if longtest.Race() && testing.Short() {
		longtest.Only(t)
	}
	sim.Test(t, func(t *testing.T) {
		ring := vaulttest.StartOnFiles(t, 3, fiveMinutes)
		l, prompt := ring.Link(ring.Client(), 1), noise(600_000)
		call(t, ring, l, "ann", prompt)
		cut, _ := l.Cut()
		ring.Restart(ring.All()...)
		ring.Settled(cut) // So only the last call's recipe needs the packs, and it is in another file.
		ring.AwaitGreetings()
		var old []string
		for _, i := range ring.All() {
			files, _ := filepath.Glob(filepath.Join(ring.Folder(i), "5*"))
			old = append(old, files...)
		}
		other := noise(70_000)
		for range 300 {
			call(t, ring, l, "bob", other)
		}
		call(t, ring, l, "ann", prompt)
		time.Sleep(10 * time.Second)
		ring.Stop(ring.All()...)
		for _, file := range old {
			if err := os.Remove(file); err != nil {
				t.Fatal(err)
			}
		}
		ring.Restart(ring.All()...)
		for began := time.Now(); ring.Metric(0, "lost_blocks") == 0; time.Sleep(10 * time.Millisecond) {
			if margin := ring.Metric(0, "loss_margin"); margin >= 0 || time.Since(began) > 10*time.Second {
				t.Fatalf("after %v no loss is reported, and the margin is %v", time.Since(began), margin)
			}
		}
	})
}
