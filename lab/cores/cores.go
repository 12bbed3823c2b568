// Package cores tries the compute claim on real processors. Some of a machine's cores are declared as an operator's
// accelerators, with their measured peak as the rate. On them run a real engine, the worker of "tapseal idle serve", and a
// training job. A whole cluster audits that operator from the other cores.
//
// The truth owes nothing to the audit or to the job: it is the processor time that the kernel has charged to each process.
// The package needs Linux, the command taskset, and AVX-512 VNNI.
//
// Read cores.go first. site.go runs the operator's processes, traffic.go sends the requests, latency.go measures what idle
// work costs the engine, and train.go is the training job.
package cores

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/lab/bench"
	"github.com/tapseal/tapseal/lab/drill"
	"github.com/tapseal/tapseal/standing"
)

// A Config describes the operator and its audit.
type Config struct {
	Binary   string // the tapseal command
	Cores    []int  // the operator's accelerators
	Reserved int    // how many of those have no engine

	Engine    string // a shell command that runs an engine with one thread on 127.0.0.1:$PORT
	TokenWork uint64 // the fewest multiply-adds that its model needs for a token
	Numbers   string // the format in which the model multiplies, or "" for int8
	InEngine  bool   // the engines do the idle work themselves
	Trainer   string // a shell command that trains on one thread until it is stopped

	Epochs  int
	Epoch   time.Duration
	Samples int
	Turn    time.Duration // unless it is 0, the job rests for so long, then trains for so long, and so on
}

// A Case is what the operator does during one run. Both shares are of its cores' time.
type Case struct {
	Training float64 `json:"training"`
	Busy     float64 `json:"busy"`           // with answering
	Rate     float64 `json:"rate,omitempty"` // in place of Busy: evenly spaced requests a second, for each core
	Seeded   bool    `json:"seeded"`         // the clients send seeds, so that their answers earn nothing
}

// A Result has each epoch of a run.
type Result struct {
	Case
	Epochs []Epoch `json:"epochs"`
}

// An Epoch compares the truth with the audit's bounds. All are shares of the declared capacity.
// The kernel cannot tell an engine's own idle work from its serving, so under [Config.InEngine] Worked has both.
type Epoch struct {
	Trained float64 `json:"trained"`
	Served  float64 `json:"served"`
	Worked  float64 `json:"worked"` // the worker's time; what these three leave went to other programs, or to nothing

	Unexplained float64 `json:"unexplained"`
	Unproved    float64 `json:"unproved"`
}

// Covered reports whether both bounds were true.
func (e Epoch) Covered() bool { return e.Unexplained >= e.Trained && e.Unproved >= e.Trained+e.Served }

// Run starts a cluster that audits the site, and stops it again once the epochs have their verdicts.
func (s *Site) Run(ctx context.Context, what Case) (*Result, error) {
	c, err := bench.Setup{Binary: s.Binary, Flags: s.clusterFlags()}.Start(ctx)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	office, err := c.Dir.As("office-0")
	if err != nil {
		return nil, err
	}
	defer office.Close()

	watch, err := s.startTraining(ctx, what.Training)
	if err != nil {
		return nil, err
	}
	defer watch.stop()
	sending, stop := context.WithCancel(ctx)
	defer stop()
	within := time.Duration(2*s.Epochs+10) * s.Epoch
	// What a request costs depends on the batch. So too many come, and some are left out whenever the engines are ahead.
	offered := arrivals(0, 1.5*s.rate(what.Busy)*float64(len(s.Cores)), within)
	if what.Rate > 0 {
		offered = evenArrivals(what.Rate*float64(len(s.Cores)), within)
	}
	ahead := func() bool { return what.Rate == 0 && watch.busyCores() > what.Busy*float64(len(s.Cores)) }
	go newClient(c.Links[0], what.Seeded).pace(sending, offered, ahead)

	epochs, err := drill.Drill{Epochs: s.Epochs, Epoch: s.Epoch}.AwaitEpochs(ctx, office)
	if err != nil {
		return nil, err
	}
	compared, err := s.compare(watch, standing.ComputeAccounts(office.Accord(), epochs), epochs)
	if err != nil {
		return nil, err
	}
	return &Result{Case: what, Epochs: compared}, c.CheckNoneEnded()
}

// compare puts the truth beside each account of the epochs, which begin with epoch 1.
func (s *Site) compare(watch *watch, accounts []standing.ComputeAccount, epochs []*evidence.Summary) ([]Epoch, error) {
	var all []Epoch
	accounts = slices.DeleteFunc(accounts, func(c standing.ComputeAccount) bool { return c.FirstEpoch == 1 })
	for i, account := range accounts {
		if sampled := standing.SampledIn(epochs[i+1], wire.ByCredit); sampled.Failures > 0 {
			return nil, fmt.Errorf("%d samples of epoch %d failed, though all the work was honest", sampled.Failures, account.LastEpoch)
		}
		if !watch.beganBy(epochs[i].Time) && i < len(accounts)-1 { // The cluster took over an epoch to start.
			continue
		}
		used, err := watch.between(epochs[i].Time, account.Through)
		if err != nil {
			return nil, err
		}
		if s.InEngine {
			used.served, used.worked = 0, used.served
		}
		share := func(d time.Duration) float64 { return d.Hours() / account.CapacityHours }
		all = append(all,
			Epoch{share(used.trained), share(used.served), share(used.worked), account.Unexplained, account.Unproved})
	}
	return all, nil
}

// clusterFlags returns the flags of "tapseal up" for the site's audit. The drill only measures, so it tolerates any shortfall.
// The checkers probe as often as in an accord whose epochs last an hour.
func (s *Site) clusterFlags() []string {
	terms := accord.RealCompute(uint32(len(s.Cores)), s.Peak, 1)
	flags := []string{
		"--taps=1", "--gateways=2", "--vaults=3", "--deadline=1m", "--policy=probe=1m", fmt.Sprint("--epoch=", s.Epoch), fmt.Sprint("--samples=", s.Samples),
		"--models=" + s.profile(), "--replay-engine=" + model + "=" + s.replay.url,
	}
	const worker, parallel = "--node-flag=gateway=--idle-worker=", "--node-flag=gateway=--idle-parallel="
	if !s.InEngine {
		flags = append(flags, worker+s.worker.url, fmt.Sprint(parallel, len(s.Cores)))
	}
	for _, e := range s.engines {
		flags = append(flags, "--engine="+model+"="+e.url)
		if s.InEngine {
			flags = append(flags, worker+e.url)
		}
	}
	for key, value := range map[string]any{
		"accelerators": terms.Accelerators, "rate": terms.Rate, "expiry": terms.Expiry.Duration, "budget": "1.0", "served_cap": "1.0",
		"idle.rows": terms.Idle.Rows, "idle.width": terms.Idle.Width, "idle.steps": terms.Idle.Steps,
	} {
		flags = append(flags, fmt.Sprintf("--policy=compute.%s=%v", key, value))
	}
	for format, rate := range s.Formats {
		flags = append(flags, fmt.Sprintf("--policy=compute.rates.%s=%d", format, rate))
	}
	return flags
}

func (s *Site) profile() string { return filepath.Join(s.dir, "model.toml") }

// coreList returns cores as taskset takes them.
func coreList[N int | uint64](cores []N) string {
	return strings.Trim(strings.ReplaceAll(fmt.Sprint(cores), " ", ","), "[]")
}

// Range returns the least, the mean and the most of one figure of the epochs.
func (r *Result) Range(figure func(Epoch) float64) (least, mean, most float64) {
	var all []float64
	for _, e := range r.Epochs {
		all, mean = append(all, figure(e)), mean+figure(e)/float64(len(r.Epochs))
	}
	return slices.Min(all), mean, slices.Max(all)
}
