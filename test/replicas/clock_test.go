package replicas

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// skewedPrefix builds tapseal on a standard library whose wall clock is up to twelve hours out,
// differently in each process, and jumps twice a second. It returns a prefix that runs that binary
// in place of the usual one. Go reads the clock without libc, so no preloaded library can do this.
func skewedPrefix(t *testing.T) string {
	const reading = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
	const skew = "\tsec += int64(uint64(startNano+mono>>29)*0x9e3779b97f4a7c15>>32)%86400 - 43200\n"
	clock := harness.StandardLibrary(t, "time/time.go")
	binary := harness.BinaryWith(t, map[string]string{clock: longtest.Changed(t, clock, reading, reading+skew)})
	prefix := binary + "-instead"
	if err := os.WriteFile(prefix, fmt.Appendf(nil, "#!/bin/sh\nshift\nexec %s \"$@\"\n", binary), 0o755); err != nil {
		t.Fatal(err)
	}
	return prefix
}

// Sealing depends on no wall clock and waits for no tap (P2, P7). Every node here, not only the 64 taps, has a
// wall clock that jumps by hours. Epochs must keep their length, even while 24 taps are dead, paused or slow.
func TestSixtyFourTapsWithWildClocksSealLikeAnyOthers(t *testing.T) {
	longtest.Only(t)
	const epoch, slack = 2 * time.Second, time.Second
	prefix := skewedPrefix(t)
	for _, n := range []int{3, 5} {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			c := startReal(t, shape{replicas: n, taps: 64, prefix: prefix}, fmt.Sprint("--epoch=", epoch))
			var created []int64 // the one use of a tap's wall clock
			for _, link := range c.Links {
				var answer struct{ Created int64 }
				c.must(json.Unmarshal(harness.WaitAnswer(t, link, harness.Request("What time is it?", 5, false)).Response, &answer))
				created = append(created, answer.Created)
			}
			if spread := slices.Max(created) - slices.Min(created); spread < 12*3600 {
				t.Fatalf("the clocks are only %d s apart", spread)
			}
			first := c.published() + 2
			tr := c.startTraffic()
			c.waitEpochs(5)
			c.wantNoFailure(tr)
			c.wantAllKept(tr)
			c.wantNoGap()

			// Eight taps die, eight pause, and eight run for a twentieth of the time.
			var taps []string
			for _, node := range c.Nodes("tap") {
				taps = append(taps, node.Name)
			}
			tr = c.startTraffic("--timeout=5s")
			c.Kill(taps[:8]...)
			c.Pause(taps[8:16]...)
			for range 15 {
				c.Pause(taps[16:24]...)
				time.Sleep(950 * time.Millisecond)
				c.Resume(taps[16:24]...)
				time.Sleep(50 * time.Millisecond)
			}
			c.Resume(taps[8:16]...)
			tr.stop()
			c.wantAllKept(tr)
			epochs, err := c.ledger.Epochs(t.Context(), uint64(first), 0)
			c.must(err)
			var longest time.Duration
			for _, e := range epochs {
				longest = max(longest, e.Length)
				if e.Length < epoch || e.Length > epoch+slack {
					t.Errorf("epoch %d lasted %v", e.Epoch, e.Length)
				}
			}
			t.Logf("the longest of %d epochs lasted %v", len(epochs), longest)
		})
	}
}

// The test above needs far more than four cores just to run its processes. This is its case on the fake clock, where a shortage of
// processors cannot delay anything. Nor do libraries see the wrong clocks here.
func TestSixtyFourTapsWithWildClocksSealOnTimeOnTheFakeClock(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		const epoch, slack = 2 * time.Second, time.Second
		c := start(t, shape{replicas: 4, taps: 64}, "--vaults=3", "--samples=4", fmt.Sprint("--epoch=", epoch))
		pass := func(d time.Duration) {
			for range 2 * d / time.Second {
				for _, name := range c.Names() {
					c.Skew(name, rand.N(24*time.Hour)-12*time.Hour)
				}
				time.Sleep(time.Second / 2)
			}
		}
		first, taps := c.Progress().Published+1, c.Names("tap")
		stop := c.StartLoad(bubble.Load{Rate: 30})
		pass(5 * time.Second)
		history := stop()
		if failed := history.Failed(); len(failed) > 0 {
			t.Errorf("%d requests failed", len(failed))
		}
		c.wantNoGap()

		stop = c.StartLoad(bubble.Load{Rate: 30, Timeout: 2 * time.Second})
		c.Kill(taps[:8]...)
		c.Pause(taps[8:24]...)
		pass(7 * time.Second)
		c.Resume(taps[8:24]...)
		history = append(history, stop()...)
		c.WantClean()
		c.WantSealed(history.Whole()...)
		for _, e := range c.Epochs()[first:] {
			if e.Length < epoch || e.Length > epoch+slack {
				t.Errorf("epoch %d lasted %v", e.Epoch, e.Length)
			}
		}
	})
}

var clientClosing = regexp.MustCompile(`client-transport \w+\] Closing`)

// gRPC's own keepalive goes by the wall clock. Once that has gone back, nothing that a connection reads counts as a sign of life.
func TestAClockThatIsSetBackClosesNoHealthyConnection(t *testing.T) {
	longtest.Only(t) // It builds the standard library again.
	c := startReal(t, shape{replicas: 4, taps: 1, prefix: "env GRPC_GO_LOG_SEVERITY_LEVEL=info GRPC_GO_LOG_VERBOSITY_LEVEL=2 " + skewedPrefix(t)})
	closings := func() (count int) {
		for _, n := range c.Nodes("replica") {
			log, _ := os.ReadFile(n.Log)
			count += bytes.Count(log, []byte("keepalive ping")) + len(clientClosing.FindAll(log, -1))
		}
		return count
	}
	before := closings()
	time.Sleep(time.Minute)
	if n := closings() - before; n > 0 {
		t.Errorf("the replicas have lost %d connections", n)
	}
	answers := c.Chat(2)
	c.WantClean()
	c.WantSealed(answers...)
}

// Moving replicas to new hosts wipes them one at a time. The epoch must still end on time, or get samples for its true length.
func TestReplicasThatAreWipedInTurnKnowTheEpochsAge(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=12s")
		c.WaitSealed(1)
		began := time.Now()
		time.Sleep(5 * time.Second)
		for _, name := range c.Names("replica") {
			c.Wipe(name)
			c.Restart(name)
			c.WaitReady(name)
		}
		c.WaitSealed(2)
		if lasted, says := time.Since(began), c.Epochs()[1].Length; lasted > says+2*time.Second {
			t.Errorf("the epoch lasted %v, and its seal says %v", lasted, says)
		}
	})
}
