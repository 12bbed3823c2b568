package checkers

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/lab/load"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// These tests measure speed and memory, which only real processes show. They are all long tests.

// A realCluster is a cluster of real processes, with a client of its ledger.
type realCluster struct {
	*harness.Cluster
	*observer
}

func startReal(t *testing.T, flags ...string) *realCluster {
	t.Helper()
	longtest.Only(t)
	c := harness.Start(t, append([]string{longGrace}, flags...)...)
	return &realCluster{c, &observer{t, ledger.New(c.As("office-0"))}}
}

func (c *realCluster) post(request string) harness.Answer { return harness.Post(c.Links[0], request) }

func (c *realCluster) stored() (most int64) {
	for _, replica := range c.Nodes("replica") {
		var size int64
		for _, pack := range must(filepath.Glob(filepath.Join(replica.Data, "lanes", "*.pack"))) {
			size += must(os.Stat(pack)).Size()
		}
		most = max(most, size)
	}
	return most
}

// peakMemory returns the most that a node's process has had resident, in MiB.
func (c *realCluster) peakMemory(name string) int {
	status := must(os.ReadFile(fmt.Sprintf("/proc/%d/status", c.Node(name).PID)))
	return must(strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))) >> 10
}

// The checkers must keep up with the reference deployment's 3,000 samples an epoch. This test measures time, so it
// needs a machine with cores to spare.
func TestThreeThousandVerdictsTakeUnderTenSeconds(t *testing.T) {
	c := startReal(t, "--samples=3000", "--epoch=10s", "--taps=4", "--gateways=4")
	stopLoad := c.StartLoad("--rate=300")
	delays := c.verdictDelays(3)
	stopLoad()
	last := c.status().Drawn
	t.Logf("from root to last verdict: %v", delays)
	if sum := c.waitVotes(last, 0, 1, 2); sum.match < 3*3000 || sum.match != sum.challenges || delays[2] > 10*time.Second {
		t.Errorf("%+v, and the slowest epoch took %v", sum, delays[2])
	}
}

// The same must hold while the machine serves about as much as it can. Vaults spread their openings over 18 s of that.
func TestThreeThousandVerdictsTakeUnderThirtySecondsUnderLoad(t *testing.T) {
	if runtime.NumCPU() < 32 {
		t.Skip("needs 32 cores")
	}
	c := startReal(t, "--samples=3000", "--epoch=60s", "--deadline=120s", "--taps=8")
	stopLoad := c.StartLoad("--rate=20000")
	delays := c.verdictDelays(2)
	counts := stopLoad().Counts()
	t.Logf("from root to last verdict: %v; requests: %+v", delays, counts)
	if sum := c.waitVotes(2, 0, 1, 2); sum.match < 2*3000 || sum.match != sum.challenges || delays[1] > 30*time.Second {
		t.Errorf("%+v, and the slowest epoch took %v", sum, delays[1])
	}
}

// addReplayer starts a further replayer for a checker, limited to one thread.
func (c *realCluster) addReplayer(checker, number int) {
	argv := c.Node(fmt.Sprint("replayer-", checker)).Argv
	c.StartByHand(fmt.Sprintf("replayer-%d-%d", checker, number), append(argv, "--threads=1", "--monitor=127.0.0.1:0"))
}

// The three checkers drain the same backlog in turn, with one, two and four replayers.
// Every challenge is on a long answer, so that replaying is what takes the time. An answer is
// replayed once however often it is drawn, so there must be many answers.
func TestThroughputGrowsWithReplayers(t *testing.T) {
	if runtime.NumCPU() < 8 {
		t.Skip("needs 8 cores")
	}
	c := startReal(t, "--samples=600", "--epoch=2s", "--policy=probe=1h")
	c.Kill("replayer-0", "replayer-1", "replayer-2")
	postAll(t, c.post, slices.Repeat([]string{strings.Replace(harness.Request("a long answer", 8000, false), "nano", "small", 1)}, 300), 32)
	last := c.status().Sealed + 2
	c.await("the reveals", func(s quorum.Status) bool { return s.Settled >= last })

	var rates [wire.Checkers]float64
	for checker, replayers := range []int{1, 2, 4} {
		began := time.Now()
		for number := range replayers {
			c.addReplayer(checker, number)
		}
		c.waitVotes(last, checker)
		took := time.Since(began)
		rates[checker] = c.Metric(fmt.Sprint("checker-", checker), "checker_replays_total") / took.Seconds()
	}
	t.Logf("replays a second with 1, 2 and 4 replayers: %.0f", rates)
	if rates[0] == 0 || rates[1] < 1.3*rates[0] || rates[2] < 1.3*rates[1] {
		t.Error("more replayers did not go faster")
	}
	if sum := c.countVotes(1, last); sum.match != sum.challenges {
		t.Errorf("an honest operator got %+v", sum)
	}
}

func TestALongBacklogDrainsInBoundedMemory(t *testing.T) {
	c := startReal(t, "--samples=3000", "--epoch=3s", "--deadline=1m")
	c.drainBacklog(c, 30_000, func() func() *load.Result { return c.StartLoad("--rate=50") }, func() bool { return true })
	if memory := c.peakMemory("checker-1"); memory > 400 {
		t.Errorf("the checker took %d MiB", memory)
	}
}

func TestAHundredThousandChallengesDrain(t *testing.T) {
	c := startReal(t, "--samples=3000", "--epoch=3s", "--deadline=1m")
	c.drainBacklog(c, 100_000, func() func() *load.Result { return c.StartLoad("--rate=50") }, func() bool { return true })
	t.Logf("replica-0 took %d MiB, and checker-1 %d", c.peakMemory("replica-0"), c.peakMemory("checker-1"))
}

// wantMemory fails the test if any process that handles openings has taken more than so many MiB.
func (c *realCluster) wantMemory(most int) {
	c.t.Helper()
	if longtest.Race() {
		return // The race detector's shadow memory is several times the heap.
	}
	for _, node := range c.Nodes("vault", "replica", "checker", "replayer") {
		if peak := c.peakMemory(node.Name); peak > most {
			c.t.Errorf("%s took %d MiB, want at most %d", node.Name, peak, most)
		}
	}
}

func TestALargeRequestIsAuditedInBoundedMemory(t *testing.T) {
	c := startReal(t, quiet...)
	cost, _ := c.auditOf(c, largeRequest(50, false))
	cost.want(t, 1, paddedPrompt+4096)
	c.wantMemory(250)
}

func TestALargeStreamIsAuditedInBoundedMemory(t *testing.T) {
	c := startReal(t, append(quiet, "--pace=4000")...)
	cost, epochs := c.auditOf(c, largeRequest(streamTokens, true))
	cost.want(t, epochs, paddedPrompt+16*streamTokens)
	c.wantMemory(400)
}

// The backlog here is 480 MB of different requests, so no process may hold all of it, and its copies, at once.
func TestABacklogOfManyLargeRequestsIsAuditedInBoundedMemory(t *testing.T) {
	c := startReal(t, append(quiet, "--samples=40")...)
	requests := make([]string, 60)
	for i := range requests {
		requests[i] = largeRequest(50, false)
	}
	cost, _ := c.auditOf(c, requests...)
	cost.want(t, len(requests), paddedPrompt+4096)
	c.wantMemory(700)
}
