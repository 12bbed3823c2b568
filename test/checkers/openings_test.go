package checkers

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// largePrompt is close to the most that the default policy admits.
const largePrompt = 8_000_000

// paddedPrompt is what that takes in an opening.
const paddedPrompt = 8 << 20

// largeRequest returns a request with a prompt of largePrompt bytes. The prompt is random, so that it barely
// compresses.
func largeRequest(tokens int, stream bool) string {
	var prompt strings.Builder
	for prompt.Len() < largePrompt {
		prompt.WriteString(rand.Text())
	}
	return harness.Request(prompt.String(), tokens, stream)
}

// postAll sends requests atOnce at a time. Each must get a whole answer.
func postAll(t *testing.T, post func(string) harness.Answer, requests []string, atOnce int) {
	var clients errgroup.Group
	clients.SetLimit(atOnce)
	for _, request := range requests {
		clients.Go(func() error {
			if answer := post(request); !answer.Whole() {
				return fmt.Errorf("a request got status %d", answer.Status)
			}
			return nil
		})
	}
	if err := clients.Wait(); err != nil {
		t.Fatal(err)
	}
}

// An auditCost is what it took to audit some requests.
type auditCost struct {
	challenges int
	blobs      int   // the different blobs that reveals name
	stored     int64 // bytes of blobs on the fullest replica
	replays    int   // by the checker that ran the most
}

// quiet are the flags of a cluster whose audit is measured.
var quiet = []string{"--replicas=3", "--samples=200", "--deadline=1m", "--policy=probe=1000h"}

// A measured is a cluster of either kind, whose audit can be measured.
type measured interface {
	nodes
	// post sends a request to the first link.
	post(request string) harness.Answer
	// stored returns the bytes of blobs on the fullest replica.
	stored() int64
}

func (c *testCluster) post(request string) harness.Answer { return c.Post("tap-0", request).Answer }

func (c *testCluster) stored() (most int64) {
	for _, replica := range c.Names("replica") {
		var size int64
		for _, name := range must(c.Disk(replica).List()) {
			if strings.HasSuffix(name, ".pack") {
				size += must(c.Disk(replica).Size(name))
			}
		}
		most = max(most, size)
	}
	return most
}

// auditOf sends requests to a quiet cluster, and measures their audit. The replayers are away until every
// opening is stored. So no epoch is archived before the disks are measured, and the checkers meet a backlog.
func (c *observer) auditOf(cluster measured, requests ...string) (cost auditCost, epochs int) {
	t := c.t
	replayers := []string{"replayer-0", "replayer-1", "replayer-2"}
	cluster.Kill(replayers...)
	postAll(t, cluster.post, requests, 2) // A tap refuses more than a few large requests at once.
	last := c.status().Sealed + 2
	c.await("the reveals", func(s quorum.Status) bool { return s.Settled >= last })

	cost.stored = cluster.stored()
	blobs := map[wire.Hash]bool{}
	for epoch := uint64(1); epoch <= last; epoch++ {
		challenges := c.bundle(epoch).Challenges
		for _, ch := range challenges {
			blobs[ch.Reveal.Blob] = true
		}
		epochs += min(len(challenges), 1)
	}

	cluster.Restart(replayers...)
	sum := c.waitVotes(last, 0, 1, 2)
	if sum.match == 0 || sum.match != sum.challenges || sum.dissents != [3]int{} {
		t.Errorf("an honest operator got %+v", sum)
	}
	cost.challenges, cost.blobs = sum.challenges, len(blobs)
	for i := range wire.Checkers {
		cost.replays = max(cost.replays, int(cluster.Metric(fmt.Sprint("checker-", i), "checker_replays_total")))
	}
	t.Logf("%d requests in %d epochs: %+v", len(requests), epochs, cost)
	return cost, epochs
}

// want fails the test if the audit stored or replayed more than the given number of openings, each of the given
// size in bytes.
func (cost auditCost) want(t *testing.T, openings int, size int64) {
	t.Helper()
	if cost.blobs > openings || cost.replays > openings || cost.replays == 0 {
		t.Errorf("%d challenges took %d blobs and %d replays, want at most %d of each", cost.challenges, cost.blobs, cost.replays, openings)
	}
	// If vaults race to reveal an exchange, each replica may store one copy before it learns that another won.
	const replicas, proofAndBundle = 3, 2 << 10
	if most := replicas*int64(openings)*size + int64(cost.challenges)*proofAndBundle; cost.stored > most || cost.stored == 0 {
		t.Errorf("a replica stored %d bytes, want at most %d", cost.stored, most)
	}
}

// A client must not be able to overload the audit, and so get the operator accused (P7). An epoch that holds one
// huge request draws it 200 times, which must cost no more than drawing it once.
func TestARequestThatEverySampleDrawsIsStoredAndReplayedOnce(t *testing.T) {
	longtest.Only(t) // the test of a stream, below, has one exchange under many samples too
	bubble.Test(t, func(t *testing.T) {
		c := start(t, quiet...)
		cost, _ := c.auditOf(c, largeRequest(50, false))
		cost.want(t, 1, paddedPrompt+4096)
	})
}

// streamTokens is the length of a stream that lasts a second under "--pace=4000".
const streamTokens = 4000

// The samples by byte fall in different pieces of the answer, and each is judged by the answer up to its own piece.
func TestAStreamIsStoredAndReplayedOnceInEachEpoch(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, append(quiet, "--pace=4000")...)
		cost, epochs := c.auditOf(c, largeRequest(streamTokens, true))
		cost.want(t, epochs, paddedPrompt+16*streamTokens)
	})
}
