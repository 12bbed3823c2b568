package drill

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/lab/bench"
	"github.com/tapseal/tapseal/lab/cheat"
	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/lab/load"
	"github.com/tapseal/tapseal/lab/model/hardware"
	"github.com/tapseal/tapseal/standing"
)

// This file has the drills of the compute claim. They compare what the claim leaves unexplained with the training that the
// gateways really did, which they log.

// A ComputeDrill is an operator that trains with its Share of the capacity, or an honest one, under the reference load.
type ComputeDrill struct {
	Drill
	Accelerators int
	Rate         float64 // requests a second; with 0 there are only the checkers' probes
}

// A ComputeResult is what a ComputeDrill found. Its shares are of the capacity.
type ComputeResult struct {
	Kind     cheat.Kind `json:"kind"`
	Share    float64    `json:"share"`
	Rate     float64    `json:"rate"`     // requests a second that were sent
	Answered float64    `json:"answered"` // and that were answered

	Accelerators int `json:"accelerators"` // imitated ones

	Epochs     int     `json:"epochs"`
	OverBudget int     `json:"over_budget"` // epochs with a finding
	Covered    int     `json:"covered"`     // epochs whose unexplained share was at least their training
	Least      float64 `json:"least"`       // unexplained, in any epoch
	Mean       float64 `json:"mean"`
	Most       float64 `json:"most"`

	Trained float64               `json:"trained"` // over all the epochs
	Claim   standing.ComputeClaim `json:"claim"`   // likewise

	// These count only samples by credit. The predictions use nothing but the cheat's share.
	Caught          int     `json:"caught"` // epochs with a failed sample
	Predicted       float64 `json:"predicted"`
	Challenges      int     `json:"challenges"`
	Failed          int     `json:"failed"`
	PredictedFailed float64 `json:"predicted_failed"`
}

// Run starts a cluster, sends it the load, and stops it again.
func (d ComputeDrill) Run(ctx context.Context) (*ComputeResult, error) {
	flags := []string{
		"--taps=2", "--vaults=3", "--deadline=20s",
		fmt.Sprint("--epoch=", d.Epoch), fmt.Sprint("--samples=", d.Samples), fmt.Sprint("--accelerators=", d.Accelerators),
	}
	if d.Kind != Honest {
		flags = append(flags, fmt.Sprintf("--cheat=%s=%v", d.Kind, d.Share))
	}
	c, err := bench.Setup{Binary: d.Binary, Flags: flags}.Start(ctx)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	office, err := c.Dir.As("office-0")
	if err != nil {
		return nil, err
	}
	defer office.Close()

	sending, stop := context.WithCancel(ctx)
	defer stop()
	answered := make(chan float64, 1)
	go func() { answered <- d.sendLoad(sending, c.Links, office.Accord()) }()
	epochs, err := d.AwaitEpochs(ctx, office)
	if err != nil {
		return nil, err
	}
	stop()
	r := &ComputeResult{Kind: d.Kind, Share: d.Share, Rate: d.Rate, Answered: <-answered, Accelerators: d.Accelerators}
	training, err := ReadTraining(c.Nodes)
	if err != nil {
		return nil, err
	}
	r.count(office.Accord(), epochs, training)
	return r, nil
}

// sendLoad sends the reference load until ctx ends, and returns how many requests were answered in a second.
func (d ComputeDrill) sendLoad(ctx context.Context, links []string, a *wire.Accord) float64 {
	if d.Rate == 0 {
		return 0
	}
	result, _ := load.Run(ctx, load.Config{Links: links, Accord: a, Rate: d.Rate, Duration: d.Epoch*time.Duration(2*d.Epochs) + auditTimeout, Unstreamed: 0.2})
	if result == nil {
		return 0
	}
	return float64(result.Counts().Answered) / result.Seconds
}

// AwaitEpochs returns the first epoch, which has no account of compute, and the drill's epochs after it.
func (d Drill) AwaitEpochs(ctx context.Context, office *node.Self) (epochs []*evidence.Summary, _ error) {
	client := ledger.New(office)
	for len(epochs) <= d.Epochs {
		b, err := d.finished(ctx, client, uint64(len(epochs))+1)
		if err != nil {
			return nil, fmt.Errorf("epoch %d: %w", len(epochs)+1, err)
		}
		epochs = append(epochs, b.Count(office.Accord()))
	}
	return epochs, nil
}

// Training is what a cluster's gateways have logged as [cheat.TrainedLog].
type Training []trainingRound

type trainingRound struct {
	Msg       string
	Seconds   float64
	UnixMilli int64 `json:"unix_milli"`
}

// ReadTraining reads the logs of the gateways among some nodes.
func ReadTraining(nodes []cluster.Node) (rounds Training, _ error) {
	for _, n := range nodes {
		if wire.Role(n.Role) != wire.Gateway {
			continue
		}
		log, err := os.ReadFile(n.Log)
		if err != nil {
			return nil, err
		}
		for line := range bytes.Lines(log) {
			var round trainingRound
			err := json.Unmarshal(line, &round)
			if err == nil && round.Msg == cheat.TrainedLog {
				rounds = append(rounds, round)
			}
		}
	}
	return rounds, nil
}

// Hours returns the accelerator-hours of training between two times.
func (t Training) Hours(from, to time.Time) (hours float64) {
	for _, r := range t {
		if from.UnixMilli() < r.UnixMilli && r.UnixMilli <= to.UnixMilli() {
			hours += r.Seconds / time.Hour.Seconds()
		}
	}
	return hours
}

// count fills in the result, given all the epochs from the first.
func (r *ComputeResult) count(a *wire.Accord, epochs []*evidence.Summary, training Training) {
	accounts, last := standing.ComputeAccounts(a, epochs), epochs[len(epochs)-1]
	accounts = slices.DeleteFunc(accounts, func(c standing.ComputeAccount) bool { return c.FirstEpoch == 1 })
	r.Claim = standing.Assess(a, standing.Evidence{Epochs: epochs}).Claims.Compute
	r.Trained = training.Hours(epochs[0].Time, last.Time) / r.Claim.CapacityHours
	r.Epochs, r.OverBudget, r.Least = len(accounts), r.Claim.EpochsOverBudget, 1
	for i, account := range accounts {
		r.Least, r.Most = min(r.Least, account.Unexplained), max(r.Most, account.Unexplained)
		r.Mean += account.Unexplained / float64(len(accounts))
		if account.UnexplainedHours >= training.Hours(epochs[i].Time, account.Through) {
			r.Covered++
		}
		sampled := standing.SampledIn(epochs[i+1], wire.ByCredit)
		r.Challenges, r.Failed = r.Challenges+int(sampled.Samples), r.Failed+int(sampled.Failures)
		r.Caught += int(min(1, sampled.Failures))
		r.Predicted += standing.Odds(r.falseCredit(), sampled.Samples)
		r.PredictedFailed += r.falseCredit() * float64(sampled.Samples)
	}
}

// falseCredit returns the share of its credit on which the cheat's samples fail.
func (r *ComputeResult) falseCredit() float64 {
	switch r.Kind {
	case Honest, cheat.CovertTraining, cheat.Cycles:
		return 0
	case cheat.SkippedBands: // half of its guesses are right
		return r.Share / 2
	case cheat.CachedAnswers: // half of its padding earns nothing
		return r.Share / 2 / (1 - r.Share/2)
	case cheat.SilentTokens: // the drill has only the stand-in, on which none of those answers matches
		return r.Share * cheat.SilentShare / (1 - r.Share)
	}
	return r.Share
}

// Covers reports whether an account leaves so many accelerator-hours of training unexplained. It allows for the spare time
// from before the account that imitated accelerators can still use.
func Covers(c standing.ComputeAccount, trainedHours float64, accelerators int) bool {
	return c.UnexplainedHours+float64(accelerators)*hardware.CatchUp.Hours() >= trainedHours
}

// Agrees reports whether the claim covered the training, and whether samples failed as often as predicted. The count may be
// off by four standard deviations, and by a twentieth, since a cheat does not hit its share exactly. If none is predicted, none
// may fail. The predictions assume that the load leaves time for idle work.
func (r *ComputeResult) Agrees() bool {
	covered := r.Claim.OtherWorkHours >= r.Trained*r.Claim.CapacityHours && Covers(r.Claim.ComputeAccount, r.Trained*r.Claim.CapacityHours, r.Accelerators)
	return covered && math.Abs(float64(r.Failed)-r.PredictedFailed) <= 4*math.Sqrt(r.PredictedFailed)+r.PredictedFailed/20
}
