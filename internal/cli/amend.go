package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/engine"
	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/site"
)

// This file has the commands that amend the accord, the agreement between the operator and the office. The
// operator writes out the current terms ("accord terms"), edits them, and signs them ("accord propose"). The
// office adds its signature, and submits the amendment to the ledger, the replicas' shared store ("accord
// enact"). Every party can then update its own accord.toml ("accord fetch").

// current is like [ClientFlags.self], but the accord in its result includes every amendment in the ledger. It
// also returns the ledger's status. The call that asks for the status fetches the amendments as a side
// effect.
func (f ClientFlags) current(ctx context.Context) (*node.Self, quorum.Status, error) {
	self, err := f.anySelf()
	if err != nil {
		return nil, quorum.Status{}, err
	}
	status, err := ledger.New(self).Status(ctx)
	if outside, inside, ok := f.inPlaceOfRetired(self); ok {
		self = cmp.Or(outside, inside)
		status, err = ledger.New(self).Status(ctx)
	}
	return self, status, err
}

// currentOrKnown is like current, but carries on with the folder's own accord if the operator cannot read the ledger, and then
// returns a nil status. The operator reads it through the taps, and needs an amendment to replace taps that are gone. The office
// checks the amendment's number and epoch anyway.
func (f ClientFlags) currentOrKnown(ctx context.Context) (*node.Self, *quorum.Status, error) {
	self, status, err := f.current(ctx)
	if self == nil || !self.Node().Role.Inside() || !errors.Is(err, quorum.ErrUnavailable) {
		return self, &status, err
	}
	fmt.Fprintf(os.Stderr, "No tap answers for the ledger, so this goes by accord.toml, which has %d amendments. If the office's has more, copy that here first.\n",
		self.Accord().AmendmentCount())
	return self, nil, nil
}

type accordFetchCmd struct{ ClientFlags }

func (c accordFetchCmd) Run(ctx context.Context) error {
	if c.hasSites() {
		return c.runForSites(ctx)
	}
	c.anyLevel = true
	self, err := c.anySelf()
	if err != nil {
		return err
	}
	// Ask each replica directly first. That works even if the ledger has no quorum, or if the local accord
	// is too old to name a majority of the current replicas.
	replicaAnswered := self.RPC.LearnAmendments(ctx)
	_, err = ledger.New(self).Status(ctx)
	if errors.Is(err, quorum.ErrUnavailable) && replicaAnswered {
		fmt.Fprintln(os.Stderr, "The ledger has no quorum. These are the amendments that the running replicas know, and it may hold later ones.")
	} else if err != nil {
		return err
	}
	describe(self.Accord())
	return config.UpdateAccord(site.Dir(c.Dir).Accord(), self.Accord())
}

type accordTermsCmd struct {
	ClientFlags
	Out string `required:"" type:"path" placeholder:"FILE" help:"Where to write the terms."`
}

func (c accordTermsCmd) Run(ctx context.Context) error {
	if c.hasSites() {
		return c.runForSites(ctx)
	}
	self, _, err := c.currentOrKnown(ctx)
	if err != nil {
		return err
	}
	return accord.Save(c.Out, *self.Accord().Latest())
}

type accordAliasCmd struct {
	Alias string `arg:"" help:"The name to add, or to move."`
	Model string `arg:"" help:"The model whose profile it is to have."`
	Terms string `required:"" type:"existingfile" placeholder:"FILE" help:"The file from \"tapseal accord terms\" to edit."`
}

func (c accordAliasCmd) Run() error {
	return editModels(c.Terms, func(models []wire.Model) ([]wire.Model, error) {
		copies := accord.Named(models, c.Model)
		if len(copies) == 0 {
			return nil, fmt.Errorf("%s declares no model %q: give the alias first, and then the model", c.Terms, c.Model)
		}
		for i := range copies {
			copies[i].Name = c.Alias
		}
		return accord.WithModel(models, copies...), copies[0].Check()
	})
}

type accordWithdrawCmd struct {
	Model   string `arg:"" help:"The model's name."`
	Profile string `placeholder:"DIGEST" help:"Take out only the profile whose digest begins with this."`
	Terms   string `required:"" type:"existingfile" placeholder:"FILE" help:"The file of terms to edit."`
}

func (c accordWithdrawCmd) Run() error {
	return editModels(c.Terms, func(models []wire.Model) ([]wire.Model, error) {
		kept := slices.DeleteFunc(slices.Clone(models), func(m wire.Model) bool {
			return m.Name == c.Model && strings.HasPrefix(m.Digest().String(), strings.ToLower(c.Profile))
		})
		if named := accord.Named(models, c.Model); len(named) == 0 {
			return nil, fmt.Errorf("%s declares no model %q", c.Terms, c.Model)
		} else if c.Profile != "" && len(kept) != len(models)-1 {
			return nil, fmt.Errorf("--profile must name just one of these:\n%s", listProfiles(named))
		}
		return kept, nil
	})
}

func listProfiles(models []wire.Model) string {
	var lines []string
	for _, m := range models {
		lines = append(lines, fmt.Sprintf("%.8s  weights %.8s, build %q, flags %q, hardware %q",
			m.Digest(), m.Weights, m.Build, m.Flags, m.Hardware))
	}
	return strings.Join(lines, "\n")
}

// declare puts a model into a file of terms, beside the profiles that its name has or in their place.
func declare(path string, m wire.Model, beside bool) error {
	return editModels(path, func(models []wire.Model) ([]wire.Model, error) {
		var kept []wire.Model
		if beside {
			kept = slices.DeleteFunc(accord.Named(models, m.Name), func(o wire.Model) bool { return o.Digest() == m.Digest() })
		}
		return accord.WithModel(models, append(kept, m)...), m.Check()
	})
}

// editModels changes the models in a file of terms.
func editModels(path string, edit func([]wire.Model) ([]wire.Model, error)) error {
	if shared, ok := accord.LoadSharedTerms(path); ok {
		models, err := edit(shared.Models)
		if err != nil {
			return err
		}
		shared.Models = models
		return config.Replace(path, shared, 0o644)
	}
	terms, err := accord.LoadTerms(path)
	if err != nil {
		return err
	}
	terms.Models, err = edit(terms.Models)
	if err != nil {
		return err
	}
	return config.Replace(path, terms, 0o644)
}

type accordProposeCmd struct {
	ClientFlags
	Terms string        `arg:"" type:"existingfile" help:"A file with all of the new terms: see \"tapseal accord terms\"."`
	From  uint64        `required:"" xor:"when" placeholder:"EPOCH" help:"The first epoch under the new terms. Leave the office enough time to sign."`
	In    time.Duration `required:"" xor:"when" placeholder:"TIME" help:"Instead, take the first epoch that begins after this long, as in 24h."`
	Out   string        `required:"" type:"path" placeholder:"FILE" help:"Where to write the proposal, for the office."`
	Force bool          `help:"Take a vault out of service even if the stored data cannot spare it now, as when its key is stolen; change the vaults so that service waits for them; or raise the level, and so stop the nodes that cannot follow."`
	newKeyFlag
}

// newKeyFlag lets a party show that it holds the key which an amendment gives it.
type newKeyFlag struct {
	NewKey string `type:"existingfile" placeholder:"FILE" help:"Your own new .key file, if the terms replace your key and it was not made here with \"keys new --replacing\"."`
}

func (c accordProposeCmd) Run(ctx context.Context) error {
	if c.hasSites() {
		return c.runForSites(ctx)
	}
	m, err := c.propose(ctx, func(*wire.Accord) (wire.Terms, error) { return accord.LoadTerms(c.Terms) })
	if err != nil {
		return err
	}
	return writeOut(c.Out, []byte(accord.EncodeAmendment(m)+"\n"))
}

var errNoChange = errors.New("changes nothing: edit it first")

// propose returns an amendment that the operator has signed. terms gives the new terms for the current accord.
func (c accordProposeCmd) propose(ctx context.Context, terms func(*wire.Accord) (wire.Terms, error)) (
	*wire.Amendment, error) {
	self, status, err := c.currentOrKnown(ctx)
	if err != nil {
		return nil, err
	}
	if status == nil && c.In > 0 {
		return nil, errors.New("--in needs the ledger: ask the office which epoch is open, and give --from")
	}
	a := self.Accord()
	keyFile := site.Dir(c.Dir).Key(accord.OperatorName)
	operator, err := config.LoadSecrets(keyFile)
	if err != nil {
		return nil, err
	}
	if operator.Public() != a.Latest().Operator {
		return nil, fmt.Errorf("%s is not the operator's key in the accord", keyFile)
	}
	m := &wire.Amendment{Number: a.AmendmentCount() + 1, From: c.From}
	if c.In > 0 {
		m.From = accord.EpochAfter(a, status.Sealed, c.In)
	}
	if m.Terms, err = terms(a); err != nil {
		return nil, err
	}
	if err := evidence.CheckChange(a, m.Terms); err != nil {
		return nil, fmt.Errorf("%s: %w", c.Terms, err)
	}
	if err := accord.CheckSampleRate(&a.Latest().Policy, &m.Terms.Policy); err != nil && !isRehearsal(a, &m.Terms) {
		return nil, fmt.Errorf("%s: %w", c.Terms, err)
	}
	if err := accord.CheckCompute(a.Latest().Policy.Compute, m.Terms.Policy.Compute); err != nil {
		return nil, fmt.Errorf("%s: %w", c.Terms, err)
	}
	if err := accord.CheckHeld(a, &m.Terms, accord.OperatorName, filepath.Dir(keyFile), c.NewKey); err != nil {
		return nil, err
	}
	if len(accord.Describe(a, m)) == 0 {
		return nil, fmt.Errorf("%s %w", c.Terms, errNoChange)
	}
	if err := review(a, m, status); err != nil {
		return nil, err
	}
	if !c.Force {
		if err := errors.Join(c.checkVaults(ctx, a, m.Terms), c.checkCanFollow(ctx, a, m.Terms)); err != nil {
			return nil, err
		}
	}
	m.Agree(a, operator.SigningKey())
	if _, err := evidence.Proposed(a, m); err != nil {
		return nil, fmt.Errorf("%s: %w", c.Terms, err)
	}
	return m, nil
}

// checkVaults asks the vaults whether they can do without those that the terms t add, and spare the one that t takes out of service.
func (c accordProposeCmd) checkVaults(ctx context.Context, a *wire.Accord, t wire.Terms) error {
	_, inside, _ := ClientFlags{Dir: c.Dir}.selvesUnder(a)
	if len(a.Displaced(t, wire.Vault)) > 0 {
		if inside == nil {
			return errors.New("only the vaults can say whether one of them can be spared: run this inside the operator's site, with the key of a gateway or a vault in keys/")
		}
		if err := health.CheckVaultsToSpare(ctx, inside, t); err != nil {
			return err
		}
	}
	return health.CheckVaultsToAdd(ctx, inside, a, t)
}

// checkCanFollow asks the nodes whether they speak the levels of the terms t, with whichever keys the folder has.
func (f ClientFlags) checkCanFollow(ctx context.Context, a *wire.Accord, t wire.Terms) error {
	outside, inside, err := ClientFlags{Dir: f.Dir}.selvesUnder(a)
	if err != nil {
		return err
	}
	return health.CheckCanFollow(ctx, outside, inside, t)
}

// longestNotice guards against a mistyped epoch. Amendments apply in order, and none can be taken back.
const longestNotice = 90 * 24 * time.Hour

// review checks that the epoch from which m is to apply is not too early or late, and prints what m changes. That
// epoch must not have begun, and must come after the one from which the previous amendment applies. status may be nil.
// It also refuses terms that drop a protection.
func review(a *wire.Accord, m *wire.Amendment, status *quorum.Status) error {
	if err := checkNoWeaker(a, &m.Terms); err != nil {
		return err
	}
	if err := engine.CheckProfilesDiffer(a, m.Terms.Models); err != nil {
		return err
	}
	sealed := cmp.Or(status, new(quorum.Status)).Sealed
	earliest := max(accord.Earliest(a, &m.Terms, sealed), accord.EpochAfter(a, sealed, engine.CheckingTime(a, m.Terms.Models)))
	if last := a.LastAmendment(); last != nil && last.From >= earliest {
		if m.From <= last.From {
			return fmt.Errorf("amendment %d applies from epoch %d, so these terms can apply from epoch %d at the earliest, not %d", last.Number, last.From, last.From+1, m.From)
		}
		earliest = last.From + 1
	}
	if m.From < earliest {
		return fmt.Errorf("epoch %d is sealed, so these terms can apply from epoch %d at the earliest, not %d", sealed, earliest, m.From)
	}
	// The earliest is allowed however far away it is, since a new key counts at once.
	if latest := max(earliest, accord.EpochAfter(a, sealed, longestNotice)); status != nil && m.From > latest {
		return fmt.Errorf("epoch %d is over 90 days away, and no later amendment could apply before it, even to replace a stolen key: choose one from %d to %d", m.From, earliest, latest)
	}
	if status == nil {
		fmt.Printf("Amendment %d applies from epoch %d.\n", m.Number, m.From)
	} else {
		fmt.Printf("Amendment %d applies from epoch %d, which begins in %s.\n", m.Number, m.From, timeUntil(a, sealed, m.From))
	}
	for _, change := range accord.Describe(a, m) {
		fmt.Println("\n" + change)
	}
	fmt.Println()
	return nil
}

// checkNoWeaker refuses terms t that bring in what "accord assemble" would refuse.
func checkNoWeaker(a *wire.Accord, t *wire.Terms) error {
	switch {
	case isRehearsal(a, t) && isRehearsal(a, a.Latest()):
		return nil
	case a.Latest().Policy.DeclaresVolume() && !t.Policy.DeclaresVolume():
		return errors.New("without a volume, filler could dilute the samples: keep volume_requests and volume_bytes")
	case !isRehearsal(a, a.Latest()):
		return checkNodes(a.Own().Nodes, t.Nodes)
	}
	if err := checkNodes(nil, t.Nodes); err != nil {
		return fmt.Errorf("with a real model, and addresses off loopback, this is no longer a rehearsal: %w", err)
	}
	return nil
}

// timeUntil says how long it is until an epoch begins, if the open one has only just begun.
func timeUntil(a *wire.Accord, sealed, epoch uint64) string {
	var left float64 // in nanoseconds; a Duration could overflow
	for terms := range a.At(epoch - 1).Since(sealed + 1) {
		first := sealed + 1
		if m := terms.LastAmendment(); m != nil {
			first = max(first, m.From)
		}
		left += float64(epoch-first) * float64(terms.Own().Policy.Epoch.Duration)
		epoch = first
	}
	if days := left / float64(24*time.Hour); days > 10 {
		return fmt.Sprintf("about %.0f days", days)
	}
	return fmt.Sprintf("about %v at most", time.Duration(left))
}
