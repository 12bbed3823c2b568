package replicas

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// leaveBehind stops a minority of the replicas, lets the majority publish without them, and returns the majority.
func (c *realCluster) leaveBehind() (majority []string) {
	majority, stale := c.replicas[:len(c.replicas)/2+1], c.replicas[len(c.replicas)/2+1:]
	c.Kill(stale...)
	c.waitEpochs(3)
	return majority
}

// waitReason waits until a node's /readyz gives a reason that contains the given words.
func (c *realCluster) waitReason(name, words string) {
	c.t.Helper()
	harness.Eventually(c.t, fmt.Sprintf("%s to say %q", name, words), func() bool {
		return c.t.Failed() || strings.Contains(fmt.Sprint(cluster.Ready(c.t.Context(), c.Node(name).Monitor)), words)
	})
}

// If the only replicas that had the latest roots lose their disks, going on could publish a second root for an
// epoch (P2). The cluster must refuse all requests, through any restarts, until both parties accept the loss.
func TestAClusterThatLostAMajorityOfDisksStopsUntilThePartiesAcceptIt(t *testing.T) {
	withThreeAndFiveReal(t, func(t *testing.T, n int) {
		c := startReal(t, shape{replicas: n, taps: 1})
		tr := c.startTraffic()
		lost := c.leaveBehind()
		answer := c.Chat(1)[0]
		c.Wipe(lost...)
		tr.stop()

		// They come back one after another, and each then restarts, on whatever it has written since.
		c.Restart(c.replicas[len(lost):]...)
		for range 2 {
			for _, name := range lost {
				c.Restart(name)
				c.keepRefusing(500 * time.Millisecond)
			}
		}
		for _, name := range c.replicas {
			c.waitReason(name, "a majority of the replicas' disks")
		}
		c.keepRefusing(2 * time.Second)
		c.acceptLoss(answer)
	})
}

// Replicas that are all restored from old copies cannot tell that their disks are old. The office remembers the
// last root that it accepted, and must stop them before they publish another for the same epoch (P2).
func TestAMajorityRestoredFromOldCopiesPublishesNoSecondRoot(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := startReal(t, shape{replicas: 3, taps: 1})
	tr := c.startTraffic()
	c.Kill("replica-2")
	restores := []func(){c.backUp("replica-0"), c.backUp("replica-1")}
	c.waitEpochs(3)
	answer, lost := c.Chat(1)[0], float64(c.published())
	harness.Eventually(t, "the office to accept an epoch that will be lost", func() bool { return c.Metric("office-0", "office_accepted_epoch") >= lost })
	tr.stop()
	c.stopWatching() // until the office is heard, the replicas list fewer epochs than were published
	c.Kill(c.replicas...)
	for _, restore := range restores {
		restore()
	}
	c.Restart(c.replicas...)
	for range 2 {
		for _, name := range c.replicas {
			c.waitReason(name, "went back in time")
			if published := c.Metric(name, "replica_published_epoch"); published >= lost {
				t.Errorf("%s has published epoch %v again", name, published)
			}
		}
		c.keepRefusing(time.Second)
		c.Kill("office-0") // they stay stopped without it
		c.Restart(c.replicas...)
	}
	c.waitReason("replica-0", "went back in time")
	c.acceptLoss(answer)
}

// No amendment can replace half of the replicas, so the successor must.
func TestASuccessorReplacesReplicasThatHaveLostTheirKeys(t *testing.T) {
	t.Parallel()
	c := startReal(t, shape{replicas: 4, taps: 1})
	c.waitEpochs(2)
	fresh, file, lost := t.TempDir(), filepath.Join(t.TempDir(), "successor.toml"), c.replicas[:2]
	harness.Must(t, append([]string{"keys", "new", "--dir", fresh}, lost...)...)
	declare := []string{"loss", "declare", "--out", file}
	for _, name := range lost {
		declare = append(declare, "--replace", name+"="+filepath.Join(fresh, name+".pub"))
	}
	c.Kill(lost[0])
	if result := c.Run(declare...); result.Exit != 2 || !strings.Contains(result.Stderr, "nothing was signed") {
		t.Fatalf("with a majority running, the loss gave %+v", result)
	}
	c.stopWatching()
	c.Wipe(lost...)
	if result := c.Run(append(slices.Clone(declare), "--data", filepath.Join(c.Dir, "mistyped"))...); !strings.Contains(result.Stderr, "check --data") {
		t.Fatalf("with a wrong folder, the loss gave %+v", result)
	}
	c.Must(declare...)
	if shown := c.Run("loss", "accept", "--sign", file); shown.Exit != 0 || strings.Count(shown.Stdout, "replaces  ") != 2 {
		t.Fatalf("the operator was shown %+v", shown)
	}
	c.Down()
	for _, name := range lost {
		c.must(os.Rename(filepath.Join(fresh, name+".key"), site.Dir(c.Dir).Key(name)))
	}
	if result := c.Run("loss", "resume", file, "--data", filepath.Join(c.Dir, "mistyped")); !strings.Contains(result.Stderr, "check --data") {
		t.Fatalf("with a wrong folder, resuming gave %+v", result)
	}
	c.Must("loss", "resume", file)
	c.Up()
	answers := c.Chat(2)
	c.WantClean()
	c.WantSealed(answers...)
}

// acceptLoss follows the runbook on a cluster that has lost its history, and checks that the cluster resumes under
// a successor accord. lost is an answer whose record was lost. Its receipt must not accuse the operator (P7).
func (c *realCluster) acceptLoss(lost harness.Answer) {
	t, file := c.t, filepath.Join(c.t.TempDir(), "successor.toml")
	t.Helper()
	if t.Failed() {
		t.FailNow()
	}
	wantRefused := func(because string, args ...string) {
		t.Helper()
		if result := c.Run(args...); result.Exit != 2 || !strings.Contains(result.Stderr, because) {
			t.Fatalf("%v should fail and say %q: %+v", args, because, result)
		}
	}
	if result := c.Run("status"); result.Exit != 1 || !strings.Contains(result.Stdout, "tapseal loss") {
		t.Errorf("status does not say what to do: %+v", result)
	}
	wantRefused("check --data", "loss", "declare", "--data", filepath.Join(c.Dir, "mistyped"), "--out", file)
	c.Must("loss", "declare", "--out", file)
	c.Must("loss", "accept", file)
	wantRefused("the operator has not signed", "loss", "resume", file)
	c.Must("loss", "accept", "--sign", file)
	wantRefused("stop this host's nodes first", "loss", "resume", file)
	c.stopWatching()
	c.Down()
	c.Must("loss", "resume", file)
	c.Up()

	successor, err := config.LoadAccord(site.Dir(c.Dir).Accord())
	c.must(err)
	if loss := successor.Loss(); successor.ID() == c.accord.ID() || loss == nil || loss.Predecessor != c.accord.ID() ||
		loss.Epoch == 0 || int(loss.Epoch) <= c.published() && loss.Root != c.roots[loss.Epoch-1] {
		t.Errorf("accord %s follows %s after the loss %+v", successor.ID(), c.accord.ID(), loss)
	}
	if result := harness.Run(t, "receipt", "complain", "--console", c.Console, lost.Receipt); strings.Contains(result.Stdout, "missing") {
		t.Errorf("a lost receipt accuses the operator: %+v", result)
	}
	answers := c.Chat(5)
	c.WantClean()
	c.WantSealed(answers...)
	if findings := c.Findings(); len(findings) != 1 || findings[0].Subject != "replicas" || !strings.Contains(findings[0].Detail, "lost a majority") {
		t.Errorf("the loss should be the one finding: %+v", findings)
	}
	wantRefused("no replica says that the history is lost", "loss", "declare", "--out", file+".2")

	// The acceptance does not serve for a second loss, even on a host whose old accord has been put back.
	c.Down()
	wiped := site.Dir(c.Dir).Data("replica-0")
	c.must(os.RemoveAll(wiped))
	if result := c.Run("loss", "resume", file); result.Exit != 0 || !strings.Contains(result.Stdout, "nothing was changed") {
		t.Errorf("a second run gave %+v", result)
	}
	c.must(config.UpdateAccord(site.Dir(c.Dir).Accord(), c.accord))
	wantRefused("has already left that accord", "loss", "resume", file)
	if _, err := os.Stat(wiped); err == nil {
		t.Error("a lost disk got a second genesis")
	}
}
