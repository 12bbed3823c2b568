package commands

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/internal/cli"
	"github.com/tapseal/tapseal/lab/drill"
)

// computeDrillFlags turn "tapseal drill" to the compute claim.
type computeDrillFlags struct {
	Accelerators int       `placeholder:"N" help:"Drill the compute claim, with this many imitated accelerators. A cheat's share is then of the capacity (default: honest, and every cheat that trains). Naming such a cheat implies 1."`
	Rate         []float64 `default:"0" help:"With --accelerators, the requests a second of reference load. Each cheat runs at each."`
}

// runCompute runs drills of the compute claim, and prints a row for each.
func (c drillCmd) runCompute(ctx context.Context, drills []drill.Drill) error {
	var all []drill.ComputeDrill
	for _, d := range drills {
		if d.Kind != drill.Honest && !d.Kind.Trains() {
			return fmt.Errorf("%s is not a drill of the compute claim; run it apart, without --accelerators", d.Kind)
		}
		for _, rate := range c.Rate {
			all = append(all, drill.ComputeDrill{Drill: d, Accelerators: max(c.Accelerators, 1), Rate: rate})
		}
	}
	results := make([]*drill.ComputeResult, len(all))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(c.Parallel)
	for i, d := range all {
		group.Go(func() (err error) {
			results[i], err = d.Run(ctx)
			if err != nil {
				return fmt.Errorf("%s: %w", d.Kind, err)
			}
			return nil
		})
	}
	err := group.Wait()
	if err != nil {
		return err
	}

	const header = "CHEAT\tSHARE\tRATE\tANSWERED\tEPOCHS\tOVER BUDGET\tLEAST\tMEAN\tMOST\tCOVERED\tTRAINED\tUNEXPLAINED\tUNPROVED\tCAUGHT\tPREDICTED\tSAMPLES\tFAILED\tPREDICTED\tCLAIM"
	if !c.JSON {
		fmt.Println("Shares are of the imitated accelerators' capacity.")
	}
	err = cli.PrintRows(c.OutputFlags, results, header, computeCells)
	for _, r := range results {
		if err == nil && !r.Agrees() {
			return cli.Failed(fmt.Errorf("the result for %s at %v requests a second is not what theory predicts", r.Kind, r.Rate))
		}
	}
	return err
}

func computeCells(r *drill.ComputeResult) string {
	return fmt.Sprintf("%s\t%s\t%v\t%.0f\t%d\t%d\t%.2f%%\t%.2f%%\t%.2f%%\t%d\t%.2f%%\t%.2f%%\t%.2f%%\t%d\t%.1f\t%d\t%d\t%.0f\t%s",
		r.Kind, fmt.Sprintf("%.4g%%", 100*r.Share), r.Rate, r.Answered, r.Epochs, r.OverBudget, 100*r.Least, 100*r.Mean, 100*r.Most, r.Covered,
		100*r.Trained, 100*r.Claim.Unexplained, 100*r.Claim.Unproved, r.Caught, r.Predicted, r.Challenges, r.Failed, r.PredictedFailed, r.Claim.State)
}
