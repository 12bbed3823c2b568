package docs

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/enginetest"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// A session runs the console blocks of a page, in which a command follows "$ ", and what it prints follows that.
type session struct {
	t      *testing.T
	blocks []string
	dir    string
	env    []string
}

func newSession(t *testing.T, page string, env ...string) *session {
	bin := t.TempDir()
	if err := os.Symlink(harness.Binary(t), filepath.Join(bin, "tapseal")); err != nil {
		t.Fatal(err)
	}
	s := &session{t: t, dir: t.TempDir(), env: append(env, "PATH="+bin+":"+os.Getenv("PATH"))}
	for _, block := range regexp.MustCompile("(?s)```console\n(.*?)```").FindAllStringSubmatch(read(t, root+"/docs/operate/"+page), -1) {
		s.blocks = append(s.blocks, block[1])
	}
	return s
}

// try runs a block, and returns an error unless each command prints what the page shows. There, "..." stands for anything,
// a number for any number, and spaces for any spaces.
func (s *session) try(block string) error {
	for _, step := range strings.Split("\n"+block, "\n$ ")[1:] {
		command, shown, _ := strings.Cut(step, "\n")
		sh := exec.CommandContext(s.t.Context(), "sh", "-c", command)
		sh.Dir, sh.Env = s.dir, s.env
		out, err := sh.CombinedOutput()
		pattern := strings.ReplaceAll(regexp.QuoteMeta(strings.TrimSpace(shown)), `\.\.\.`, ".*")
		pattern = regexp.MustCompile(`\s+`).ReplaceAllString(regexp.MustCompile(`\d+`).ReplaceAllString(pattern, `\d+`), `\s*`)
		if err != nil || !regexp.MustCompile(`(?s)^\s*`+pattern+`\s*$`).Match(out) {
			return fmt.Errorf("%s: %v, and printed\n%s\nand not\n%s", command, err, out, shown)
		}
	}
	return nil
}

func (s *session) run(block string) {
	s.t.Helper()
	if err := s.try(block); err != nil {
		s.t.Fatal(err)
	}
}

func TestTheGuideUpdatesARealModelWithoutFailingARequest(t *testing.T) {
	longtest.Only(t)
	blue, green := enginetest.Start(t, enginetest.Config{Slots: 8}), enginetest.Start(t, enginetest.Config{Slots: 8, Weights: enginetest.Quantised(t)})
	c := harness.New(t)
	c.Up("--epoch=2s", "--samples=4", "--taps=2", "--vaults=3",
		"--engine=wordnet="+blue.URL, "--engine=wordnet="+green.URL, "--replay-engine=wordnet="+blue.URL, "--replay-engine=wordnet="+green.URL)
	s := newSession(t, "models.md", "D="+c.Dir, "GREEN="+green.URL)
	if len(s.blocks) != 3 {
		t.Fatalf("the page has commands that this test does not know: %q", s.blocks)
	}
	question := func(model string, n int) string {
		return fmt.Sprintf(`{"model":%q,"messages":[{"role":"user","content":"%d. Tell me about river."}],"max_tokens":24,"temperature":0.5,"top_p":0.9,"stream":%t}`, model, n, n%2 == 0)
	}
	var (
		mu      sync.Mutex
		answers []harness.Answer
		clients sync.WaitGroup
		done    = make(chan struct{})
	)
	stop := sync.OnceFunc(func() { close(done); clients.Wait() })
	defer stop()
	for client := range 4 {
		clients.Go(func() {
			for n := 0; ; n++ {
				a := harness.Post(c.Links[client%2], question("wordnet", n))
				if !a.Whole() {
					t.Errorf("a request failed with status %d and %s", a.Status, a.Response)
				}
				mu.Lock()
				answers = append(answers, a)
				mu.Unlock()
				select {
				case <-done:
					return
				case <-time.After(100 * time.Millisecond):
				}
			}
		})
	}
	s.run(strings.Replace(s.blocks[0], "--in 50s", "--in 31s", 1))
	s.run(s.blocks[1])
	harness.Eventually(t, "status to show the engines", func() bool { return s.try(s.blocks[2]) == nil })
	aliased := harness.WaitAnswer(t, c.Links[0], question("chat", 0))

	// The old server goes once its answers have their verdicts, so all later ones are the new server's.
	c.Settle()
	blue.Kill()
	c.Settle()
	stop()
	t.Logf("%d requests", len(answers))
	c.WantClean()
	c.WantSealed(append(answers, aliased)...)
	if standing, findings := c.Standing(), c.Findings(); standing.Standing != "answers-only" || len(findings) > 0 {
		t.Errorf("the standing is %+v, with the findings %+v", standing, findings)
	}
}

func TestTheGuideExplainsAMismatchWithOnlyAVaultsKey(t *testing.T) {
	c := harness.Start(t, "--epoch=1s", "--samples=4", "--taps=1", "--vaults=3", "--cheat=other-model")
	c.Chat(8)
	c.Settle()
	epoch := 0
	for _, e := range c.Epochs() {
		if e.Mismatch == e.Challenges && e.Mismatch > 0 {
			epoch = e.Epoch
		}
	}
	office := newSession(t, "mismatch.md", "D="+c.Dir)
	here := strings.NewReplacer("--epoch 2", fmt.Sprint("--epoch ", epoch))
	office.run(here.Replace(office.blocks[0]))

	cluster, own := site.Dir(c.Dir), site.Dir(t.TempDir())
	for from, to := range map[string]string{cluster.Accord(): own.Accord(), cluster.Key("vault-2"): own.Key("vault-2")} {
		if os.MkdirAll(filepath.Dir(to), 0o700) != nil || os.WriteFile(to, []byte(read(t, from)), 0o600) != nil {
			t.Fatal("cannot write", to)
		}
	}
	c.Kill("office-0", "checker-0", "checker-1", "checker-2")
	newSession(t, "mismatch.md", "D="+string(own)).run(here.Replace(office.blocks[1]))
}
