package clients

import (
	"bytes"
	"context"
	"image"
	"image/png"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// This file has what the tests of Codex and of Claude Code share.

// A desk is a link with a scripted engine, and the folders of an agent that uses it.
type desk struct {
	*testing.T
	engine               *scriptedEngine
	cluster              *harness.Cluster
	packages, home, work string
	proxy                string // for every host but this one; it refuses, and fails the test
}

// newDesk makes a desk for a long test, which then runs in parallel. The flags are for its cluster.
func newDesk(t *testing.T, e *scriptedEngine, flags ...string) *desk {
	longtest.Only(t)
	t.Parallel()
	d := &desk{T: t, engine: e, packages: harness.InstallPackages(t, "testdata/agents"), home: t.TempDir(), work: t.TempDir()}
	d.proxy = serve(t, func(w http.ResponseWriter, r *http.Request) {
		t.Errorf("the agent tried to reach %s", r.Host)
		w.WriteHeader(http.StatusForbidden)
	})
	d.cluster = startScripted(t, e, append(flags, "--https")...)
	return d
}

// command returns a program of the packages, which runs in the desk's folders, and trusts its link.
func (d *desk) command(pattern string, args ...string) *exec.Cmd {
	found, _ := filepath.Glob(filepath.Join(d.packages, "node_modules", pattern))
	ctx, cancel := context.WithTimeout(d.Context(), 10*time.Minute)
	d.Cleanup(cancel)
	c, ca := exec.CommandContext(ctx, harness.Tool(d, found...), args...), filepath.Join(d.cluster.Dir, "ca.pem")
	c.Dir, c.WaitDelay = d.work, time.Second
	c.Env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + d.home, "SSL_CERT_FILE=" + ca, "NODE_EXTRA_CA_CERTS=" + ca,
		"HTTP_PROXY=" + d.proxy, "HTTPS_PROXY=" + d.proxy, "NO_PROXY=127.0.0.1",
	}
	return c
}

// wantSays runs an agent, which must print some text.
func (d *desk) wantSays(want string, agent *exec.Cmd) {
	d.Helper()
	var complaints bytes.Buffer
	agent.Stderr = &complaints
	printed, err := agent.Output()
	if want == done.text && err != nil || !strings.Contains(string(printed), want) && (err == nil || !strings.Contains(complaints.String(), want)) {
		d.Fatalf("%s did not say %q: %v\n%s%s", agent.Args[1:], want, err, printed, &complaints)
	}
}

// file writes a file in the working folder, and returns its path.
func (d *desk) file(name, text string) string {
	path := filepath.Join(d.work, name)
	check(d.T, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// picture is like file, for a PNG of noise, which takes four bytes for each pixel.
func (d *desk) picture(name string, width, height int) string {
	noise, encoded := image.NewNRGBA(image.Rect(0, 0, width, height)), new(strings.Builder)
	var seed [32]byte
	copy(seed[:], name)
	rand.NewChaCha8(seed).Read(noise.Pix)
	check(d.T, png.Encode(encoded, noise))
	return d.file(name, encoded.String())
}

// A step is a call of a tool, and some text that its result must have. In the arguments, each $1 stands for the first
// group of the expression named from, in the results so far.
type step struct{ tool, arguments, want, from string }

// take has the model make each call in turn, and then say that it is done. The result checks what the tools gave.
func (d *desk) take(steps ...step) (wantResults func() *prompt) {
	unasked := func(result string) bool { return result == unaskedResult }
	d.engine.follow(func(p *prompt) reply {
		results := slices.DeleteFunc(p.said("tool"), unasked)
		if len(results) >= len(steps) || len(p.Tools) == 0 {
			return done
		}
		s := steps[len(results)]
		if found := regexp.MustCompile(s.from).FindStringSubmatch(strings.Join(results, "\n")); len(found) > 1 {
			s.arguments = strings.ReplaceAll(s.arguments, "$1", found[1])
		}
		return reply{tool: s.tool, arguments: s.arguments}
	})
	return func() *prompt {
		d.Helper()
		last := slices.MaxFunc(d.engine.prompts(), func(p, q *prompt) int { return len(p.said("tool")) - len(q.said("tool")) })
		results := slices.DeleteFunc(last.said("tool"), unasked)
		if len(results) != len(steps) {
			d.Fatalf("the model got %d results of %d: %.200q", len(results), len(steps), results)
		}
		for i, s := range steps {
			if !strings.Contains(results[i], s.want) {
				d.Errorf("the result of %s lacks %q: %.500s", s.tool, s.want, results[i])
			}
		}
		return last
	}
}

// unaskedResult is the objective of a goal, which Codex sends as the result of no call.
const unaskedResult = "Reach the goal."

// wantEveryTool fails the test unless the steps have called each tool that a prompt offers.
func (d *desk) wantEveryTool(p *prompt, steps []step) {
	for _, offered := range p.Tools {
		if !slices.ContainsFunc(steps, func(s step) bool { return s.tool == offered.Function.Name }) {
			d.Errorf("no step calls %s", offered.Function.Name)
		}
	}
}

// slowFirstToken is longer than either agent, or Node's fetch, waits for a sign of life.
const slowFirstToken = 330 * time.Second

// wantWaits has an agent wait that long for its first token, without asking again.
func (d *desk) wantWaits(agent *exec.Cmd) {
	d.engine.follow(func(*prompt) reply { return reply{text: done.text, after: slowFirstToken} })
	d.wantSays(done.text, agent)
	if n := len(d.engine.prompts()); n != 1 {
		d.Errorf("it asked %d times", n)
	}
	d.cluster.WantClean()
}
