package checkers

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/longtest"
	"github.com/tapseal/tapseal/test/harness"
)

// largePrompt is close to the most that the default policy admits.
const largePrompt = 8_000_000

// largeRequest returns a request with a prompt of largePrompt bytes. The prompt is random, so that it barely
// compresses.
func largeRequest(tokens int, stream bool) string {
	var prompt strings.Builder
	for prompt.Len() < largePrompt {
		prompt.WriteString(rand.Text())
	}
	return harness.Request(prompt.String(), tokens, stream)
}

// postAll sends requests to the first link, atOnce at a time. Each must get a whole answer.
func (c *testCluster) postAll(requests []string, atOnce int) {
	var clients errgroup.Group
	clients.SetLimit(atOnce)
	for _, request := range requests {
		clients.Go(func() error {
			if answer := harness.Post(c.Links[0], request); !answer.Whole() {
				return fmt.Errorf("a request got status %d", answer.Status)
			}
			return nil
		})
	}
	if err := clients.Wait(); err != nil {
		c.t.Fatal(err)
	}
}

// An auditCost is what it took to audit some requests.
type auditCost struct {
	challenges int
	blobs      int            // the different blobs that reveals name
	stored     int64          // bytes of blobs on the fullest replica
	replays    int            // by the checker that ran the most
	memory     map[string]int // by role, the highest peak of any process in MiB
}

// auditOf sends requests to a quiet cluster, and measures their audit. The replayers are away until every
// opening is stored. So no epoch is archived before the disks are measured, and the checkers meet a backlog.
func auditOf(t *testing.T, requests []string, flags ...string) (cost auditCost, epochs int) {
	c := start(t, append([]string{"--replicas=3", "--samples=200", "--deadline=1m", "--policy=probe=1000h"}, flags...)...)
	replayers := []string{"replayer-0", "replayer-1", "replayer-2"}
	c.Kill(replayers...)
	c.postAll(requests, 2) // A tap refuses more than a few large requests at once.
	last := c.status().Sealed + 2
	c.await("the reveals", func(s ledger.Status) bool { return s.Settled >= last })

	for _, replica := range c.Nodes("replica") {
		var size int64
		for _, pack := range must(filepath.Glob(filepath.Join(replica.Data, "lanes", "*.pack"))) {
			size += must(os.Stat(pack)).Size()
		}
		cost.stored = max(cost.stored, size)
	}
	blobs := map[audit.Hash]bool{}
	for epoch := uint64(1); epoch <= last; epoch++ {
		challenges := c.bundle(epoch).Challenges
		for _, ch := range challenges {
			blobs[ch.Reveal.Blob] = true
		}
		epochs += min(len(challenges), 1)
	}

	c.Restart(replayers...)
	sum := c.waitVotes(last, 0, 1, 2)
	if sum.match == 0 || sum.match != sum.challenges || sum.dissents != [3]int{} {
		t.Errorf("an honest operator got %+v", sum)
	}
	cost.challenges, cost.blobs, cost.memory = sum.challenges, len(blobs), map[string]int{}
	for i := range audit.Checkers {
		cost.replays = max(cost.replays, int(c.Metric(fmt.Sprint("checker-", i), "checker_replays_total")))
	}
	for _, node := range c.Nodes("vault", "replica", "checker", "replayer") {
		cost.memory[node.Role] = max(cost.memory[node.Role], c.peakMemory(node.Name))
	}
	t.Logf("%d requests in %d epochs: %+v", len(requests), epochs, cost)
	return cost, epochs
}

// want fails the test if the audit stored or replayed more than the given number of openings, each of the given
// size in bytes, or if any process took more than memory MiB.
func (cost auditCost) want(t *testing.T, openings int, size int64, memory int) {
	t.Helper()
	if cost.blobs > openings || cost.replays > openings || cost.replays == 0 {
		t.Errorf("%d challenges took %d blobs and %d replays, want at most %d of each", cost.challenges, cost.blobs, cost.replays, openings)
	}
	// If vaults race to reveal an exchange, each replica may store one copy before it learns that another won.
	const replicas, proofAndBundle = 3, 2 << 10
	if most := replicas*int64(openings)*size + int64(cost.challenges)*proofAndBundle; cost.stored > most {
		t.Errorf("a replica stored %d bytes, want at most %d", cost.stored, most)
	}
	if longtest.Race() {
		return // The race detector's shadow memory is several times the heap.
	}
	for role, peak := range cost.memory {
		if peak > memory {
			t.Errorf("a %s took %d MiB, want at most %d", role, peak, memory)
		}
	}
}

// A client must not be able to overload the audit, and so get the operator accused (P7). An epoch that holds one
// huge request draws it 200 times, which must cost no more than drawing it once.
func TestARequestThatEverySampleDrawsIsStoredAndReplayedOnce(t *testing.T) {
	longtest.Variant(t) // the test of a stream, below, has one exchange under many samples too
	t.Parallel()
	cost, _ := auditOf(t, []string{largeRequest(50, false)})
	cost.want(t, 1, largePrompt+4096, 250)
}

// The samples by byte fall in different pieces of the answer, and each is judged by the answer up to its own piece.
func TestAStreamIsStoredAndReplayedOnceInEachEpoch(t *testing.T) {
	t.Parallel()
	const tokens = 4000
	cost, epochs := auditOf(t, []string{largeRequest(tokens, true)}, "--pace=4000")
	cost.want(t, epochs, largePrompt+16*tokens, 400)
}

// The backlog here is 480 MB of different requests, so no process may hold all of it, and its copies, at once.
func TestABacklogOfManyLargeRequestsIsAuditedInBoundedMemory(t *testing.T) {
	longtest.Only(t)
	requests := make([]string, 60)
	for i := range requests {
		requests[i] = largeRequest(50, false)
	}
	cost, _ := auditOf(t, requests, "--samples=40")
	cost.want(t, len(requests), largePrompt+4096, 700)
}
