package harness

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/tapseal/tapseal/test/support/longtest"
)

// Isolated is true if the tests are running in their own network and mount namespaces.
var Isolated = os.Getenv("TAPSEAL_ISOLATED") == "1"

// Isolate re-executes the test binary in new network and mount namespaces, if the long tests are wanted and
// this machine allows it. Call it from TestMain.
func Isolate() {
	if Isolated || !longtest.On() || os.Geteuid() != 0 {
		return
	}
	argv := []string{"unshare", "--net", "--mount", "sh", "-c", `ip link set lo up && exec "$@"`, "sh"}
	if probe := exec.Command(argv[0], slices.Concat(argv[1:], InGroup(1), []string{"nft", "list", "ruleset"})...); probe.Run() == nil {
		panic(syscall.Exec(probe.Path, append(argv, os.Args...), append(os.Environ(), "TAPSEAL_ISOLATED=1")))
	}
}

// NeedIsolation skips a test that would change the firewall or the mounts of the machine itself.
// CI installs the tools, so there a long test that runs as root fails instead.
func NeedIsolation(t testing.TB) {
	t.Helper()
	const needs = "needs TAPSEAL_LONG=1, root, unshare, setpriv and nft"
	switch {
	case Isolated:
	case longtest.On() && os.Geteuid() == 0 && os.Getenv("CI") != "":
		t.Fatal(needs)
	default:
		t.Skip(needs)
	}
}

var groups atomic.Int32

// NextGroups returns the first of n group ids that no other test has.
func NextGroups(n int) int { return 50000 + int(groups.Add(int32(n))) - n }

// InGroup returns a command prefix that runs a command under the given group id, by which a firewall rule
// can match that command's packets.
func InGroup(group int) []string {
	return []string{"setpriv", fmt.Sprint("--regid=", group), "--clear-groups", "--pdeathsig=keep"}
}

// Drop silently drops the packets that match any of the nftables expressions, until heal is called.
func (c *Cluster) Drop(matches ...string) (heal func()) {
	c.t.Helper()
	NeedIsolation(c.t)
	nft := func(script string) {
		cmd := exec.Command("nft", "-f", "-")
		cmd.Stdin = strings.NewReader(script)
		if out, err := cmd.CombinedOutput(); err != nil {
			c.t.Fatalf("nft: %v\n%s", err, out)
		}
	}
	table := fmt.Sprint("table inet partition", NextGroups(1))
	nft(table + " {\nchain out {\ntype filter hook output priority 0\n" + strings.Join(matches, " drop\n") + " drop\n}\n}\n")
	return func() { nft("delete " + table + "\n") }
}
