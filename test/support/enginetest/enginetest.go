// Package enginetest runs llama-server for tests, on the small model in lab/engine.
//
// The variable TAPSEAL_LLAMA names the folder in which lab/engine/install.sh built the server. Without it, these
// tests are skipped.
package enginetest

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"
	"time"
)

// Context is the size of each slot's context, unless [Config] gives another.
const Context = 2048

// Dir returns the folder in which llama.cpp was built. It skips the test if there is none, or fails it in CI.
func Dir(t testing.TB) string {
	t.Helper()
	dir := os.Getenv("TAPSEAL_LLAMA")
	if dir == "" {
		const advice = `this test needs llama-server: run "lab/engine/install.sh DIR", and set TAPSEAL_LLAMA=DIR`
		if os.Getenv("CI") != "" {
			t.Fatal(advice)
		}
		t.Skip(advice)
	}
	return dir
}

// Weights returns the path of the test model.
func Weights() string {
	_, source, _, _ := runtime.Caller(0)
	return filepath.Join(filepath.Dir(source), "../../../lab/engine/wordnet-f16.gguf")
}

// Template returns the path of the test model's chat template.
func Template(t testing.TB) string { return filepath.Join(Dir(t), "chat.jinja") }

// Quantised returns the path of a copy of the test model with weights of 8 bits.
func Quantised(t testing.TB) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "quantised.gguf")
	out, err := exec.Command(filepath.Join(Dir(t), "build/bin/llama-quantize"), Weights(), path, "Q8_0", "1").CombinedOutput()
	if err != nil {
		t.Fatalf("llama-quantize: %v\n%s", err, out)
	}
	return path
}

// Nudged returns the path of a copy of the test model in which the lowest bit of 1,000 weights is flipped. That
// seldom changes its text.
func Nudged(t testing.TB) string {
	t.Helper()
	weights, err := os.ReadFile(Weights())
	if err != nil {
		t.Fatal(err)
	}
	// The second half of the file is nothing but tensors, of little-endian numbers that are aligned to 4 bytes.
	for i := range 1000 {
		weights[(len(weights)/2+i*2000)&^3] ^= 1
	}
	path := filepath.Join(t.TempDir(), "nudged.gguf")
	if err := os.WriteFile(path, weights, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// Config says how to run a server. The zero value is the recipe of docs/engines.md, with four slots.
type Config struct {
	Weights  string // a path
	Template string // a path
	Slots    int
	Context  int      // for each slot
	Threads  int      // the default is 1, since threads that spin are very slow on a busy machine
	Stock    bool     // leave out the flags that make the server batch-invariant
	Flags    []string // more flags, which override the others
}

// A Server is a llama-server process. It is killed when the test ends.
type Server struct {
	URL string

	t      testing.TB
	port   string
	log    string
	cmd    *exec.Cmd
	exited chan struct{}
}

// Start runs a server, and waits until it has loaded its model.
func Start(t testing.TB, c Config) *Server {
	t.Helper()
	Dir(t)
	s := &Server{t: t, port: freePort(t), log: filepath.Join(t.TempDir(), "llama-server.log")}
	s.URL = "http://127.0.0.1:" + s.port
	t.Cleanup(s.Kill)
	s.Restart(c)
	return s
}

// freePort returns a port below those that the kernel hands out, so that it stays free across a restart.
func freePort(t testing.TB) string {
	for range 100 {
		port := strconv.Itoa(5000 + rand.IntN(4000))
		listener, err := net.Listen("tcp", "127.0.0.1:"+port)
		if err == nil {
			listener.Close()
			return port
		}
	}
	t.Fatal("found no free port")
	return ""
}

// Restart kills the server if it is running, and runs another at the same URL.
func (s *Server) Restart(c Config) {
	s.t.Helper()
	s.Kill()
	slots := cmp.Or(c.Slots, 4)
	args := []string{
		"--host", "127.0.0.1", "--port", s.port, "--offline", "--threads", strconv.Itoa(cmp.Or(c.Threads, 1)),
		"--model", cmp.Or(c.Weights, Weights()), "--chat-template-file", cmp.Or(c.Template, Template(s.t)),
		"--parallel", strconv.Itoa(slots), "--ctx-size", strconv.Itoa(slots * cmp.Or(c.Context, Context)),
	}
	if !c.Stock {
		args = append(args, "--fit", "off", "--flash-attn", "off", "--no-kv-unified")
	}
	log, err := os.Create(s.log)
	if err != nil {
		s.t.Fatal(err)
	}
	defer log.Close()
	cmd, exited := exec.Command(filepath.Join(Dir(s.t), "build/bin/llama-server"), append(args, c.Flags...)...), make(chan struct{})
	cmd.Stdout, cmd.Stderr = log, log
	dieWithParent(cmd)
	if err := cmd.Start(); err != nil {
		s.t.Fatal(err)
	}
	go func() { cmd.Wait(); close(exited) }()
	s.cmd, s.exited = cmd, exited
	if err := s.awaitHealth(); err != nil {
		s.t.Fatalf("llama-server %v:\n%s", err, s.Log())
	}
}

func (s *Server) awaitHealth() error {
	const patience = time.Minute
	client := http.Client{Timeout: patience}
	defer client.CloseIdleConnections()
	for timeout := time.After(patience); ; {
		response, err := client.Get(s.URL + "/health")
		if err == nil {
			response.Body.Close()
			if response.StatusCode == http.StatusOK {
				return nil
			}
		}
		select {
		case <-s.exited:
			return fmt.Errorf("ended with %v", s.cmd.ProcessState)
		case <-timeout:
			return fmt.Errorf("is not ready after %v", patience)
		case <-time.After(20 * time.Millisecond):
		}
	}
}

// Log returns what the server has printed since it was last started.
func (s *Server) Log() string {
	text, _ := os.ReadFile(s.log) // it is only for reading in a failure
	return string(text)
}

// Signal sends the server a signal, such as SIGSTOP to make it hang.
func (s *Server) Signal(signal os.Signal) {
	s.t.Helper()
	if err := s.cmd.Process.Signal(signal); err != nil {
		s.t.Fatal(err)
	}
}

// Kill ends the server as a crash would, and waits until it is gone.
func (s *Server) Kill() {
	if s.cmd != nil {
		s.cmd.Process.Kill()
		<-s.exited
	}
}

// Ended returns how the server ended, or nil if it is running.
func (s *Server) Ended() *os.ProcessState {
	select {
	case <-s.exited:
		return s.cmd.ProcessState
	default:
		return nil
	}
}
