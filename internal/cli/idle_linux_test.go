package cli

import (
	"bufio"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tapseal/tapseal/idle"
)

// The server is a process of its own, since its policy would slow the other tests down.
func TestIdleServeGivesTheKnownAnswersAndYieldsOnEveryThread(t *testing.T) {
	const asServer = "TAPSEAL_TEST_IDLE_SERVER"
	if os.Getenv(asServer) != "" {
		t.Fatal(idleServeCmd{Listen: "127.0.0.1:0"}.Run(t.Context()))
	}
	server := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	server.Env = append(os.Environ(), asServer+"=1")
	server.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	out, _ := server.StdoutPipe()
	err := server.Start()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Wait() })
	line, _ := bufio.NewReader(out).ReadString('\n')
	err = idle.Check(t.Context(), idle.Remote{URL: regexp.MustCompile(`http://\S+`).FindString(line), Client: http.DefaultClient})
	if err != nil {
		t.Fatal(line, err)
	}
	group, _ := os.ReadFile(fmt.Sprintf("/proc/%d/autogroup", server.Process.Pid))
	if len(group) > 0 && !strings.HasSuffix(string(group), "nice 19\n") {
		t.Errorf("the server's session is scheduled as %s", group)
	}
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", server.Process.Pid))
	if err != nil {
		t.Fatal(err)
	}
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		attributes, err := unix.SchedGetAttr(id, 0)
		if err != nil || attributes.Policy != unix.SCHED_IDLE {
			t.Errorf("thread %d: %+v, %v", id, attributes, err)
		}
	}
}
