// Table measures every speed target of docs/internals/performance.md on this machine, with nginx and
// Tessera in the same run. It writes table.md, trials.json and two plots. From this folder's parent:
//
//	go run ./table [-out DIR] [-rows peak,curve,...] [-rate N]
//
// It needs Linux, nginx on the path, a real disk under -dir and a machine with nothing else to do.
// A row that cannot be measured says why, and the others go on.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/lab/bench"
)

// A group of rows is measured together.
type group struct {
	name    string
	measure func(*table, context.Context) error
}

var groups = []group{
	{"peak", (*table).peak},
	{"curve", (*table).curve},
	{"faults", (*table).faults},
	{"kills", (*table).kills},
	{"neighbours", (*table).neighbours},
	{"overload", (*table).overload},
	{"nginx", (*table).nginx},
	{"memory", (*table).memory},
	{"streams", (*table).streams},
	{"commit", (*table).commit},
	{"seal", (*table).seal},
	{"paced", (*table).paced},
}

type table struct {
	setup           bench.Setup
	out             string
	duration        time.Duration
	rate, pacedRate float64 // the highest audited, and the highest of the paced bare server

	markdown strings.Builder
	trials   map[string]*bench.Trial
}

func main() {
	var names []string
	for _, g := range groups {
		names = append(names, g.name)
	}
	t := &table{trials: map[string]*bench.Trial{}}
	rows := flag.String("rows", strings.Join(names, ","), "the groups of rows to measure")
	taps := flag.Int("taps", 4, "number of links")
	flag.StringVar(&t.out, "out", "results", "the folder to write to")
	flag.StringVar(&t.setup.Dir, "dir", "", "where clusters keep their data (default: the temporary directory)")
	flag.StringVar(&t.setup.Binary, "binary", "", "the tapseal command (default: build it from ..)")
	flag.DurationVar(&t.duration, "duration", 12*time.Second, "length of a reported trial")
	flag.Float64Var(&t.rate, "rate", 0, "take this as the highest audited rate, and do not search")
	flag.Float64Var(&t.pacedRate, "paced-rate", 0, "take this as the highest paced bare rate, and do not search")
	flag.Parse()
	t.setup.Flags = append([]string{fmt.Sprint("--taps=", *taps)}, flag.Args()...)

	chosen := strings.Split(*rows, ",")
	for _, name := range chosen {
		if !slices.Contains(names, name) {
			log.Fatalf("there are no rows %q; choose from %v", name, names)
		}
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := t.run(ctx, chosen); err != nil {
		log.Fatal(err)
	}
}

func (t *table) run(ctx context.Context, chosen []string) error {
	if err := os.MkdirAll(t.out, 0o755); err != nil {
		return err
	}
	if t.setup.Binary == "" {
		dir, err := os.MkdirTemp("", "tapseal-table-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		t.setup.Binary = filepath.Join(dir, "tapseal")
		if out, err := exec.CommandContext(ctx, "go", "-C", "..", "build", "-o", t.setup.Binary, "./cmd/tapseal").CombinedOutput(); err != nil {
			return fmt.Errorf("building tapseal: %w: %s", err, out)
		}
	}
	fmt.Fprintf(&t.markdown, "%d cores, `up %s`, trials of %v.\n\n| | Target | Measured | Met |\n|---|---|---|---|\n",
		runtime.NumCPU(), strings.Join(t.setup.Flags, " "), t.duration)
	var failures []error
	for _, g := range groups {
		needed := g.name == "peak" && t.rate == 0 && slices.ContainsFunc(chosen, func(name string) bool {
			return name != "memory" && name != "streams" && name != "commit" && name != "paced"
		})
		if !needed && !slices.Contains(chosen, g.name) || ctx.Err() != nil {
			continue
		}
		fmt.Fprintln(os.Stderr, "==", g.name)
		if err := g.measure(t, ctx); err != nil {
			reason, _, _ := strings.Cut(err.Error(), "\n")
			t.row(g.name, "", false, "not measured: %s", reason)
			failures = append(failures, fmt.Errorf("%s: %w", g.name, err))
		}
		if err := t.save(); err != nil {
			return err
		}
	}
	fmt.Print(&t.markdown)
	return errors.Join(failures...)
}

func (t *table) save() error {
	trials, err := json.Marshal(t.trials)
	return errors.Join(err,
		os.WriteFile(filepath.Join(t.out, "trials.json"), trials, 0o644),
		os.WriteFile(filepath.Join(t.out, "table.md"), []byte(t.markdown.String()), 0o644))
}

func (t *table) row(what, target string, met bool, format string, args ...any) {
	verdict := "**no**"
	if met {
		verdict = "yes"
	}
	fmt.Fprintf(&t.markdown, "| %s | %s | %s | %s |\n", what, target, fmt.Sprintf(format, args...), verdict)
}

// plan returns the load at a share of the highest rate. Trials at one share get the same requests.
func (t *table) plan(share float64, flags ...string) bench.Plan {
	return bench.Plan{Rate: share * t.rate, Warmup: 2 * time.Second, Duration: t.duration, Seed: uint64(1000 + 100*share), Flags: flags}
}

// trial runs a plan on a fresh audited cluster, checks its audit, and keeps the trial under the name.
// The script, if there is one, starts with the measurement.
func (t *table) trial(ctx context.Context, name string, p bench.Plan, script func(*bench.Cluster) error, flags ...string) (*bench.Trial, error) {
	c, err := t.setup.Start(ctx, flags...)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	played := make(chan error, 1)
	if script == nil {
		close(played)
	} else {
		p.During = func() { played <- script(c) }
	}
	trial, err := c.Run(ctx, p)
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(os.Stderr, "%-16s %v\n", name, trial)
	t.trials[name] = trial
	if err := <-played; err != nil {
		return nil, err
	}
	audit, err := c.Audit(ctx)
	if err == nil && !audit.KeptUp {
		t.row("The audit, in the trial \""+name+"\"", "keeps up", false, "%v", audit)
	}
	return trial, err
}

func ms(d time.Duration) float64 { return 1e3 * d.Seconds() }
