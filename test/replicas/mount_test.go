package replicas

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/test/harness"
)

// To a process, a folder that is moved away and replaced by another is like a disk that is mounted or unmounted. The replicas' open
// files are then not those that a restart would find.
func TestReplicasWhoseFoldersAreSwappedConfirmNothing(t *testing.T) {
	c := harness.Start(t, "--taps=1", "--vaults=1", "--epoch=2s", "--samples=4")
	answers, link := c.Chat(3), c.Links[0]
	for _, n := range c.Nodes("replica") {
		c.Pause(n.Name)
		if err := errors.Join(os.Rename(n.Data, n.Data+".disk"), os.CopyFS(n.Data, os.DirFS(n.Data+".disk"))); err != nil {
			t.Fatal(err)
		}
		c.Resume(n.Name)
	}
	for range 3 {
		if harness.Post(link, harness.Request("Hello", 5, false)).Whole() {
			t.Fatal("an answer was released")
		}
	}
	for _, n := range c.Nodes("replica") {
		c.Kill(n.Name)
		if err := errors.Join(os.RemoveAll(n.Data), os.Rename(n.Data+".disk", n.Data)); err != nil {
			t.Fatal(err)
		}
	}
	for _, n := range c.Nodes("replica") {
		c.Restart(n.Name)
	}
	answers = append(answers, harness.WaitAnswer(t, link, harness.Request("Hello", 5, false)))
	c.WantClean()
	c.WantSealed(answers...)
}

// Three replicas start in turn before their disks. If they ran on the mount points, they would catch up there. The fourth is down
// when the disks come.
func TestRecordsThatWereCommittedOnMountPointsOutlastTheMount(t *testing.T) {
	c := harness.Start(t, "--taps=1", "--vaults=1", "--epoch=2s", "--samples=4")
	late, link, hello := []string{"replica-0", "replica-1", "replica-2"}, c.Links[0], harness.Request("Hello", 5, false)
	mount := c.FitDisks("", late...)
	answers := []harness.Answer{harness.WaitAnswer(t, link, hello)}
	running := 0
	for _, name := range late {
		c.Stop(name)
		c.Restart(name)
		if c.RunsWithoutDisk(name) {
			running++
		}
	}
	c.Kill("replica-3")
	if running == len(late) {
		answers = append(answers, harness.WaitAnswer(t, link, hello))
	}
	c.Kill(late...)
	mount(late...)
	c.Restart("replica-3")
	harness.Eventually(t, "an answer", func() bool {
		for _, n := range c.Nodes("replica") {
			if err := cluster.Ready(t.Context(), n.Monitor); err != nil && strings.Contains(err.Error(), "history is lost") {
				t.Fatal(err)
			}
		}
		return harness.Post(link, hello).Whole()
	})
	c.WantClean()
	c.WantSealed(answers...)
}
