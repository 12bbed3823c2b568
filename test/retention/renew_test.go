package retention

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/bubble"
)

func longRequest(tokens int, stream bool) string {
	return fmt.Sprintf(`{"model":"nano","messages":[{"role":"user","content":"Go on"}],"max_tokens":%d,"ignore_eos":true,"stream":%v}`, tokens, stream)
}

// Two answers last for 45 s, of which one is streamed. Both are sampled at their ends, long after their first segments have been pruned.
func TestLongAnswersDoNotHoldUpPruning(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=2", "--vaults=3", "--epoch=3s", "--samples=12", "--pace=15", "--policy=probe=1000h")
		c.AmendLater(c.SetPolicy("epoch=24h")) // Renewals must not follow terms that are yet to apply.
		var long [2]bubble.Answer
		var clients sync.WaitGroup
		for i := range long {
			clients.Go(func() { long[i] = c.Post("tap-0", longRequest(45*15, i == 0)) })
		}
		stop := c.StartLoad(bubble.Load{Rate: 1, Body: func(int) string { return bubble.Request(noise(100_000), 1, false) }})
		time.Sleep(40 * time.Second)
		stop()
		if held, written := total(c, "vault", "vault_bytes"), total(c, "gateway", "retention_shard_bytes_total"); held > written*4/5 {
			t.Errorf("the vaults hold %.0f bytes of the %.0f that were written", held, written)
		}
		clients.Wait()
		c.WantClean()
		c.WantSealed(long[:]...)
	})
}

func TestAStreamThatSendsNothingMoreDoesNotHoldUpPruning(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--epoch=3s", "--samples=2", "--pace=0.02", "--policy=probe=1000h")
		stream, err := c.HTTP.Post(c.Node("tap-0").Public+"/v1/chat/completions", "application/json", strings.NewReader(longRequest(10, true)))
		check(t, err)
		defer stream.Body.Close()
		_, err = bufio.NewReader(stream.Body).ReadString('\n')
		check(t, err)
		stop := c.StartLoad(bubble.Load{Rate: 1, Body: func(int) string { return bubble.Request(noise(100_000), 1, false) }})
		time.Sleep(40 * time.Second)
		stop()
		if held, written := total(c, "vault", "vault_bytes"), total(c, "gateway", "retention_shard_bytes_total"); held > written*4/5 {
			t.Errorf("the vaults hold %.0f bytes of the %.0f that were written", held, written)
		}
		time.Sleep(20 * time.Second) // in which the answer goes on, from its empty piece
		c.Kill("gateway")
		c.WantClean()
	})
}

// The tap pads 33 tokens to 64 by repeating their last frame, and is done before any renewal.
func TestPaddingHoldsUpPruningForAtMostTwiceItsAnswersTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const epoch = 2 * time.Second
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--epoch=2s", "--samples=1", "--pace=3", "--policy=probe=1000h")
		long := c.Post("tap-0", longRequest(33, true))
		c.Post("tap-0", longRequest(1, false))
		freed := func() bool { return total(c, "vault", "vault_bytes") == 0 }
		if bubble.Within(3*epoch, freed) {
			t.Error("the frame was pruned while it was being repeated")
		}
		if !bubble.Within(2*long.Ended.Sub(long.Sent)-time.Since(long.Ended), freed) {
			t.Error("the vaults still hold text")
		}
		c.WantClean()
	})
}

// The record of an answer whose connection ends names its last frame. The one with its last text has been pruned by then.
func TestAStreamThatStallsIsStillOpenedAfterItsConnectionEnds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--epoch=3s", "--samples=10", "--pace=0.02", "--policy=probe=1000h")
		stream, err := c.HTTP.Post(c.Node("tap-0").Public+"/v1/chat/completions", "application/json", strings.NewReader(longRequest(10, true)))
		check(t, err)
		defer stream.Body.Close()
		_, err = bufio.NewReader(stream.Body).ReadString('\n')
		check(t, err)
		for range 7 { // These move the lane on, and fill the files.
			c.Post("tap-0", bubble.Request(noise(300_000), 1, false))
			time.Sleep(5 * time.Second)
		}
		c.Kill("gateway")
		io.Copy(io.Discard, stream.Body)
		c.WantClean()
	})
}

// Streams that were admitted while there was space go on until they would have filled the vaults.
func TestAnswersThatFillTheVaultsCountAgainstNobody(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--epoch=2s", "--samples=4", "--pace=200", "--policy=probe=1000h", "--policy=abort_budget=2",
			"--node-flag=vault=--capacity=300000")
		c.Stop("office")
		var clients sync.WaitGroup
		for range 8 {
			clients.Go(func() {
				if c.Post("tap-0", longRequest(32768, true)).Whole() {
					t.Error("an answer fitted, so this showed nothing")
				}
			})
		}
		clients.Wait()
		if a := c.Post("tap-0", greeting); a.Status != 429 {
			t.Errorf("a further request got %d", a.Status)
		}
		c.Restart("office")
		c.WaitAnswer("tap-0", greeting)
		c.WantClean()
		for _, f := range c.Findings() {
			if f.Cause != evidence.DrawOverdue {
				t.Errorf("%s: %s", f.Subject, f.Detail())
			}
		}
	})
}
