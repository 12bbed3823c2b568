// Package docs keeps the documents true: the README's commands work, and no link leads nowhere.
package docs

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/internal/cluster"
	"github.com/tapseal/tapseal/internal/cluster/clustertest"
)

const root = "../.."

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestTheReadmesCommandsWork(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	c := clustertest.New(t)
	here := strings.NewReplacer("./tapseal", clustertest.Binary(t), "/tmp/accord", c.Dir, "/tmp", t.TempDir())
	var blocks []string
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(read(t, root+"/README.md"), -1) {
		blocks = append(blocks, here.Replace(block[1]))
	}
	// The demo has a test of its own, and Binary has done the build.
	if len(blocks) != 4 || blocks[0] != "go run ./cmd/tapseal demo\ngo test ./...\n" {
		t.Fatalf("the README has commands that this test does not know: %q", blocks)
	}
	c.StartByHand("up", strings.Fields(strings.TrimPrefix(blocks[1], "go build ./cmd/tapseal\n")))
	clustertest.Eventually(t, "the cluster to serve", func() bool {
		_, err := cluster.Dir(c.Dir).ReadManifest()
		return err == nil
	})
	run := func(script string, want ...string) {
		t.Helper()
		out, err := exec.CommandContext(t.Context(), "sh", "-ec", script).CombinedOutput()
		if err != nil {
			t.Fatalf("%s%v\n%s", script, err, out)
		}
		for _, word := range want {
			if !strings.Contains(string(out), word) {
				t.Errorf("%sdoes not say %q:\n%s", script, word, out)
			}
		}
	}
	run(blocks[2], "200 OK", "Tapseal-Receipt: ", " 0 wrong", "RECEIPTS")
	c.WaitClosed(1)
	run(blocks[3])
}

func TestEveryLinkLeadsToAFile(t *testing.T) {
	link, seen := regexp.MustCompile(`(?:\]\(|src=")([^)"#:]+)[)"#]`), 0
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".md" {
			return err
		}
		for _, to := range link.FindAllStringSubmatch(read(t, path), -1) {
			seen++
			if _, err := os.Stat(filepath.Join(filepath.Dir(path), to[1])); err != nil {
				t.Errorf("%s links to %s, which is not there", path, to[1])
			}
		}
		return nil
	})
	if err != nil || seen == 0 {
		t.Fatalf("%d links: %v", seen, err)
	}
}
