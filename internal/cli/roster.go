package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/office/register"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/internal/typed"
	"github.com/tapseal/tapseal/standing"
)

// rosterCmd makes and changes the list of an operator's sites. As with an amendment, the operator proposes each
// edition, and the office adds its signature. docs/operate/sites.md has the steps.
type rosterCmd struct {
	Propose rosterProposeCmd `cmd:"" help:"As the operator, sign the roster's first or next edition."`
	Enact   rosterEnactCmd   `cmd:"" help:"As the office, review a proposed edition, and sign it."`
	Check   rosterCheckCmd   `cmd:"" help:"Verify a roster, and print its identity and its sites."`
}

type rosterDirFlag struct {
	Dir string `required:"" type:"path" placeholder:"D" help:"The roster's folder, with keys/ and each SITE/accord.toml."`
}

type rosterProposeCmd struct {
	rosterDirFlag
	Add      []string `placeholder:"SITE" help:"Add the site whose accord is D/SITE/accord.toml."`
	Leave    []string `sep:"none" placeholder:"SITE=EPOCH" help:"Let a site leave, after the last epoch that it served."`
	Console  []string `sep:"none" placeholder:"SITE=URL" help:"Name a balancer in front of a site's several offices."`
	Name     string   `help:"The roster's name."`
	Register string   `placeholder:"URL" help:"Where the office serves its register, as in https://office.example:443."`
	Office   string   `type:"existingfile" placeholder:"FILE" help:"The office's register.pub, at first or to replace it."`
	Operator string   `type:"existingfile" placeholder:"FILE" help:"A new operator.pub, to replace the operator's key."`
	Out      string   `required:"" type:"path" placeholder:"FILE" help:"Where to write the proposal, for the office."`
}

// rosterSoFar returns the folder's roster, which is empty before its first edition.
func (f rosterDirFlag) rosterSoFar() (evidence.Roster, error) {
	r, err := accord.LoadRoster(site.Dir(f.Dir).Roster())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return r, err
}

// key returns the folder's secret key of the given name, if it is the one that the roster expects.
func (f rosterDirFlag) key(name string, expected wire.Key) (ed25519.PrivateKey, error) {
	path := site.Dir(f.Dir).Key(name)
	secrets, err := config.LoadSecrets(path)
	if err == nil && secrets.Public() != cmp.Or(expected, secrets.Public()) {
		err = fmt.Errorf("%s is not the key that the roster names, which is %x", path, expected[:])
	}
	return secrets.SigningKey(), err
}

func (c rosterProposeCmd) Run() error {
	if c.Out == site.Dir(c.Dir).Roster() {
		return errors.New("--out is for the proposal: the office makes roster.toml from that")
	}
	roster, err := c.rosterSoFar()
	if err != nil {
		return err
	}
	if len(roster) == 0 && (c.Name == "" || c.Register == "" || c.Office == "" || len(c.Add) == 0) {
		return fmt.Errorf("%s has no roster.toml: copy it there, or begin one with --name, --register, --office and --add",
			c.Dir)
	}
	e := roster.Draft()
	key, err := c.key(accord.OperatorName, e.Operator)
	if err != nil {
		return err
	}
	e.Operator = wire.Key(key.Public().(ed25519.PublicKey))
	if err := c.edit(&e); err != nil {
		return err
	}
	if err := c.checkHoldsNewKey(roster, &e); err != nil {
		return err
	}
	if err := c.review(roster, &e); err != nil {
		return err
	}
	e.OperatorSignature = e.Sign(key)
	return accord.SaveEditions(c.Out, []evidence.Edition{e})
}

// checkHoldsNewKey refuses a key for the operator that it is not known to hold. No later edition could mend that.
func (c rosterProposeCmd) checkHoldsNewKey(roster evidence.Roster, e *evidence.Edition) error {
	keys := filepath.Dir(site.Dir(c.Dir).Key(accord.OperatorName))
	if c.Operator == "" || e.Operator == roster.Draft().Operator || e.Operator == accord.NextKey(keys, accord.OperatorName) {
		return nil
	}
	if s, err := config.LoadSecrets(strings.TrimSuffix(c.Operator, ".pub") + ".key"); err == nil && s.Public() == e.Operator {
		return nil
	}
	return fmt.Errorf(`nothing shows that you hold the key of %s: make it with "tapseal keys new --replacing %s"`, c.Operator, keys)
}

// edit makes the changes that the flags ask for. It also follows any console that an amendment has moved.
func (c rosterProposeCmd) edit(e *evidence.Edition) error {
	e.Name, e.Register = cmp.Or(c.Name, e.Name), cmp.Or(strings.TrimSuffix(c.Register, "/"), e.Register)
	for key, path := range map[*wire.Key]string{&e.Office: c.Office, &e.Operator: c.Operator} {
		if path == "" {
			continue
		}
		var public accord.Public
		if err := config.Read(path, &public); err != nil {
			return err
		}
		*key = public.Key
	}
	for _, name := range c.Add {
		e.Sites = append(e.Sites, evidence.Site{Name: filepath.Base(strings.TrimSpace(name)), Joined: time.Now()})
	}
	for _, leave := range c.Leave {
		name, number, _ := strings.Cut(leave, "=")
		digits, _ := typed.Whole(number)
		last, err := strconv.ParseUint(digits, 10, 63)
		i := slices.IndexFunc(e.Sites, func(s evidence.Site) bool { return s.Name == name })
		if err != nil || i < 0 {
			return fmt.Errorf("--leave %q should be one of the roster's sites and its last epoch, as in east=1200", leave)
		}
		e.Sites[i].Left, e.Sites[i].LastEpoch = time.Now().UTC().Truncate(time.Second), last
	}
	for i, s := range e.Sites {
		if s.HasLeft() {
			continue
		}
		a, err := config.LoadAccord(site.Dir(c.Dir).Site(s.Name).Accord())
		if err != nil {
			return err
		}
		e.Sites[i] = evidence.SiteOf(s.Name, a, s.Joined)
		if isBalancer(a, s.Console) {
			e.Sites[i].Console = s.Console
		}
	}
	for _, setting := range c.Console {
		name, url, _ := strings.Cut(setting, "=")
		i := slices.IndexFunc(e.Sites, func(s evidence.Site) bool { return s.Name == name })
		if i < 0 {
			return fmt.Errorf("--console %q should be one of the roster's sites and a URL, as in east=https://a:443", setting)
		}
		e.Sites[i].Console = strings.TrimSuffix(url, "/")
	}
	return nil
}

// isBalancer reports whether a URL may stand for an accord's several offices, and has never been the address of one.
func isBalancer(a *wire.Accord, url string) bool {
	for terms := range a.Since(0) {
		if slices.Contains(evidence.Consoles(terms), url) {
			return false
		}
	}
	return url != "" && len(evidence.Consoles(a)) > 1
}

// review checks an edition against the folder's own copies of the accords, and prints what it changes.
func (f rosterDirFlag) review(roster evidence.Roster, e *evidence.Edition) error {
	if err := roster.CheckNext(e); err != nil {
		return err
	}
	was := roster.Draft()
	for _, old := range roster {
		listed := []wire.Key{old.Operator, old.Office}
		if e.Operator != was.Operator && slices.Contains(listed, e.Operator) || e.Office != was.Office && slices.Contains(listed, e.Office) {
			return fmt.Errorf("a key that this edition brings in was already in edition %d: make a new one", old.Number)
		}
	}
	var density *wire.Policy // of the first site that stays
	for i, s := range e.Sites {
		if soon := time.Now().Add(standing.ClockSpread); s.Joined.After(soon) || s.Left.After(soon) {
			return fmt.Errorf("%s has a date in the future: check both parties' clocks", s.Name)
		}
		if s.HasLeft() && i < len(was.Sites) {
			continue
		}
		path := site.Dir(f.Dir).Site(s.Name).Accord()
		a, err := config.LoadAccord(path)
		if err != nil {
			return err
		}
		own := evidence.SiteOf(s.Name, a, s.Joined)
		if own.Accord != s.Accord || own.Console != s.Console && len(evidence.Consoles(a)) < 2 {
			return fmt.Errorf(`%s has another identity or console than the edition gives %s: try "tapseal accord fetch"`,
				path, s.Name)
		}
		p := &a.Latest().Policy
		density = cmp.Or(density, p)
		if i >= len(was.Sites) && !standing.SameDensity(p, density) && !isRehearsal(a, a.Latest()) {
			return fmt.Errorf("%s: every site needs volume_samples, in one proportion to its volume, "+
				"or a cheat could choose the most thinly sampled: see docs/operate/sites.md", path)
		}
	}
	changes := describeEdition(&was, e)
	if len(changes) == 0 {
		return errors.New("this edition changes nothing")
	}
	fmt.Printf("Edition %d of the roster:\n  %s\n", e.Number, strings.Join(changes, "\n  "))
	return nil
}

// describeEdition returns a line for each thing in an edition that differs from the one before.
func describeEdition(was, e *evidence.Edition) (lines []string) {
	for _, field := range [][3]any{
		{"name", was.Name, e.Name}, {"register", was.Register, e.Register},
		{"operator's key", wire.Hash(was.Operator), wire.Hash(e.Operator)},
		{"office's key", wire.Hash(was.Office), wire.Hash(e.Office)},
	} {
		if field[1] != field[2] {
			lines = append(lines, fmt.Sprintf("The %s is %s", field[0], field[2]))
		}
	}
	for i, s := range e.Sites {
		var before evidence.Site
		if i < len(was.Sites) {
			before = was.Sites[i]
		}
		if s.Accord != before.Accord || s.Console != before.Console {
			lines = append(lines, fmt.Sprintf("%s has the accord %s, and its console at %s", s.Name, s.Accord, s.Console))
		}
		if s.HasLeft() && (!s.Left.Equal(before.Left) || s.LastEpoch != before.LastEpoch) {
			lines = append(lines, fmt.Sprintf("%s LEAVES after its epoch %d. Periods that begin after %s UTC leave it out.",
				s.Name, s.LastEpoch, s.Left.UTC().Format(time.DateTime)))
		} else if !s.HasLeft() && before.HasLeft() {
			lines = append(lines, s.Name+" comes back.")
		}
	}
	return lines
}

type rosterEnactCmd struct {
	rosterDirFlag
	Proposal string `arg:"" type:"existingfile" help:"The operator's proposal."`
	Sign     bool   `help:"Sign the proposal. Without this flag, only show what it changes."`
	NewKey   string `type:"existingfile" placeholder:"FILE" help:"Your new register.key, if the edition brings it in and it was not made here with \"keys new --replacing\"."`
	Force    bool   `help:"Sign even if a site that leaves may have been over its budget for compute since the proposal."`
}

// checkHolds refuses a new key for the office that it is not known to hold. Its holder would sign all later editions.
func (c rosterEnactCmd) checkHolds(key wire.Key) error {
	if c.NewKey != "" {
		secrets, err := config.LoadSecrets(c.NewKey)
		if err == nil && secrets.Public() != key {
			err = fmt.Errorf("the office's key in %s is not that of %s", c.Proposal, c.NewKey)
		}
		return err
	}
	if keys := filepath.Dir(site.Dir(c.Dir).Key(accord.RegisterName)); key != accord.NextKey(keys, accord.RegisterName) {
		return fmt.Errorf(`the office's key in %s is not the one that "tapseal keys new --replacing %s" last made: `+
			"if it is yours, name its .key file with --new-key", c.Proposal, keys)
	}
	return nil
}

// checkLeaving keeps an operator from holding its proposal back, and training meanwhile. The proposal has the date
// after which a site's compute no longer counts.
func (c rosterEnactCmd) checkLeaving(ctx context.Context, roster evidence.Roster, e *evidence.Edition) error {
	for i, was := range roster.Draft().Sites {
		s := e.Sites[i]
		if !s.HasLeft() || s.Left.Equal(was.Left) || c.Force {
			continue
		}
		err := c.checkMayLeave(ctx, s)
		if errors.Is(err, register.ErrUnjudged) {
			fmt.Printf("Signing waits until %s has archived the epoch in which it leaves, unless you add --force.\n", s.Name)
			if !c.Sign {
				continue
			}
		}
		for began := time.Now(); errors.Is(err, register.ErrUnjudged) && sleep.For(ctx, time.Second+time.Since(began)/30); {
			err = c.checkMayLeave(ctx, s)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c rosterEnactCmd) checkMayLeave(ctx context.Context, s evidence.Site) error {
	v := *register.ReadSite(ctx, ClientFlags{Dir: c.Dir}.registerConfig(slog.New(slog.DiscardHandler), nil), s)
	if a, err := config.LoadAccord(site.Dir(c.Dir).Site(s.Name).Accord()); v.Accord == nil && err == nil {
		v.Accord = a // Even with no key to ask with, that says whether the site has a budget.
	}
	if err := v.CheckMayLeave(s); err != nil {
		return errors.Join(fmt.Errorf("%w; to let it leave all the same, add --force", err), v.Err)
	}
	return nil
}

func (c rosterEnactCmd) Run(ctx context.Context) error {
	roster, err := c.rosterSoFar()
	if err != nil {
		return err
	}
	proposed, err := accord.ReadEditions(c.Proposal)
	if err != nil {
		return err
	}
	e, path := proposed[len(proposed)-1], site.Dir(c.Dir).Roster()
	if n := e.Number; 0 < n && n <= uint64(len(roster)) {
		if _, err := roster.Merge(append(slices.Clone(roster[:n-1]), e)); err != nil {
			return fmt.Errorf("%w: send the operator your %s, to propose again", err, path)
		}
		fmt.Printf("%s has this edition already.\n", path)
		c.announceKey(ctx, roster)
		return nil
	}
	if err := roster.CheckNext(&e); err != nil {
		return fmt.Errorf("%s: %w", c.Proposal, err)
	}
	key, err := c.key(accord.RegisterName, roster.Signers(&e).Office)
	if err != nil {
		return err
	}
	if e.Office != roster.Signers(&e).Office {
		if err := c.checkHolds(e.Office); err != nil {
			return err
		}
	}
	e.OfficeSignature = e.Sign(key) // Without --sign, this never leaves the process.
	next, err := roster.With(e)
	if err != nil {
		return fmt.Errorf("%s: %w", c.Proposal, err)
	}
	if err := c.review(roster, &e); err != nil {
		return err
	}
	if err := c.checkLeaving(ctx, roster, &e); err != nil {
		return err
	}
	if !c.Sign {
		fmt.Println("Nothing was signed. To agree, run this again with --sign.")
		return nil
	}
	if err := accord.SaveEditions(path, next); err != nil {
		return err
	}
	fmt.Printf("Wrote %s, whose identity is %s. Send the operator a copy.\n", path, next.ID())
	c.announceKey(ctx, next)
	return nil
}

// announceKey tells every site if the latest edition replaces the office's key. Only then do the old key's new dossiers fail.
func (c rosterEnactCmd) announceKey(ctx context.Context, roster evidence.Roster) {
	if n := len(roster); n < 2 || roster[n-1].Office == roster[n-2].Office {
		return
	}
	untold := register.Tell(ctx, ClientFlags{Dir: c.Dir}.registerConfig(slog.New(slog.DiscardHandler), nil), roster)
	if len(untold) > 0 {
		fmt.Printf("The replicas of %s have not heard of the new key, so the old one can still sign for their evidence. "+
			"Run this again, or let the register run.\n", evidence.ListNames(untold))
	}
}

type rosterCheckCmd struct {
	File string `arg:"" type:"existingfile" help:"The roster."`
}

func (c rosterCheckCmd) Run() error {
	roster, err := accord.LoadRoster(c.File)
	if err != nil {
		return Failed(err)
	}
	lines := describeEdition(new(evidence.Edition), roster.Latest())
	fmt.Printf("Roster %s, edition %d:\n  %s\n", roster.ID(), len(roster), strings.Join(lines, "\n  "))
	return nil
}
