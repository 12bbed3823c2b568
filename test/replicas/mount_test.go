package replicas

import (
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/knownbug"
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

// Three replicas start in turn before their disks, and catch up on the mount points. The fourth is down when the disks come.
func TestRecordsThatWereCommittedOnMountPointsOutlastTheMount(t *testing.T) {
	c := harness.Start(t, "--taps=1", "--vaults=1", "--epoch=2s", "--samples=4")
	late, link, hello := c.Nodes("replica")[:3], c.Links[0], harness.Request("Hello", 5, false)
	for _, n := range late {
		c.Stop(n.Name)
		if err := os.Rename(n.Data, n.Data+".disk"); err != nil {
			t.Fatal(err)
		}
		c.Restart(n.Name)
		c.WaitReady(n.Name)
	}
	c.Kill("replica-3")
	harness.WaitAnswer(t, link, hello)
	for _, n := range late {
		c.Pause(n.Name)
	}
	for _, n := range late {
		if err := errors.Join(os.Rename(n.Data, n.Data+".hidden"), os.Rename(n.Data+".disk", n.Data)); err != nil {
			t.Fatal(err)
		}
		c.Resume(n.Name)
	}
	readyz := func(monitor string) string {
		reply, err := http.Get(monitor + "/readyz")
		if err != nil {
			return ""
		}
		defer reply.Body.Close()
		text, _ := io.ReadAll(reply.Body)
		return string(text)
	}
	for _, n := range late {
		harness.Eventually(t, n.Name+" to exit", func() bool { return readyz(n.Monitor) == "" })
	}
	for _, n := range c.Nodes("replica") {
		c.Restart(n.Name)
	}
	var broken error
	harness.Eventually(t, "an answer, or word of a loss", func() bool {
		for _, n := range c.Nodes("replica") {
			if text := readyz(n.Monitor); strings.Contains(text, "history is lost") {
				broken = errors.New(text)
			}
		}
		return broken != nil || harness.Post(link, hello).Whole()
	})
	knownbug.MayShow(t, broken, "history is lost")
}
