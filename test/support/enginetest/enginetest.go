// Package enginetest runs llama-server and vLLM for tests, on the small model in lab/engine or on SmolLM2.
//
// The variable TAPSEAL_LLAMA names the folder in which lab/engine/install.sh built llama-server, and TAPSEAL_VLLM that of
// lab/engine/vllm/install.sh, which has SmolLM2 too. Without them, these tests are skipped.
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
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/support/checkout"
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

// VLLMDir returns the folder in which vLLM was installed. It skips the test if there is none, as there is not in the gate.
func VLLMDir(t testing.TB) string {
	t.Helper()
	dir := os.Getenv("TAPSEAL_VLLM")
	if dir == "" {
		t.Skip(`this test needs vLLM: run "lab/engine/vllm/install.sh DIR", and set TAPSEAL_VLLM=DIR`)
	}
	return dir
}

// Weights returns the path of the test model.
func Weights() string { return checkout.Path("lab/engine/wordnet-f16.gguf") }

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
func Nudged(t testing.TB) string { return Config{}.Nudged(t).Weights }

// Nudged returns c with a copy of its model, in which the lowest bit of 1,000 weights is flipped.
func (c Config) Nudged(t testing.TB) Config {
	t.Helper()
	original := c.weights(t)
	c.Weights = filepath.Join(t.TempDir(), filepath.Base(original))
	from, to, lowestByte := original, c.Weights, 0
	if c.VLLM {
		if err := os.CopyFS(c.Weights, os.DirFS(original)); err != nil {
			t.Fatal(err)
		}
		to = filepath.Join(c.Weights, "model.safetensors")
		from = to
		if !c.SmolLM2 {
			lowestByte = 2 // vLLM keeps only the upper half of each of the test model's float32s
		}
	}
	weights, err := os.ReadFile(from)
	if err != nil {
		t.Fatal(err)
	}
	// The second half of the file is nothing but tensors, of little-endian numbers that are aligned to 4 bytes.
	for i := range 1000 {
		weights[(len(weights)/2+i*2000)&^3+lowestByte] ^= 1
	}
	if err := os.WriteFile(to, weights, 0o600); err != nil {
		t.Fatal(err)
	}
	return c
}

// Config says how to run a server. The zero value is the recipe of docs/engines.md, with four slots.
type Config struct {
	VLLM     bool   // in place of llama-server; it takes about half a minute to start
	SmolLM2  bool   // in place of the test model
	Weights  string // a path
	Slots    int
	Context  int      // for each slot
	Flags    []string // more flags, which override the others
	Template string   // a path; only for llama-server
	Threads  int      // the default is 1, since threads that spin are very slow on a busy machine
	Stock    bool     // leave out the flags that make the server batch-invariant
	Portable bool     // for vLLM, like Stock, but with the part of the plugin that GPUs have too
}

// weights returns the path of the model: a file for llama-server, and a folder for vLLM.
func (c Config) weights(t testing.TB) string {
	switch {
	case c.Weights != "":
		return c.Weights
	case c.VLLM && c.SmolLM2:
		return filepath.Join(VLLMDir(t), "smollm2")
	case c.VLLM:
		return filepath.Join(VLLMDir(t), "wordnet")
	case c.SmolLM2:
		return filepath.Join(VLLMDir(t), "smollm2.gguf")
	}
	return Weights()
}

// command returns the command that runs the server.
func (c Config) command(t testing.TB, port string) *exec.Cmd {
	slots, context := cmp.Or(c.Slots, 4), cmp.Or(c.Context, Context)
	if c.VLLM {
		script := filepath.Join(filepath.Dir(Weights()), "vllm/serve.sh")
		cmd := exec.Command(script, append([]string{VLLMDir(t), port, strconv.Itoa(slots)}, c.Flags...)...)
		cmd.Env = append(os.Environ(), "MODEL="+c.weights(t), fmt.Sprint("CONTEXT=", context))
		cmd.Env = append(cmd.Env, fmt.Sprint("THREADS=", cmp.Or(c.Threads, 1)))
		if c.Stock {
			cmd.Env = append(cmd.Env, "STOCK=1")
		} else if c.Portable {
			cmd.Env = append(cmd.Env, "STOCK=portable")
		}
		return cmd
	}
	args := []string{
		"--host", "127.0.0.1", "--port", port, "--offline", "--threads", strconv.Itoa(cmp.Or(c.Threads, 1)),
		"--model", c.weights(t), "--chat-template-file", cmp.Or(c.Template, Template(t)),
		"--parallel", strconv.Itoa(slots), "--ctx-size", strconv.Itoa(slots * context),
	}
	if !c.Stock {
		args = append(args, "--fit", "off", "--flash-attn", "off", "--no-kv-unified")
	}
	return exec.Command(filepath.Join(Dir(t), "build/bin/llama-server"), append(args, c.Flags...)...)
}

// A Server is an engine's process, with its children. It is killed when the test ends.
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
	s := Launch(t, c)
	s.AwaitHealth()
	return s
}

// Launch is Start without the wait, so that several servers can load at once.
func Launch(t testing.TB, c Config) *Server {
	t.Helper()
	s := &Server{t: t, port: FreePort(t), log: filepath.Join(t.TempDir(), "engine.log")}
	s.URL = "http://127.0.0.1:" + s.port
	t.Cleanup(s.Kill)
	s.launch(c)
	return s
}

// FreePort returns a port below those that the kernel hands out, so that it stays free across a restart.
//
// Nothing listens there while a server loads or is down. So the test holds the UDP port of that number until it ends, which tells
// the tests of every package that the port is taken.
func FreePort(t testing.TB) string {
	for range 100 {
		port := strconv.Itoa(5000 + rand.IntN(4000))
		claim, err := net.ListenPacket("udp", "127.0.0.1:"+port)
		if err != nil {
			continue
		}
		t.Cleanup(func() { claim.Close() })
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
	s.launch(c)
	s.AwaitHealth()
}

func (s *Server) launch(c Config) {
	s.t.Helper()
	log, err := os.Create(s.log)
	if err != nil {
		s.t.Fatal(err)
	}
	defer log.Close()
	cmd, exited := c.command(s.t, s.port), make(chan struct{})
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	dieWithParent(cmd)
	if err := cmd.Start(); err != nil {
		s.t.Fatal(err)
	}
	go func() { cmd.Wait(); close(exited) }()
	s.cmd, s.exited = cmd, exited
}

// AwaitHealth waits until the server has loaded its model.
func (s *Server) AwaitHealth() {
	s.t.Helper()
	if err := s.awaitHealth(); err != nil {
		s.t.Fatalf("the engine %v:\n%s", err, s.Log())
	}
}

// Starts waits until the server has loaded its model or ended, and reports which.
func (s *Server) Starts() bool { return s.awaitHealth() == nil }

func (s *Server) awaitHealth() error {
	const patience = 5 * time.Minute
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
func (s *Server) Signal(signal syscall.Signal) {
	s.t.Helper()
	if err := syscall.Kill(-s.cmd.Process.Pid, signal); err != nil {
		s.t.Fatal(err)
	}
}

// Kill ends the server as a crash would, and waits until it is gone.
func (s *Server) Kill() {
	if s.cmd != nil {
		syscall.Kill(-s.cmd.Process.Pid, syscall.SIGKILL)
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
