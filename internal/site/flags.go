package site

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
)

// This file has the flags that describe a new cluster. The commands "up", "rehearse" and "accord assemble"
// share them, and turn them into a [Plan], from which the accord is made.

// PlanFlags are what the parties agree on in a new accord.
type PlanFlags struct {
	Name           string        `default:"rehearsal" help:"The accord's name."`
	Epoch          time.Duration `default:"${epoch=10s}" help:"Time between seals."`
	Samples        uint32        `default:"${byEpoch=200}" placeholder:"N" help:"Samples to draw from an epoch of that length (default: 200, or for \"accord assemble\" 3,000 an hour)."`
	VolumeRequests uint64        `placeholder:"N" and:"volume" help:"The answers in an epoch, over all links, that --samples is meant for. Beyond that, samples grow in proportion. \"accord assemble\" requires it, since filler could otherwise dilute them."`
	VolumeBytes    uint64        `placeholder:"N" and:"volume" help:"The same, in padded bytes of output."`
	MaxSamples     uint32        `placeholder:"N" help:"The samples that an epoch's traffic may call for. Taps answer 429 to more. One huge answer can still take the policy's headroom times as many (default: 32 times --samples)."`
	Deadline       time.Duration `default:"${byEpoch=10s}" placeholder:"DURATION" help:"Time that the operator has to reveal an epoch's samples (default: 10s, or for \"accord assemble\" 2m, and 10m in an epoch of an hour)."`
	ReceiptWindow  time.Duration `default:"1h" help:"How long receipts can be checked after their epoch."`
	ReleaseTick    time.Duration `placeholder:"DURATION" help:"Set a release schedule: taps release answers only this often, at the rate of --pace, which limits signalling through them."`
	Pace           float64       `placeholder:"TOKENS_PER_S" help:"The speed of each stream, for a release schedule (default: 50). \"tapseal up\" also holds the stand-in to it (default: no limit)."`
	Policy         []string      `placeholder:"KEY=VALUE" help:"Any other line of the accord's policy, such as grace=5s."`
	Level          build.Level   `placeholder:"N" help:"The accord's level (default: this release's own). Give the one before if a party still runs the release before."`
	HTTPS          bool          `name:"https" help:"Give the links and the console https addresses, which \"accord assemble\" does anyway except on loopback. \"tapseal up\" makes a certificate for them, which clients trust through D/ca.pem. Deployed nodes need --tls-cert and --tls-key."`
}

// Plan returns the plan of an accord that declares these models and this capacity, which may be zero.
func (f PlanFlags) Plan(hosts []Host, models []wire.Model, compute wire.Compute) (Plan, error) {
	plan := Plan{Name: f.Name, Level: f.Level, Hosts: hosts, Models: models, HTTPS: f.HTTPS, Policy: accord.DefaultPolicy(f.Epoch, f.Samples, f.Deadline)}
	if f.Level != 0 && !build.This.Levels.Has(f.Level) {
		return plan, fmt.Errorf("--level is %d, and this release speaks only %s", f.Level, build.This.Levels)
	}
	plan.Policy.ReceiptWindow.Duration = f.ReceiptWindow
	plan.Policy.VolumeRequests, plan.Policy.VolumeBytes = f.VolumeRequests, f.VolumeBytes
	plan.Policy.MaxSamples = cmp.Or(f.MaxSamples, plan.Policy.MaxSamples)
	plan.Policy.Compute = compute
	if compute.Imitated && f.sets("serving_percent") { // A trial of the earlier rule has no default for the later one.
		plan.Policy.Compute.EnginePercent = 0
	}
	plan.Policy.KeepFailed.Duration = 30 * 24 * time.Hour
	plan.Policy.CrashBudget = f.crashBudget()
	if f.ReleaseTick != 0 {
		plan.Policy.Schedule = accord.DefaultSchedule(f.ReleaseTick, cmp.Or(f.Pace, 50), f.Epoch)
		plan.Policy.Schedule.Streams = accord.StreamsWithinCapacity(&plan.Policy, plan.Models, countTaps(hosts))
	}
	for _, setting := range f.Policy {
		if err := accord.SetPolicy(&plan.Policy, setting); err != nil {
			return plan, err
		}
	}
	if p := &plan.Policy; p.Hold > 0 && p.FollowUps == 0 { // The parties should see the quota that they agree to.
		p.FollowUps = int64(max(1, min(evidence.FollowUpQuota(*p), accord.MostFollowUps(p.Epoch.Duration))))
	}
	return plan, nil
}

// crashBudget returns the default of crash_budget. Parties who state an unanswered_budget get no more than they state.
func (f PlanFlags) crashBudget() int64 {
	if f.sets("unanswered_budget") {
		return 0
	}
	return wire.MostOpenPrompts
}

// sets reports whether --policy names a key.
func (f PlanFlags) sets(key string) bool {
	return slices.ContainsFunc(f.Policy, func(line string) bool { return strings.Contains(line, key) })
}

// ForDeployment returns the flags with a deployment's defaults in the place of those that are zero or left out.
func (f PlanFlags) ForDeployment() PlanFlags {
	const samplesAnHour = 3000
	f.Samples = cmp.Or(f.Samples, uint32(max(2, math.Round(samplesAnHour*f.Epoch.Hours()))))
	f.Deadline = cmp.Or(f.Deadline, max(f.Epoch/6, min(f.Epoch, 2*time.Minute), 10*time.Second))
	defaults := []string{"hold=12"}
	// Epochs of minutes share an hour's budgets, since a twelfth of those would not allow one honest crash.
	// Epochs of seconds are for trials, which stop nodes often.
	if time.Minute <= f.Epoch && f.Epoch < time.Hour {
		hourly := accord.DefaultPolicy(time.Hour, f.Samples, f.Deadline)
		defaults = append(defaults, "budget_window=1h", fmt.Sprint("gap_budget=", hourly.GapBudget.Duration),
			fmt.Sprint("refusal_budget=", hourly.RefusalBudget), fmt.Sprint("abort_budget=", hourly.AbortBudget),
			fmt.Sprint("unanswered_budget=", hourly.UnansweredBudget), fmt.Sprint("crash_budget=", f.crashBudget()))
	}
	f.Policy = append(defaults, f.Policy...)
	return f
}

func countTaps(hosts []Host) (n int) {
	for _, h := range hosts {
		for _, name := range h.Nodes {
			if strings.HasPrefix(name, "tap-") {
				n++
			}
		}
	}
	return n
}

// DeploymentFlags describe a new cluster on several hosts.
type DeploymentFlags struct {
	Hosts     string `required:"" type:"existingfile" placeholder:"FILE" help:"One host a line: its address, then its nodes, as in \"10.0.0.1 replica-0 tap-0..15\". A line such as \"[Example AI]\" names the party that runs the hosts below it. Add rack=NAME to each host of vaults or gateways, to bear the loss of a rack."`
	FirstPort uint16 `default:"7000" help:"Where each host's ports start. A node takes two: its service, then its monitor."`
	PlanFlags
}

func (f DeploymentFlags) Plan(models []wire.Model, compute wire.Compute) (Plan, error) {
	hosts, err := readHosts(f.Hosts)
	if err != nil {
		return Plan{}, err
	}
	plan, err := f.PlanFlags.Plan(hosts, models, compute)
	plan.FirstPort = int(f.FirstPort)
	return plan, err
}

func readHosts(path string) ([]Host, error) {
	text, err := config.ReadText(path)
	if err != nil {
		return nil, err
	}
	hosts, err := ParseHosts(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return hosts, nil
}
