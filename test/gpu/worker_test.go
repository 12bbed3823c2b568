package gpu

import (
	"bufio"
	"bytes"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/idle"
	"github.com/tapseal/tapseal/internal/engine"
	"github.com/tapseal/tapseal/test/support/enginetest"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func python(t *testing.T, args ...string) *exec.Cmd {
	// -P keeps the source's folder out of the search path, so that the installed copy runs.
	return exec.CommandContext(t.Context(), enginetest.VLLMDir(t)+"/venv/bin/python", append([]string{"-B", "-P"}, args...)...)
}

func run(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", cmd.Args, err, out)
	}
	return string(out)
}

// install gives the test's processes the package and a release of Triton, and no card. It returns their folder.
func install(t *testing.T, triton string, more ...string) string {
	longtest.Only(t)
	dir := t.TempDir()
	args := []string{"-m", "pip", "install", "--no-cache-dir", "--no-deps", "--target", dir, "triton==" + triton, source}
	run(t, python(t, append(args, more...)...))
	t.Setenv("PYTHONPATH", dir)
	t.Setenv("TRITON_HOME", dir)
	t.Setenv("CUDA_VISIBLE_DEVICES", "")
	return dir
}

const oldestTriton, newestTriton = "3.6.0", "3.9.0"

func TestTheWorkerGivesTheKnownAnswersInTritonsInterpreterAndCompilesForHopper(t *testing.T) {
	for _, triton := range []string{oldestTriton, newestTriton} {
		t.Run(triton, func(t *testing.T) {
			install(t, triton)
			t.Log(run(t, python(t, source+"/test_interpreted.py")))
			t.Log(run(t, python(t, source+"/test_hopper.py")))
		})
	}
}

func TestWithNoCardMeasuringEndsWellAndSaysThatItsFiguresMeanNothing(t *testing.T) {
	dir := install(t, oldestTriton, "numpy==2.4.6") // these two disagree about loops in the interpreter
	out := run(t, exec.CommandContext(t.Context(), dir+"/bin/tapseal-gpu", "measure", "--engine-percent", "40"))
	flags := regexp.MustCompile(`--rate \d+ .*--format-rate bf16=\d+ .*--engine-percent 40 .*--compute-budget [\d.]+\n`)
	if !flags.MatchString(out) || strings.Count(out, "these figures mean nothing") != 2 {
		t.Error(out)
	}
}

// wantRight asks a worker for what a gateway does first, and then for a unit that is in no list.
func wantRight(t *testing.T, url string, transport http.RoundTripper) {
	t.Helper()
	worker := idle.Remote{URL: url, Client: &http.Client{Transport: transport, Timeout: 5 * time.Minute}}
	if err := idle.CheckWithBands(t.Context(), worker); err != nil {
		t.Fatal(err)
	}
	task := idle.Task{IdleShape: wire.IdleShape{Rows: 4224, Width: 64, Steps: 2, Bands: 128}} // more rows than processors take
	want, _ := idle.CPU{}.Work(t.Context(), task)
	if got, err := worker.Work(t.Context(), task); !bytes.Equal(got, want) {
		t.Errorf("got %x, %v", got, err)
	}
}

type withKey string

func (key withKey) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("Authorization", "Bearer "+string(key))
	return http.DefaultTransport.RoundTrip(r)
}

func TestTheWorkerServesAGatewayButUsesTheInterpreterOnlyIfTold(t *testing.T) {
	command := install(t, newestTriton) + "/bin/tapseal-gpu"
	serve := func() *exec.Cmd { return exec.CommandContext(t.Context(), command, "serve", "--listen", "127.0.0.1:0") }
	if out, err := serve().CombinedOutput(); err == nil || !strings.Contains(string(out), "sees no card") {
		t.Errorf("with no card: %v\n%s", err, out)
	}

	home := t.TempDir()
	t.Setenv("HOME", home)
	t.Setenv("TRITON_INTERPRET", "1")
	cmd := serve()
	cmd.Stderr = os.Stderr
	out, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cmd.Wait() })
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if url := regexp.MustCompile(`http://[\d.]+:\d+`).FindString(lines.Text()); url != "" {
			if status, _ := post(t, url+"/idle", `{}`); status != http.StatusUnauthorized {
				t.Errorf("a stranger got %d", status)
			}
			key, _ := engine.ReadKey(home + "/.config/tapseal-gpu/key")
			wantRight(t, url, withKey(key))
			return
		}
	}
	t.Error("the worker ended before it served")
}
