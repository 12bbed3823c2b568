// Package docs tests the documents: the README's commands work, every relative link has a target, and
// every test that a document names exists.
package docs

import (
	"cmp"
	"io/fs"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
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

// This test runs the shell blocks of the README and docs/start.md as a reader would, changing only the paths.
func TestTheReadmesCommandsWork(t *testing.T) {
	longtest.Only(t)
	harness.Tool(t, "curl")
	c := harness.New(t)
	here := strings.NewReplacer("./tapseal", harness.Binary(t), "/tmp/accord", c.Dir, "/tmp", t.TempDir())
	var blocks []string
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(read(t, root+"/README.md")+read(t, root+"/docs/start.md"), -1) {
		blocks = append(blocks, here.Replace(block[1]))
	}
	// Each demo has a test of its own, and Binary has done the build.
	if len(blocks) != 5 || !strings.Contains(blocks[4], "lab/engine/demo.sh") || blocks[0] != "go run ./cmd/tapseal demo\ngo test -timeout 40m ./...\n" {
		t.Fatalf("the README has commands that this test does not know: %q", blocks)
	}
	c.StartByHand("up", strings.Fields(strings.TrimPrefix(blocks[1], "go build ./cmd/tapseal\n")))
	harness.Eventually(t, "the cluster to serve", func() bool {
		_, err := cluster.ReadManifest(site.Dir(c.Dir))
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

func TestTheGuidesCurlRecipeChecksAReceipt(t *testing.T) {
	longtest.Only(t)
	harness.Tool(t, "curl")
	recipe := regexp.MustCompile("(?s)```sh\n(echo .*?)```").FindStringSubmatch(read(t, root+"/docs/use/clients.md"))
	if recipe == nil {
		t.Fatal("the guide has no recipe")
	}
	c := harness.Start(t, "--taps=1", "--vaults=3")
	tap, console := httptest.NewServer(harness.Retrying(c.Links[0])), httptest.NewServer(harness.Retrying(c.Console))
	defer tap.Close()
	defer console.Close()
	shell := exec.CommandContext(t.Context(), "sh", "-ec", strings.Replace(recipe[1], "tapseal receipt", harness.Binary(t)+" receipt", 1))
	shell.Dir = t.TempDir()
	shell.Env = append(os.Environ(), "LINK="+tap.URL, "CONSOLE="+console.URL, "IDENTITY="+c.As("office-0").Accord().ID().String())
	if out, err := shell.CombinedOutput(); err != nil || !regexp.MustCompile(`1 +(committed|sealed)`).Match(out) {
		t.Errorf("%v\n%s", err, out)
	}
}

var (
	link        = regexp.MustCompile(`(?:\]\(|src=")([^)"#:]*)(?:#([^)"]+))?[)"]`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuation = regexp.MustCompile(`[^\pL\pN_ -]`)
)

// anchors returns the names by which links can lead to the headings of a document.
func anchors(text string) (names []string) {
	for _, match := range heading.FindAllStringSubmatch(text, -1) {
		names = append(names, strings.ReplaceAll(strings.ToLower(punctuation.ReplaceAllString(match[1], "")), " ", "-"))
	}
	return names
}

func TestEveryLinkLeadsSomewhere(t *testing.T) {
	seen := 0
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".md" {
			return err
		}
		for _, match := range link.FindAllStringSubmatch(read(t, path), -1) {
			seen++
			file, anchor := filepath.Join(filepath.Dir(path), cmp.Or(match[1], filepath.Base(path))), match[2]
			if _, err := os.Stat(file); err != nil {
				t.Errorf("%s links to %s, which is not there", path, match[1])
			} else if anchor != "" && filepath.Ext(file) == ".md" && !slices.Contains(anchors(read(t, file)), anchor) {
				t.Errorf("%s links to #%s, which is no heading of %s", path, anchor, file)
			}
		}
		return nil
	})
	if err != nil || seen == 0 {
		t.Fatalf("%d links: %v", seen, err)
	}
}

func TestEveryTestThatADocumentNamesExists(t *testing.T) {
	grep := func(pattern, files string) []string {
		out, err := exec.Command("grep", "-rhoE", "--include="+files, pattern, root).Output()
		if err != nil {
			t.Fatal(err)
		}
		return strings.Split(strings.TrimSpace(string(out)), "\n")
	}
	tests := grep(`^func (Test|Fuzz|Benchmark)\w+`, "*_test.go")
	for _, name := range grep(`\b(Test|Fuzz|Benchmark)[A-Z]\w+`, "*.md") {
		if !slices.Contains(tests, "func "+name) {
			t.Errorf("a document names %s, and there is no such test", name)
		}
	}
}

func TestEveryEntryOfTheJournalIsIndexedOnce(t *testing.T) {
	for _, folder := range []string{root + "/journal", root + "/journal/bugs"} {
		listed := map[string]int{"README.md": 1}
		line := regexp.MustCompile(`(?m)^[-|] \[.*?\]\(([^)]+)\)`)
		index := read(t, folder+"/README.md")
		if _, rest, found := strings.Cut(index, "\n## Every entry\n"); found {
			index = rest
		}
		for _, match := range line.FindAllStringSubmatch(index, -1) {
			listed[match[1]]++
		}
		entries, err := filepath.Glob(folder + "/*.md")
		if len(entries) == 0 {
			t.Fatal(folder, "has no entries:", err)
		}
		for _, entry := range entries {
			if n := listed[filepath.Base(entry)]; n != 1 {
				t.Errorf("%s is in its folder's README.md %d times", entry, n)
			}
		}
	}
}

const knownIssues = root + "/docs/known-issues.md"

func TestTheKnownIssuesAreTheTestsThatAreExpectedToFail(t *testing.T) {
	listed := read(t, knownIssues)
	untested := strings.Split(listed, "\n- ")[1:]
	function := regexp.MustCompile(`(?ms)^func (\w+)\(.*?^}`)
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source := read(t, path)
		if !strings.Contains(source, "\t\"github.com/tapseal/tapseal/test/support/knownbug\"") {
			return nil
		}
		for _, match := range function.FindAllStringSubmatch(source, -1) {
			if !strings.Contains(match[0], "knownbug.") {
				continue
			}
			namesIt := func(text string) bool { return strings.Contains(text, "`"+match[1]+"`") }
			untested = slices.DeleteFunc(untested, namesIt)
			if !namesIt(listed) {
				t.Errorf("%s in %s is expected to fail, and the known issues do not name it", match[1], path)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, issue := range untested {
		if !strings.Contains(issue, "No test shows it yet") {
			t.Errorf("this known issue names no test that is expected to fail, and does not say so: %s", issue)
		}
	}
}
