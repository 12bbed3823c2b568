package privacy

import (
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/harness"
)

// A cluster is searched in the same way whether it is on the fake clock or of real processes.
type cluster interface {
	As(name string) *node.Self
	Kill(names ...string)
	Restart(names ...string)
	RestartWith(name string, flags ...string)
	WaitReady(names ...string)

	// client reaches the links and the console.
	client() *http.Client
	// settle waits for every verdict, and also reports whether the ledger has a finding.
	settle() (sum bubble.Sum, found bool)
	// kept returns, by where they are, the nodes' files and logs, the metrics of the office and the replicas, and what the
	// office can export of so many epochs.
	kept(epochs uint64) map[string][]byte
}

type simulated struct {
	*bubble.Cluster
	t *testing.T
}

func (c simulated) client() *http.Client       { return c.HTTP }
func (c simulated) settle() (bubble.Sum, bool) { return c.Settle(), len(c.Findings()) > 0 }

func (c simulated) kept(epochs uint64) map[string][]byte {
	kept := map[string][]byte{"the log": []byte(c.Log())}
	for epoch := uint64(1); epoch <= epochs; epoch++ {
		kept[fmt.Sprint("bundle ", epoch)] = wire.Marshal(c.Bundle(epoch))
	}
	for _, f := range c.Findings() {
		kept[f.Key()] = append(f.Marshal(), f.Detail()...)
	}
	for _, name := range c.Names("office", "replica") {
		kept[name+"'s metrics"] = []byte(must(c.Monitor(name, "/metrics")))
	}
	for _, name := range c.Names() {
		disk := c.Disk(name).Copy()
		for _, file := range must(disk.List()) {
			data := make([]byte, must(disk.Size(file)))
			if err := disk.Read(file, 0, data); err != nil {
				c.t.Fatal(err)
			}
			kept[name+"'s "+file] = data
		}
		if self := c.Self(name); self != nil {
			maps.Copy(kept, filesIn(self.Dir)) // its caches
		}
	}
	return kept
}

type processes struct{ *harness.Cluster }

func (processes) client() *http.Client { return http.DefaultClient }

func (c processes) settle() (bubble.Sum, bool) {
	sum := c.Settle()
	inLedger := func(f harness.Finding) bool { return f.Subject != "operator" } // the others are derived from verdicts
	return bubble.Sum{Epoch: uint64(sum.Epoch), Match: sum.Match, Mismatch: sum.Mismatch, RevealMissed: sum.RevealMissed},
		slices.ContainsFunc(c.Findings(), inLedger)
}

func (c processes) kept(epochs uint64) map[string][]byte {
	shown := c.Must("epochs", "--json") + c.Must("findings", "--json")
	for _, e := range c.Epochs()[:epochs] {
		if e.Challenges > 0 {
			c.Must("export", fmt.Sprint("--epoch=", e.Epoch), "--out", filepath.Join(c.Dir, fmt.Sprint("bundle-", e.Epoch)))
			shown += c.Must("challenges", fmt.Sprint("--epoch=", e.Epoch), "--json")
		}
	}
	kept := filesIn(c.Dir)
	kept["the office's output"] = []byte(shown)
	for _, n := range c.Nodes("office", "replica") {
		kept[n.Name+"'s metrics"] = get(c.client(), n.Monitor+"/metrics")
	}
	return kept
}

// filesIn returns the content of every file under a folder, by its path.
func filesIn(dir string) map[string][]byte {
	files := map[string][]byte{}
	filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			files[path], _ = os.ReadFile(path) // it may have been pruned just now
		}
		return nil
	})
	return files
}
