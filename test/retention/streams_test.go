package retention

import (
	"sync"
	"testing"

	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// startLongStreams asks for that many answers of the greatest length at once.
// It returns a function that waits for them, and reports how many came to their proper end.
func startLongStreams(post func(body string) harness.Answer, streams int) (wait func() (whole int)) {
	results := make([]bool, streams)
	var clients sync.WaitGroup
	for i := range results {
		clients.Go(func() {
			results[i] = post(harness.Request("a long story, please", 32768, true)).Whole()
		})
	}
	return func() (whole int) {
		clients.Wait()
		for _, ok := range results {
			if ok {
				whole++
			}
		}
		return whole
	}
}

// The answers share one link for half a minute, which is about fifteen epochs. Samples fall in
// them while they are open and after they have ended. A vault that read all of the link's frames
// for each sample would fetch about half of the link's text every time, and miss the deadline.
func TestLongPacedAnswersOnABusyLinkAreRevealedInTime(t *testing.T) {
	longtest.Only(t)
	const streams = 500
	c := startProcesses(t, "--pace=1000", "--epoch=2s", "--samples=60", "--deadline=3s")
	post := func(body string) harness.Answer { return harness.Post(c.Links[0], body) }
	if whole := startLongStreams(post, streams)(); whole != streams {
		t.Errorf("%d of %d answers are whole", whole, streams)
	}
	c.WantClean()
	for _, f := range c.Findings() {
		t.Errorf("an honest operator has the finding %+v", f)
	}
	text := total(c, "gateway", "retention_text_bytes_total")
	each := total(c, "vault", "vault_openings_fetched_bytes_total") / total(c, "vault", "vault_reveals_total")
	t.Logf("a reveal fetched %.1f MB on average; the link's text was %.0f MB", each/1e6, text/1e6)
	if !(each < text/20) {
		t.Error("an opening's cost follows the link's traffic")
	}
}

// The gateways die in the middle of long answers, whose copies then have no end. The office comes
// back only afterwards, so every sample is opened from what the dead gateways left behind.
func TestLongAnswersOfAKilledGatewayAreRevealedAndThenFreed(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--pace=500", "--policy=probe=1000h")
		c.Stop("office-0")
		wait := startLongStreams(func(body string) harness.Answer { return c.Post("tap-0", body).Answer }, 20)
		bubble.Eventually(t, "copies of the answers", func() bool { return total(c, "gateway", "retention_copy_blocks_total") >= 60 })
		c.Kill("gateway-0", "gateway-1")
		if whole := wait(); whole != 0 {
			t.Errorf("%d answers ended before their gateway did", whole)
		}
		c.Restart("gateway-0", "office-0")
		c.WantClean()
		bubble.Eventually(t, "empty disks", func() bool { return onlyNotes(c) && total(c, "vault", "vault_repair_backlog") == 0 })
	})
}
