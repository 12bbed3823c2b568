package retention

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// Unlike a disk that fills slowly, this one gives no warning: the kernel cuts a write short and fails it.
func TestAVaultWhoseWritesFailRecoversByItself(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := startProcesses(t)
	c.Stop("office-0")
	stop := c.StartLoad("--rate=50", "--seed=4")
	awaitTraffic(t, c, 20)
	limit := func(bytes uint64) {
		check(t, unix.Prlimit(c.Node(vault(0)).PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: bytes, Max: unix.RLIM_INFINITY}, nil))
	}
	limit(10)
	harness.Eventually(t, "a write to fail", func() bool { return c.Metric(vault(0), "vault_room") == 2 })
	awaitTraffic(t, c, 50)
	wantAllAnswered(t, stop())

	limit(unix.RLIM_INFINITY)
	for i := range 6 {
		c.WaitRepaired(vault(i))
	}
	c.Wipe(vault(6), vault(7), vault(8))
	c.Restart("office-0")
	c.WantClean()
}
