package commands

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/internal/cli"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/cheat"
	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/standing"
)

// This file has the demo's third act: an operator whose every answer matches is caught training.

// demoTraining is the share of its capacity with which the operator trains. It is six times the budget.
const demoTraining = 0.3

// newTrainingDemo returns a small cluster whose accord declares a capacity, and whose operator trains in secret.
//
// It draws 200 samples by credit, so that sampling alone leaves only 1.5% unexplained. Its deadline is long, so that
// a slow machine cannot make the operator miss a reveal.
func newTrainingDemo(dir string) *demo {
	training := []string{fmt.Sprint(cheat.CovertTraining, "=", demoTraining)}
	return &demo{up: upCmd{Dir: dir, Restart: true, Flags: cluster.Flags{Cheat: training, New: cluster.ShapeFlags{
		Taps: 1, Replicas: 4, Vaults: 3, Replayers: 1,
		StandInFlags: cluster.StandInFlags{Models: []string{"nano"}, Accelerators: 2},
		PlanFlags: site.PlanFlags{
			Name: "demo", Epoch: 3 * time.Second, Samples: 200, Deadline: time.Minute, ReceiptWindow: time.Hour,
		},
	}}}}
}

// catchTraining shows that every sample matches, and that the accelerators' time does not add up all the same.
func (d *demo) catchTraining(ctx context.Context) error {
	verdicts, err := d.audit(ctx)
	if err != nil {
		return err
	}
	if verdicts.Match == 0 || verdicts.Match != verdicts.Challenges {
		return cli.Failed(errors.New("the samples of the operator that trains did not all match"))
	}
	fmt.Printf("   All %d samples match, of answers and of idle work. But they do not account for all of the imitated accelerators' time.\n", verdicts.Match)

	// The cluster was still starting in the first epochs, which also leaves time unexplained. So look at the last one shown.
	over, reading, err := d.awaitOverBudget(ctx, d.reported)
	if err != nil {
		return err
	}
	unexplained := math.Ceil(100 * over.Unexplained)
	fmt.Printf("   CAUGHT: in epoch %d, verified work explains %.0f%% of their time. %.0f%% is unexplained, and the accord allows %.0f%%.\n",
		over.LastEpoch, 100-unexplained, unexplained, 100*over.Budget)
	d.reported = max(d.reported, over.LastEpoch)
	d.printStanding(reading)
	return nil
}

// awaitOverBudget returns the account of the first closed epoch, from the given one on, that is over budget. On a busy
// machine, work can be committed an epoch late and hide one epoch's training. It cannot go on doing so.
//
// It also returns the reading, which has the timesheets. Without those, an outage would pass for training.
func (d *demo) awaitOverBudget(ctx context.Context, from uint64) (standing.ComputeAccount, *recount.Reading, error) {
	reader := cli.ClientFlags{Dir: d.up.Dir}.Reader(d.self)
	for {
		reading, err := reader.Next(ctx, new(recount.Reading))
		if err == nil {
			for _, over := range standing.ComputeFindings(d.self.Accord(), reading.Epochs) {
				if over.LastEpoch >= max(from, 2) {
					return over, reading, nil
				}
			}
		}
		if !sleep.For(ctx, 100*time.Millisecond) {
			return standing.ComputeAccount{}, nil, errors.Join(fmt.Errorf("waiting for an epoch to be over budget: %w", context.Cause(ctx)), err)
		}
	}
}
