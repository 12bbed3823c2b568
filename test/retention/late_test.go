package retention

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

const leaper = `package main

import ("os"; "os/signal"; "runtime"; "syscall"; "time")

func init() {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1)
	go func() {
		for range signals {
			timer := time.After(59 * time.Minute)
			runtime.Leap(int64(time.Hour))
			time.Sleep(time.Millisecond) // wakes the scheduler, which slept by the old clock
			<-timer
			println("an hour has passed")
		}
	}()
}`

// leapingBinary builds tapseal on a runtime for which SIGUSR1 makes an hour pass at once: on the wall
// clock, on the monotonic clock, and for every timer. A timer of 59 minutes then says so in the log.
func leapingBinary(t *testing.T) string {
	command, err := filepath.Abs("../../cmd/tapseal")
	check(t, err)
	texts := map[string]string{filepath.Join(command, "leaper.go"): leaper}
	patch := func(file, old, patched string) {
		path := harness.StandardLibrary(t, file)
		texts[path] = longtest.Changed(t, path, old, patched)
	}
	patch("runtime/time_nofake.go", "\treturn nanotime1()\n}", "\treturn nanotime1() + leapt\n}\n\nvar leapt int64\n\nfunc Leap(by int64) { leapt += by }")
	patch("runtime/time.go", "\t\treturn sec, nsec, 0\n\t}\n\treturn time_now()", "\t\treturn sec, nsec, 0\n\t}\n\tsec, nsec, mono = time_now()\n\treturn sec + leapt/1e9, nsec, mono + leapt")
	return harness.BinaryWith(t, texts)
}

// The office is away while hundreds of epochs are sealed, and for the operator's nodes two days pass.
// Half-way the vaults restart, and so forget what they knew. Then all those epochs are drawn.
func TestADrawThatComesDaysLateFindsEverything(t *testing.T) {
	longtest.Only(t)
	binary := leapingBinary(t)
	c := startProcesses(t, "--epoch=200ms", "--samples=10")
	c.Stop("office-0")
	restart := func(role string) {
		for _, n := range c.Nodes(role) {
			c.Stop(n.Name)
			c.StartByHand(n.Name, slices.Concat([]string{binary}, n.Argv[1:]))
			c.WaitReady(n.Name)
		}
	}
	leap := func(roles ...string) {
		for _, n := range c.Nodes(roles...) {
			hours := func() int {
				log, _ := os.ReadFile(cluster.LogFile(site.Dir(c.Dir), n.Name))
				return strings.Count(string(log), "an hour has passed")
			}
			before := hours()
			check(t, syscall.Kill(n.PID, syscall.SIGUSR1))
			harness.Eventually(t, "an hour to pass for "+n.Name, func() bool { return hours() > before })
		}
	}
	restart("gateway")
	restart("vault")
	answers := []harness.Answer{harness.WaitAnswer(t, c.Links[0], harness.Request("the first", 10, true))}

	for hours, held := 1, 0.0; hours <= 48; hours++ {
		answers = append(answers, harness.WaitAnswer(t, c.Links[0], harness.Request(noise(100_000), 10, true)))
		leap("vault", "gateway")
		if hours == 24 {
			restart("vault")
			for range 24 { // a new process has the real time
				leap("vault")
			}
		}
		want := len(c.Epochs()) + 6
		harness.Eventually(t, "epochs", func() bool { return len(c.Epochs()) >= want })
		before := held
		held = total(c, "vault", "vault_bytes")
		if held <= before {
			t.Fatalf("after %d hours the vaults hold %.0f bytes, and before they held %.0f", hours, held, before)
		}
	}

	stored, late := c.disk(), len(c.Epochs())
	c.Restart("office-0")
	for epoch := 20; epoch < late; epoch += 20 {
		c.WaitClosed(epoch)
	}
	t.Logf("%d epochs waited for their draws: %+v", late, c.WantClean())
	c.WantSealed(answers...)
	harness.Eventually(t, "the disks to be freed", func() bool { return c.disk() < stored/10 })
}
