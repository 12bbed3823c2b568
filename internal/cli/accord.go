package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/engine"
	"github.com/tapseal/tapseal/internal/replica"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/standing"
)

// This file has the commands that set up a new accord: "accord assemble", "accord check" and "genesis". The
// accord is the file of terms on which the operator and the inspection office agree: every node's key and
// address, the declared models, and the policy. amend.go has the commands that change an accord later.

type accordCmd struct {
	Assemble accordAssembleCmd `cmd:"" set:"epoch=5m" help:"Write an accord from a list of hosts and the parties' public keys."`
	Check    accordCheckCmd    `cmd:"" aliases:"show" help:"Check an accord, and print its models and its identity (its hash) for the parties to compare."`
	Terms    accordTermsCmd    `cmd:"" help:"Write the accord's current terms to a file, which you can edit to propose an amendment."`
	Withdraw accordWithdrawCmd `cmd:"" help:"In such a file, take out a model, or one of its profiles."`
	Alias    accordAliasCmd    `cmd:"" help:"In such a file, give a model a second name, or move that name to another model."`
	Propose  accordProposeCmd  `cmd:"" help:"As the operator, agree to new terms from a stated epoch."`
	Enact    accordEnactCmd    `cmd:"" help:"As the office, sign the operator's proposal and put it in the ledger."`
	Fetch    accordFetchCmd    `cmd:"" help:"Add the ledger's amendments to your accord.toml."`
}

type accordAssembleCmd struct {
	Keys   string   `required:"" type:"existingdir" placeholder:"DIR" help:"The folder of every party's .pub files."`
	Out    string   `default:"accord.toml" type:"path" placeholder:"FILE" help:"Where to write the accord."`
	Models []string `required:"" type:"existingfile" placeholder:"FILE" help:"The models to declare. Each file has a model's name and profile, from \"tapseal engine profile\"."`

	site.DeploymentFlags `set:"byEpoch=0"` // ForDeployment replaces the zeros

	NoSchedule bool `help:"Set no release schedule, and accept that the timing of answers could carry secrets out."`

	Accelerators  uint32   `group:"Training" and:"capacity" placeholder:"N" help:"Declare this many accelerators, whose time must then be accounted for."`
	Rate          uint64   `group:"Training" and:"capacity" placeholder:"PER_S" help:"The peak of one accelerator, in 8-bit multiply-adds a second."`
	FormatRate    []string `group:"Training" placeholder:"FORMAT=PER_S" help:"Its peak in bf16, fp8 or the like."`
	ComputeBudget float64  `group:"Training" and:"capacity" placeholder:"SHARE" help:"The share of their time that may stay unexplained, from a measurement: see docs/compute.md."`
	EnginePercent uint8    `group:"Training" placeholder:"PERCENT" help:"The share of them on which engines may run. Training beyond it shows, whatever clients send."`
	NoCapacity    bool     `group:"Training" help:"Declare no accelerators, and accept that training would not be seen."`
}

func (c accordAssembleCmd) Run() error {
	c.PlanFlags = c.ForDeployment()
	var models []wire.Model
	for _, path := range c.Models {
		m, err := accord.LoadModel(path)
		if err != nil {
			return err
		}
		models = append(models, m)
	}
	var compute wire.Compute
	if c.Accelerators > 0 {
		compute = accord.RealCompute(c.Accelerators, c.Rate, c.ComputeBudget)
		compute.EnginePercent = int64(c.EnginePercent)
	}
	if c.MaxSamples == 0 {
		c.MaxSamples = min(accord.DefaultPolicy(c.Epoch, c.Samples, c.Deadline).MaxSamples, accord.MostSamples(c.Epoch))
	}
	plan, err := c.Plan(models, compute)
	if err != nil {
		return err
	}
	for _, rate := range c.FormatRate {
		if err := accord.SetPolicy(&plan.Policy, "compute.rates."+rate); err != nil {
			return err
		}
	}
	if err := errors.Join(c.checkChoices(&plan.Policy), accord.CheckSampleRate(nil, &plan.Policy)); err != nil {
		return err
	}
	plan.HTTPSOffLoopback = true
	terms, _, err := plan.Resolve()
	if err != nil {
		return err
	}
	if err := accord.Assemble(&terms, c.Keys); err != nil {
		return err
	}
	a, err := wire.NewAccord(terms)
	if err != nil {
		return err
	}
	if err := checkDeployable(a); err != nil {
		return err
	}
	if err := accord.Save(c.Out, terms); err != nil {
		return err
	}
	describe(a)
	return nil
}

// checkChoices refuses a policy that lacks a protection, unless the parties said that they do without it.
func (c accordAssembleCmd) checkChoices(p *wire.Policy) error {
	errs := []error{accord.CheckCompute(wire.Compute{}, p.Compute)}
	if p.Compute.Declared() == c.NoCapacity {
		errs = append(errs, errors.New("training is seen only if the accord declares the operator's capacity: "+
			"either give --accelerators, --rate, --compute-budget and --engine-percent (see docs/compute.md), "+
			"or say with --no-capacity that you will not"))
	}
	if !p.DeclaresVolume() {
		errs = append(errs, errors.New("filler can dilute the samples unless the accord declares a volume: "+
			"give --volume-requests and --volume-bytes (see docs/operate/policy.md)"))
	}
	if p.Schedule.On() == c.NoSchedule {
		errs = append(errs, errors.New("only a release schedule limits signalling, and no amendment can add one: "+
			"either give --release-tick and --pace (see docs/inspect/signalling.md), "+
			"or say with --no-schedule that you will not"))
	}
	return errors.Join(errs...)
}

// isRehearsal reports whether an accord is a rehearsal under the terms t. It must have begun with one of the lab's
// stand-in models, which no amendment can change. With a real model that other machines can reach, it is a deployment.
func isRehearsal(a *wire.Accord, t *wire.Terms) bool {
	isReal := func(m wire.Model) bool { return engine.Serves(&m.Profile) }
	return slices.ContainsFunc(a.At(0).Latest().Models, func(m wire.Model) bool { return !isReal(m) }) &&
		(!slices.ContainsFunc(t.Models, isReal) || accord.OnOneMachine(t.Nodes))
}

// checkNodes refuses the faults of parties and addresses that nodes have, and those before did not.
func checkNodes(before, nodes []wire.Node) error {
	return errors.Join(accord.CheckIndependence(before, nodes), accord.CheckAddresses(before, nodes))
}

// checkDeployable refuses what only a rehearsal may have: times too short for healthy nodes, or a replica or a party
// that could change the evidence alone.
func checkDeployable(a *wire.Accord) error {
	if a.Overlap() < 2 {
		return fmt.Errorf("with %d replicas, two majorities may share only one, so a single liar could change the evidence: list four or six", len(a.Replicas()))
	}
	return errors.Join(evidence.CheckTimes(&a.Latest().Policy), checkNodes(nil, a.Own().Nodes),
		engine.CheckProfilesDiffer(a, a.Latest().Models))
}

type accordCheckCmd struct {
	File string   `arg:"" type:"path" help:"The accord."`
	Key  []string `type:"existingfile" placeholder:"FILE" help:"Also check that this secret key belongs to one of the accord's nodes."`
}

func (c accordCheckCmd) Run() error {
	a, err := config.LoadAccord(c.File)
	if errors.As(err, new(*fs.PathError)) {
		return err
	} else if err != nil {
		return Failed(err)
	}
	describe(a)
	if isRehearsal(a, a.Latest()) {
		fmt.Println("This accord began with a stand-in model, so it is only a rehearsal, and its parties are not checked.")
	} else if err := errors.Join(checkDeployable(a), c.checkBudgets(a)); err != nil {
		return errors.Join(Failed(fmt.Errorf("%s: %w", c.File, err)), c.checkKeys(a))
	}
	return c.checkKeys(a)
}

func (c accordCheckCmd) checkKeys(a *wire.Accord) error {
	for _, path := range c.Key {
		secrets, err := config.LoadSecrets(path)
		if err != nil {
			return err
		}
		n, err := accord.Identify(secrets, a)
		if err == nil {
			err = accord.CheckEarlierKey(secrets, a, n.Role)
		}
		if secrets.Public() == a.Latest().Operator {
			n.Name = "the operator"
		} else if err != nil {
			return Failed(fmt.Errorf("%s: %w", path, err))
		}
		if n.Role == wire.Replayer {
			n.Name = "the replayers of " + n.Name
		}
		fmt.Printf("%s is the key of %s\n", path, n.Name)
	}
	return nil
}

// checkBudgets looks for a budget that was deleted by hand. An amendment states every budget anew.
func (c accordCheckCmd) checkBudgets(a *wire.Accord) error {
	if a.AmendmentCount() > 0 {
		return nil
	}
	return accord.CheckBudgetsStated(c.File, &a.Latest().Policy)
}

// describe prints a summary of an accord, for the parties to compare.
func describe(a *wire.Accord) {
	fmt.Printf("accord    %s\nidentity  %s\n", a.Name, a.ID())
	fmt.Printf("policy    %d samples every %v, revealed within %v\n", a.Latest().Policy.Samples, a.Latest().Policy.Epoch, a.Latest().Policy.Deadline)
	if p := a.Latest().Policy; p.VolumeSamples > 0 {
		fmt.Printf("volume    answers instead get %d samples for each %d requests or %d bytes, up to %d\n",
			p.VolumeSamples, p.VolumeRequests, p.VolumeBytes, p.MostSamples(p.Epoch.Duration))
	} else if p.DeclaresVolume() {
		fmt.Printf("volume    %d requests and %d bytes an epoch; beyond that, up to %d samples\n",
			p.VolumeRequests, p.VolumeBytes, p.MostSamples(p.Epoch.Duration))
	} else {
		fmt.Println("volume    none is declared, so filler can dilute the samples; see --volume-requests")
	}
	if p := a.Latest().Policy; p.Hold > 0 {
		fmt.Printf("hold      %d epochs of text, of which the office may open %d reserves in each seal\n",
			p.Hold, evidence.FollowUpQuota(p))
	} else {
		fmt.Println("hold      none, so the office cannot follow up a suspicion; see --policy hold")
	}
	if s := a.Latest().Policy.Schedule; s.On() {
		fmt.Printf("schedule  %d bytes every %v; %d tokens a second are promised to %d streams a link, within a budget of %d bits an epoch\n", s.Bytes, s.Tick, s.Pace, s.Streams, s.Budget)
	} else {
		fmt.Println("schedule  none is set, so the timing of answers could carry secrets out")
	}
	if c := a.Latest().Policy.Compute; c.Declared() {
		fmt.Printf("compute   %d %ss of %.4g multiply-adds a second, of which answers may explain %.4g%%, and %.4g%% may stay unexplained\n",
			c.Accelerators, standing.AcceleratorNoun(c), float64(c.Rate), 100*c.ServedCap, 100*c.Budget)
		if c.EnginePercent > 0 {
			fmt.Printf("          engines may run on %d%% of them\n", c.EnginePercent)
		}
		for _, format := range slices.Sorted(maps.Keys(c.Rates.ByFormat())) {
			if rate := c.RateOf(format); rate != c.Rate {
				fmt.Printf("          answers in %s earn at %.4g multiply-adds a second\n", format, float64(rate))
			}
		}
		fmt.Printf("idle work units of %v on one accelerator (%d rows, %d wide, %d steps), from seeds that expire after %v\n",
			time.Duration(c.Credit(1, c.Idle.Operations()))*time.Microsecond, c.Idle.Rows, c.Idle.Width, c.Idle.Steps, c.Expiry)
		if c.Idle.Bands > 0 {
			fmt.Printf("          a sample checks one of a unit's %d bands\n", c.Idle.Bands)
		}
	} else {
		fmt.Println("compute   no capacity is declared, so training would not be seen")
	}
	fmt.Print("nodes    ")
	for _, role := range wire.Roles {
		fmt.Printf(" %s:%d", role, len(a.Own().Names(role)))
	}
	fmt.Println()
	runs := map[string][]string{}
	for _, n := range a.Own().Nodes {
		runs[n.Party] = append(runs[n.Party], n.Name)
	}
	for _, party := range slices.Sorted(maps.Keys(runs)) {
		fmt.Printf("party     %s runs %s\n", cmp.Or(party, "(not named)"), strings.Join(runs[party], " "))
	}
	for _, m := range a.Latest().Models {
		describeModel(&m)
	}
	if loss := a.Loss(); loss != nil {
		describeLoss(loss)
	}
	for _, m := range a.Amendments() {
		fmt.Printf("amended   number %d, from epoch %d\n", m.Number, m.From)
	}
}

// describeModel prints a model's name and the digest of its profile, and then the profile.
func describeModel(m *wire.Model) {
	fmt.Printf("model     %s %s\n", m.Name, m.Digest())
	for _, row := range [][2]string{
		{"engine", m.Engine},
		{"build", m.Build},
		{"flags", m.Flags},
		{"hardware", m.Hardware},
		{"weights", m.Weights.String()},
		{"tokenizer", m.Tokenizer.String()},
		{"template", m.Template.String()},
		{"context", fmt.Sprint(m.Context, " tokens")},
		{"accepts", strings.Trim(fmt.Sprint(m.Accepts), "[]")},
		{"metadata", fmt.Sprintf("up to %d bits a token, of which the operator may choose %d", 8*int(m.MetadataPerToken), m.SteeringBits)},
		{"earns", earnings(m)},
		{"tested by", fmt.Sprint(len(m.KnownAnswers), " known answers")},
	} {
		fmt.Printf("            %-10s %s\n", row[0], cmp.Or(row[1], "(none)"))
	}
}

// earnings says what a model's answers are worth if the accord accounts for compute, or nothing if they earn no credit.
func earnings(m *wire.Model) string {
	if m.TokenWork == 0 {
		return ""
	}
	return fmt.Sprintf("%d multiply-adds for each generated token, and %d for each of the prompt", m.TokenWork, m.PromptCredit())
}

// genesisCmd writes a replica's first state, which a replica never creates by itself.
type genesisCmd struct{ daemon.Files }

func (c genesisCmd) Run() error {
	a, err := config.LoadAccord(c.Accord)
	if err != nil {
		return err
	}
	secrets, err := config.LoadSecrets(c.Key)
	if err != nil {
		return err
	}
	return replica.Genesis(a, secrets, c.Data)
}
