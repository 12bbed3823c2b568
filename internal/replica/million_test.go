package replica_test

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/chapter"
	"github.com/tapseal/tapseal/internal/replica"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

var pastEpochs = flag.Uint64("epochs", 1_000_000, "how long the history in TestAMillionEpochs is")

// This one runs the real programs. It needs 7 GB of disk, since the replicas share the files of their chapters.
func TestAMillionEpochsSlowNoRestartAndNoShortPeriod(t *testing.T) {
	longtest.Only(t)
	c := harness.Start(t, "--epoch=5m", "--taps=1", "--vaults=3", "--no-restart")
	c.Down()
	past := writePast(t, site.Dir(c.Dir), &replica.Past{Epochs: *pastEpochs})
	c.Up("--no-restart")
	c.WaitServing()

	within := func(limit time.Duration, what string, do func()) {
		began := time.Now()
		do()
		t.Logf("%s took %v", what, time.Since(began).Round(time.Millisecond))
		if time.Since(began) > limit {
			t.Errorf("that is over %v", limit)
		}
	}
	for range 3 {
		for _, name := range []string{"replica-3", "office-0"} {
			c.Kill(name)
			within(10*time.Second, "restarting "+name, func() { c.Restart(name); c.WaitReady(name) })
		}
	}
	logUse(t, c, "office-0")
	c.Kill("office-0")
	logUse(t, c, "replica-3")

	for _, epoch := range []uint64{10, past.Epochs / 2, past.Epochs - 10} {
		os.RemoveAll(filepath.Join(c.Dir, "cache"))
		from, to := past.End(epoch).Format(time.RFC3339), past.End(epoch+2).Format(time.RFC3339)
		within(time.Second, fmt.Sprint("judging ten minutes from epoch ", epoch), func() {
			if out := c.Run("standing", "--from", from, "--to", to); !strings.Contains(out.Stdout, "coverage  HOLDS") {
				t.Errorf("%+v", out)
			}
		})
		within(time.Second, "judging the last hour", func() {
			if out := c.Run("standing", "--last", "1h"); !strings.Contains(out.Stdout, "Period:") {
				t.Errorf("%+v", out)
			}
		})
	}
}

var oldEpochs = flag.Uint64("old-epochs", 5_000, "how long the history in TestALongPastOfFormat3 is")

func TestALongPastOfFormat3IsSoonJudged(t *testing.T) {
	longtest.Only(t)
	c := harness.Start(t, "--epoch=5m", "--taps=1", "--vaults=3", "--no-restart")
	c.Down()
	past := writePast(t, site.Dir(c.Dir), &replica.Past{Epochs: *oldEpochs, Format3: true})
	c.Up("--no-restart")
	c.WaitServing()
	began := time.Now()
	from, to := past.End(past.Epochs-3).Format(time.RFC3339), past.End(past.Epochs-1).Format(time.RFC3339)
	for !strings.Contains(c.Run("standing", "--from", from, "--to", to).Stdout, "coverage  HOLDS") {
		if time.Since(began).Seconds() > float64(past.Epochs)/100 {
			t.Fatal("the replicas certify fewer than 100 timesheets a second")
		}
		time.Sleep(time.Second)
	}
	t.Log("the last old epochs could be judged after", time.Since(began).Round(time.Second))
}

func TestEveryDiskIsReplacedBesideALostChapterWhoseBackupThenTurnsUp(t *testing.T) {
	longtest.Only(t)
	c := harness.Start(t, "--epoch=5m", "--taps=1", "--vaults=3", "--no-restart")
	c.Down()
	past := writePast(t, site.Dir(c.Dir), &replica.Past{Epochs: 2*chapter.Epochs + 10})
	c.Up("--no-restart")
	c.WaitServing()
	answers, epochs, replicas := c.Chat(4), c.Epochs()[:past.Epochs], c.Nodes("replica")
	files, _ := filepath.Glob(filepath.Join(replicas[0].Data, "history", "*.facts"))
	backup, err := os.ReadFile(files[0])
	for _, n := range replicas {
		err = cmp.Or(err, os.Remove(filepath.Join(n.Data, "history", filepath.Base(files[0]))))
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, n := range replicas {
		c.Kill(n.Name)
		c.Wipe(n.Name)
		c.Restart(n.Name)
		c.WaitReady(n.Name)
	}
	c.WaitReady("tap-0")
	answers = append(answers, c.Chat(4)...)
	bundle := filepath.Join(t.TempDir(), "bundle")
	if got := c.Run("export", "--epoch=5", "--out", bundle); got.Exit != 2 {
		t.Errorf("exporting a lost epoch gives %+v", got)
	}
	if err := os.WriteFile(files[0], backup, 0o600); err != nil {
		t.Fatal(err)
	}
	for _, n := range replicas {
		harness.Eventually(t, n.Name+" to be mended", func() bool {
			return c.Run("epochs", "--replica", n.Name).Exit == 0
		})
		if !slices.Equal(c.Epochs("--replica", n.Name)[:past.Epochs], epochs) {
			t.Errorf("%s has other epochs", n.Name)
		}
	}
	c.Must("export", "--epoch=5", "--out", bundle)
	if got := c.Receipts(c.History(answers...)); got["sealed"]+got["committed"] != len(answers) {
		t.Errorf("the receipts are %v", got)
	}
}

// writePast replaces the data of a cluster that is not running.
func writePast(t *testing.T, dir site.Dir, past *replica.Past) *replica.Past {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	office, err := dir.As("office-0")
	must(err)
	defer office.Close()
	a := office.Accord()
	past.ChapterEpochs, past.Ended = chapter.Epochs, time.Now()
	past.Cluster = &nodetest.Cluster{Accord: a, Secrets: map[string]config.Secrets{}}
	var replicas []*node.Self
	for _, n := range a.Own().Nodes {
		self, err := dir.As(n.Name)
		must(cmp.Or(err, os.RemoveAll(dir.Data(n.Name))))
		defer self.Close()
		self.Dir, past.Secrets[n.Name] = dir.Data(n.Name), self.Secrets
		if n.Role == wire.Replica {
			must(replica.Genesis(a, self.Secrets, self.Dir))
			replicas = append(replicas, self)
		}
	}
	office.Dir = dir.Data(office.Name)
	must(office.Save("accepted", wire.Marshal(past.Write(t, replicas...))))
	if past.Format3 {
		return past
	}
	for _, self := range replicas[1:] {
		must(exec.Command("cp", "-Rl", filepath.Join(replicas[0].Dir, "history"), self.Dir).Run())
	}
	return past
}

// logUse logs a node's share of a core over ten seconds, and its memory then.
func logUse(t *testing.T, c *harness.Cluster, name string) {
	stat := func() procfs.ProcStat {
		process, _ := procfs.NewProc(c.Node(name).PID)
		s, err := process.Stat()
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	before := stat()
	time.Sleep(10 * time.Second)
	t.Logf("%s uses %.2f cores and %d MiB", name, (stat().CPUTime()-before.CPUTime())/10, stat().ResidentMemory()>>20)
}
