package commands

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/cli"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/office/console"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/lab/load"
)

type demoCmd struct {
	Stay bool `help:"Afterwards keep the cluster and its console up, until Ctrl-C."`

	engineFlags `group:"For a real engine"`
	CheatEngine string `group:"For a real engine" placeholder:"URL" help:"A server with other weights, which the operator then passes off as the model of --engine."`
}

const (
	demoRate    = 150 // requests a second
	demoTraffic = 5 * time.Second
	demoTimeout = 10 * time.Minute // for one act, which usually takes ten seconds
)

// Run audits one operator twice: while it is honest, and after it has restarted
// its gateways to cheat. It then audits another, which trains in secret.
func (c demoCmd) Run(ctx context.Context) error {
	if c.CheatEngine != "" && len(c.Engine) == 0 {
		return errors.New("--cheat-engine needs --engine and --replay-engine")
	}
	dir, err := os.MkdirTemp("", "tapseal-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	d := &demo{up: upCmd{Dir: filepath.Join(dir, "serving"), Restart: true, engineFlags: c.engineFlags, Flags: cluster.Flags{New: cluster.ShapeFlags{
		Taps: 2, Replicas: 4, Vaults: 9, Replayers: 1,
		StandInFlags: cluster.StandInFlags{Models: []string{"nano", "small"}},
		PlanFlags: site.PlanFlags{
			Name: "demo", Epoch: 3 * time.Second, Samples: 100, Deadline: 10 * time.Second, ReceiptWindow: time.Hour,
		},
	}}}}

	fmt.Println("1. The operator is honest: it serves the model that it declared.")
	err = d.act(ctx, d.passHonest, nil)
	if err != nil {
		return err
	}

	if c.CheatEngine != "" {
		fmt.Println("2. The operator cheats: it serves other weights under the same name, and switches off its own check of them.")
		d.swapEngine(c.CheatEngine)
	} else {
		fmt.Println("2. The operator cheats: one of the stand-in's answers in five comes from another model, under the same name.")
		d.up.Cheat = []string{"other-model=0.2"}
	}
	if len(c.Engine) > 0 { // only the stand-in has accelerators to declare
		return d.act(ctx, d.catchOtherModel, c.finish)
	}
	err = d.act(ctx, d.catchOtherModel, nil)
	if err != nil {
		return err
	}

	fmt.Printf("3. Another operator gives only true answers, and secretly trains a model with %.0f%% of its accelerators' time.\n", 100*demoTraining)
	fmt.Println("   Its accord declares those accelerators. They must fill their spare time with idle work, which is sampled like answers.")
	d = newTrainingDemo(filepath.Join(dir, "training"))
	return d.act(ctx, d.catchTraining, c.finish)
}

// passHonest shows that every sample matches.
func (d *demo) passHonest(ctx context.Context) error {
	verdicts, err := d.audit(ctx)
	if err != nil {
		return err
	}
	if verdicts.Match == 0 || verdicts.Match != verdicts.Challenges {
		return cli.Failed(errors.New("the honest operator did not pass"))
	}
	fmt.Printf("   PASSED: all %d samples were replayed bit for bit.\n", verdicts.Match)
	return d.showStanding(ctx)
}

// catchOtherModel shows that some samples do not match.
func (d *demo) catchOtherModel(ctx context.Context) error {
	verdicts, err := d.audit(ctx)
	if err != nil {
		return err
	}
	if verdicts.Mismatch == 0 {
		return cli.Failed(errors.New("the cheating operator was not caught"))
	}
	fmt.Printf("   CAUGHT: %d of %d samples did not replay. The office saw only hashes and verdicts.\n", verdicts.Mismatch, verdicts.Challenges)
	return d.showStanding(ctx)
}

// finish follows the last act, while its cluster is still up. With --stay, it waits until ctx ends.
func (c demoCmd) finish(ctx context.Context, d *demo) {
	if !c.Stay {
		fmt.Println("Stopping and cleaning up. With --stay, the cluster and its console stay up.")
		return
	}
	fmt.Printf("The console is at %s. Ctrl-C stops the cluster and cleans up. Meanwhile, try:\n", d.manifest.Console)
	fmt.Printf("  %s standing --dir %s\n", filepath.Base(os.Args[0]), d.up.Dir)
	fmt.Printf(`  curl -i %s/v1/chat/completions -d '{"model":"nano","messages":[{"role":"user","content":"Hello"}]}'`+"\n", d.manifest.Links[0])
	<-ctx.Done()
}

// A demo is one cluster, which each act starts from the same folder.
type demo struct {
	up       upCmd
	manifest cluster.Manifest
	self     *node.Self
	reported uint64 // the last epoch that was shown
}

// act starts or resumes the cluster, calls play with a time limit, and stops the cluster. If play succeeds and finish is
// not nil, it calls that before it stops the cluster.
func (d *demo) act(ctx context.Context, play func(context.Context) error, finish func(context.Context, *demo)) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	outcome := errors.New("interrupted")
	err := d.up.up(ctx, slog.New(slog.NewTextHandler(os.Stderr, nil)), func(m cluster.Manifest) {
		defer stop()
		fmt.Printf("   %d processes are serving; the console is at %s\n", len(m.Nodes), m.Console)
		d.manifest = m
		d.self, outcome = (cli.ClientFlags{Dir: d.up.Dir}).Self()
		if outcome != nil {
			return
		}
		defer d.self.Close()
		playing, cancel := context.WithTimeoutCause(ctx, demoTimeout, fmt.Errorf("gave up after %v; if the machine is overloaded, try again later", demoTimeout))
		defer cancel()
		outcome = play(playing)
		if outcome == nil && finish != nil {
			finish(ctx, d)
		}
	})
	return errors.Join(err, outcome)
}

// showStanding prints the standing: the office's overall judgement so far, including what it has not checked.
func (d *demo) showStanding(ctx context.Context) error {
	reading, err := cli.ClientFlags{Dir: d.up.Dir}.Reader(d.self).Next(ctx, new(recount.Reading))
	if err != nil {
		return err
	}
	d.printStanding(reading)
	return nil
}

func (d *demo) printStanding(reading *recount.Reading) {
	// Later epochs may have closed meanwhile, and their samples would not add up with those that were printed.
	var end time.Time
	if sheet := reading.Observed.Timeline.At(d.reported); sheet != nil {
		end = sheet.End
	}
	s := reading.StandingBetween(d.self.Accord(), time.Time{}, end, reading.Doubt(time.Now()))
	fmt.Printf("   Standing: %s. %s\n", s.Overall, s.Because)
	fmt.Printf("   %s\n\n", console.AnswersFigure(s.Claims.Answers))
}

// send sends traffic to the real engine, or else to the stand-in. Only the stand-in can be given a --cheat.
func (d *demo) send(ctx context.Context) error {
	if len(d.up.Engine) > 0 && len(d.up.Cheat) == 0 {
		return d.sendToEngine(ctx)
	}
	result, err := load.Run(ctx, load.Config{
		Links: d.manifest.Links, Accord: d.self.Accord(), Rate: demoRate, Duration: demoTraffic,
		Seed: rand.Uint64(), Unstreamed: 0.2,
		Progress: func(n load.Counts) { fmt.Printf("   %5d answers released, each with a valid receipt\n", n.Answered) },
	})
	if err != nil {
		return err
	}
	if n := result.Counts(); n.Wrong > 0 {
		return cli.Failed(fmt.Errorf("%d answers were wrong", n.Wrong))
	}
	return nil
}

// audit sends traffic. It then waits for each epoch to close, which means that all its samples have verdicts,
// and prints a line about it. It stops after the epoch that was still unsealed when the traffic ended. It
// returns the sum of those epochs' verdicts.
func (d *demo) audit(ctx context.Context) (sum evidence.Verdicts, err error) {
	if err := d.send(ctx); err != nil {
		return sum, err
	}
	status, err := ledger.New(d.self).Status(ctx)
	if err != nil {
		return sum, err
	}
	for d.reported <= status.Sealed {
		var next []*evidence.Summary
		err := d.await(ctx, fmt.Sprintf("the verdicts of epoch %d", d.reported+1), d.reported+1, func(epochs []*evidence.Summary) bool {
			next = epochs
			return len(next) > 0 && next[0].Closed()
		})
		if err != nil {
			return sum, err
		}
		s, v := next[0], next[0].Verdicts()
		fmt.Printf("   epoch %d: %4d exchanges sealed under root %.12s, %3d drawn: %3d match, %2d mismatch, %d not revealed\n",
			s.Epoch, s.Totals.Exchanges, s.Root, v.Challenges, v.Match, v.Mismatch, v.Missed)
		sum = evidence.Verdicts{Challenges: sum.Challenges + v.Challenges, Match: sum.Match + v.Match, Mismatch: sum.Mismatch + v.Mismatch}
		d.reported++
	}
	return sum, nil
}

// await reads the epochs from the given one on, until done accepts them or ctx ends. It tries again after a failed
// reading, which a busy machine can cause. what names the thing awaited, for the error.
func (d *demo) await(ctx context.Context, what string, from uint64, done func([]*evidence.Summary) bool) error {
	reader := cli.ClientFlags{Dir: d.up.Dir}.Reader(d.self)
	for {
		epochs, err := reader.Epochs(ctx, from)
		if err == nil && done(epochs) {
			return nil
		}
		if !sleep.For(ctx, 100*time.Millisecond) {
			return errors.Join(fmt.Errorf("waiting for %s: %w", what, context.Cause(ctx)), err)
		}
	}
}
