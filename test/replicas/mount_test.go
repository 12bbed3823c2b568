package replicas

import (
	"errors"
	"os"
	"testing"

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
