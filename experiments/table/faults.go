package main

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"gonum.org/v1/plot/plotter"

	"github.com/tapseal/tapseal/lab/bench"
	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/lab/load"
)

func pid(c *bench.Cluster, name string) int {
	return c.Nodes[slices.IndexFunc(c.Nodes, func(n cluster.Node) bool { return n.Name == name })].PID
}

// strike signals a node a third of the way through a trial. A paused one resumes after another third.
func (t *table) strike(name string, signal syscall.Signal) func(*bench.Cluster) error {
	return func(c *bench.Cluster) error {
		time.Sleep(t.duration / 3)
		if err := syscall.Kill(pid(c, name), signal); err != nil || signal != syscall.SIGSTOP {
			return err
		}
		time.Sleep(t.duration / 3)
		return syscall.Kill(pid(c, name), syscall.SIGCONT)
	}
}

// calm returns a trial with no disturbance, against which those with the same requests are compared.
func (t *table) calm(ctx context.Context, share float64) (*bench.Trial, error) {
	name := fmt.Sprint("calm ", share)
	if trial := t.trials[name]; trial != nil {
		return trial, nil
	}
	return t.trial(ctx, name, t.plan(share), nil)
}

func (t *table) faults(ctx context.Context) error {
	calm, err := t.calm(ctx, 1)
	if err != nil {
		return err
	}
	lines := []line{timeline("no fault", calm)}
	for _, role := range []string{"replica", "vault"} {
		for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
			name := role + map[syscall.Signal]string{syscall.SIGKILL: " killed", syscall.SIGSTOP: " paused"}[signal]
			trial, err := t.trial(ctx, name, t.plan(1), t.strike(role+"-0", signal))
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			lost, worst := trial.Ordinary.Sent-trial.Ordinary.Answered, trial.Ordinary.WorstSecond()
			t.row("A "+name+" at peak", "none fails; the worst second's p99 rises at most 100 ms",
				lost == 0 && worst-calm.Ordinary.WorstSecond() <= 100*time.Millisecond,
				"%d of %d unanswered; %.0f ms, from %.0f", lost, trial.Ordinary.Sent, ms(worst), ms(calm.Ordinary.WorstSecond()))
			lines = append(lines, timeline(name, trial))
		}
	}
	title := fmt.Sprintf("A fault at %v, under %.0f requests a second (a pause ends at %v)", t.duration/3, t.rate, 2*t.duration/3)
	return t.plot("latency-failure.svg", title, "seconds", "each second's p99, ms", lines)
}

func timeline(name string, trial *bench.Trial) line {
	l := line{name: name}
	for i, second := range trial.Ordinary.Timeline {
		l.points = append(l.points, plotter.XY{X: float64(i) + 0.5, Y: ms(second.Total.At(99))})
	}
	return l
}

func (t *table) kills(ctx context.Context) error {
	for _, role := range []string{"gateway", "tap"} {
		trial, err := t.trial(ctx, role+" killed", t.plan(1, "--apart"), t.strike(role+"-0", syscall.SIGKILL))
		if err != nil {
			return err
		}
		own, worst := trial.Group(load.Apart), trial.Ordinary.WorstSecond()
		t.row("The busiest "+role+" killed at peak", "99.9% answered on the other links; at most 250 ms",
			trial.Answered() >= 0.999 && worst <= 250*time.Millisecond,
			"%.3f%%; the worst second's p99 %.0f ms; its own link left %d of %d unanswered",
			100*trial.Answered(), ms(worst), own.Sent-own.Answered, own.Sent)
	}
	return nil
}

// neighbours measures what some clients do to the others. Not to notice is taken to mean 99.99%
// answered, and at most 25 ms more at p99 than with no such neighbours.
func (t *table) neighbours(ctx context.Context) error {
	for _, c := range []struct {
		what  string
		share float64
		flag  string
		group load.Group
		up    []string
	}{
		// Of four links, one at 25 times its share of a quarter of the peak is over 1.5 times the peak.
		// Each link is limited to what the busiest takes at the peak: its neighbours share its processors.
		{"One link at 25 times its share", 0.25, "--hot=25", load.Apart, []string{fmt.Sprintf("--node-flag=tap=--max-rate=%.0f", 0.41*t.rate)}},
		{"A third of clients slow, cancelling or hostile", 1, "--unruly=0.333", load.Unruly, nil},
		{"One prompt in 100 of 100,000 tokens", 0.5, "--long=0.01", load.Long, nil},
	} {
		calm, err := t.calm(ctx, c.share)
		if err != nil {
			return err
		}
		var peak int64
		trial, err := t.trial(ctx, string(c.group), t.plan(c.share, c.flag), func(c *bench.Cluster) (err error) {
			time.Sleep(t.duration)
			_, peak, err = resident(pid(c, "tap-0"))
			return err
		}, c.up...)
		if err != nil {
			return err
		}
		rise, own := trial.P99().Over(calm.P99()).Worst(), trial.Group(c.group)
		t.row(fmt.Sprintf("%s, at %g of the peak", c.what, c.share), "the others do not notice; refusals are prompt; memory is bounded",
			trial.Answered() >= bench.MinAnswered && rise <= bench.MaxAdded && own.Refusal.At(99) <= 250*time.Millisecond,
			"the others: %.3f%% answered, p99 %+.1f ms; of its own %d: %d answered (p99 %.0f ms), %d refused (p99 %.0f ms); the busiest tap peaked at %d MB",
			100*trial.Answered(), ms(rise), own.Sent, own.Answered, ms(own.Total.At(99)), own.Refused, ms(own.Refusal.At(99)), peak/1e6)
	}
	return nil
}

// resident returns the bytes of memory that a process has, and the most that it has had.
func resident(pid int) (now, peak int64, err error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, 0, err
	}
	status, err := process.NewStatus()
	return int64(status.VmRSS), int64(status.VmHWM), err
}

// memory holds streams open on one tap. All that the process has is divided among them,
// its fixed costs and the collector's slack too.
func (t *table) memory(ctx context.Context) error {
	const streams, ramp, hold = 15_000, 5 * time.Second, 10 * time.Second
	c, err := t.setup.Start(ctx, "--taps=1", "--pace=1") // few streams end at that pace
	if err != nil {
		return err
	}
	defer c.Close()
	sending, stop := context.WithCancel(ctx)
	sent := make(chan error)
	go func() {
		_, err := load.Run(sending, load.Config{Links: c.Links, Rate: streams / ramp.Seconds(), Duration: ramp, Timeout: time.Minute})
		sent <- err
	}()
	defer func() { stop(); <-sent }()
	time.Sleep(ramp + hold)
	tap, err := procfs.NewProc(pid(c, "tap-0"))
	if err != nil {
		return err
	}
	open, err := tap.FileDescriptorsLen()
	if err != nil || open < streams/2 {
		return fmt.Errorf("only %d connections are open (%v); raise the limit on open files", open, err)
	}
	size, _, err := resident(tap.PID)
	t.row("A tap's memory for an open stream", "at most 32 KB", size <= 32_000*int64(open),
		"%.1f KB: %d MB resident with %d streams", float64(size)/float64(open)/1e3, size/1e6, open)
	return err
}
