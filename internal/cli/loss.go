package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/office"
	"github.com/tapseal/tapseal/internal/office/archive"
	"github.com/tapseal/tapseal/internal/office/console"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/internal/process"
	"github.com/tapseal/tapseal/internal/site"
)

// This file has the commands for recovering after a majority of the replicas' disks is lost. Committed
// records may then be gone, so the replicas refuse to serve. The only way on is a successor accord, which has
// the same terms but a new identity, and starts an empty history. The office drafts and signs it ("loss
// declare"), the operator signs it too ("loss accept"), and then every host switches to it ("loss resume").

type lossCmd struct {
	Declare lossDeclareCmd `cmd:"" help:"As the office, sign that the replicas' history is lost, and draft the successor accord."`
	Accept  lossAcceptCmd  `cmd:"" help:"As the operator, add your signature to the office's."`
	Resume  lossResumeCmd  `cmd:"" help:"On each host, with its nodes stopped, switch to the successor that both have signed."`
}

// lossFlags say where a party's files are.
type lossFlags struct {
	Dir  string `required:"" type:"path" placeholder:"D" help:"The folder that holds accord.toml and keys/."`
	Data string `type:"path" placeholder:"DIR" help:"The folder that holds each node's data folder, under the node's name (default: D/data)."`
}

// data returns the named node's data folder. For the name "", it returns the folder that holds them all.
func (f lossFlags) data(name string) string {
	if f.Data == "" {
		return site.Dir(f.Dir).Data(name)
	}
	return filepath.Join(f.Data, name)
}

// accord returns the accord with every amendment that any of this host's nodes has saved. The ledger cannot
// be asked for them, because its history is lost.
func (f lossFlags) accord() (*wire.Accord, error) {
	dir := site.Dir(f.Dir)
	a, err := loadSiteAccord(dir)
	if err != nil {
		return nil, err
	}
	for _, name := range dir.KeyNames() {
		a = quorum.WithSavedAmendments(a, f.data(name))
	}
	return a, nil
}

func (f lossFlags) identify(a *wire.Accord, name string) (*node.Self, error) {
	if err := a.Own().CheckReadBy(build.This, wire.Office); err != nil {
		return nil, err
	}
	return process.Identify(a, site.Dir(f.Dir).Key(name), f.data(name), slog.New(slog.DiscardHandler))
}

// newestAccepted returns the newest of what [lastAccepted] gives for the offices on this host.
func (f lossFlags) newestAccepted(a *wire.Accord) (epoch uint64, root wire.Hash, _ error) {
	for _, name := range officesAtHand(site.Dir(f.Dir), a) {
		self, err := f.identify(a, name)
		if err != nil {
			return 0, root, err
		}
		its, itsRoot, err := lastAccepted(self)
		self.Close()
		if err != nil {
			return 0, root, err
		}
		if its > epoch {
			epoch, root = its, itsRoot
		}
	}
	return epoch, root, nil
}

// violations counts those that the offices on this host have verified, under the accord and those before it.
func (f lossFlags) violations(a *wire.Accord, through uint64) (most uint64, _ error) {
	for _, name := range officesAtHand(site.Dir(f.Dir), a) {
		path := filepath.Join(f.data(name), console.ViolationsFile)
		if file, _ := os.ReadFile(path); len(recount.DamagedLines(a, file)) > 0 {
			fmt.Printf("%s is damaged, so more violations may have been proved than are counted.\n", path)
		}
		kept, err := recount.NewKeeper(a, path).Recall()
		if err != nil {
			return 0, fmt.Errorf("cannot read the violations that %s has kept, so nothing was signed: %w", name, err)
		}
		self, err := f.identify(a, name)
		if err != nil {
			return 0, err
		}
		for _, cache := range []string{filepath.Join(self.Dir, "verified.v4"), commandsCache(f.Dir, name)} {
			most = max(most, recount.ViolationsKnown(self, kept, cache, through))
		}
		self.Close()
	}
	return most + cmp.Or(a.Loss(), new(wire.Loss)).Violations, nil
}

// lastAccepted returns the epoch and root of the last seal that the office accepted, or zeros if there is
// none. The office keeps that seal on its own disk, so it survives the loss of the replicas' disks.
func lastAccepted(self *node.Self) (epoch uint64, root wire.Hash, err error) {
	seal, err := office.LastAccepted(self)
	if seal == nil && err == nil {
		seal, err = process.OldAccepted(self)
	}
	if seal == nil {
		return 0, root, err
	}
	return seal.Seal.Epoch, seal.Seal.Root(), nil
}

// checkLost returns nil only if some replica reports that the history is lost. Replicas that are merely
// unreachable are no reason to end an accord.
//
// The exception is when so many have lost their keys that the rest are no majority. Those that the successor replaces must then be silent.
func checkLost(caller context.Context, self *node.Self, successor *wire.Accord) error {
	a, left := self.Accord(), 0
	for _, name := range a.Replicas() {
		ctx, cancel := context.WithTimeout(caller, 5*time.Second)
		_, err := ledger.New(self).Pinned(name).Status(ctx)
		cancel()
		if errors.Is(err, quorum.ErrHistoryLost) {
			return nil
		}
		was, _ := a.Own().Node(name)
		if now, _ := successor.Own().Node(name); now.Key == was.Key || answers(caller, self, name) {
			left++
		}
	}
	if left < a.Majority() {
		return nil
	}
	return errors.New("no replica says that the history is lost, so nothing was signed; start every replica first, with an empty data folder if its disk is gone; " +
		"if half of them have lost their keys too, give each a new one with --replace")
}

// answers reports whether a node is running, ready or not.
func answers(ctx context.Context, self *node.Self, name string) bool {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	_, err := grpc_health_v1.NewHealthClient(self.RPC.Dial(name)).Check(ctx, new(grpc_health_v1.HealthCheckRequest))
	return err == nil
}

// replaceNodes gives replicas and taps the keys and addresses that the flags name.
func replaceNodes(t *wire.Terms, flags []string) error {
	t.Nodes = slices.Clone(t.Nodes)
	for _, flag := range flags {
		name, file, _ := strings.Cut(flag, "=")
		file, addr, _ := strings.Cut(file, "@")
		i := slices.IndexFunc(t.Nodes, func(n wire.Node) bool { return n.Name == name })
		if i < 0 || t.Nodes[i].Role != wire.Replica && (t.Nodes[i].Role != wire.Tap || addr != "") {
			return fmt.Errorf("--replace %s: the accord has no such replica; a tap may get a new key, but no address", flag)
		}
		var public accord.Public
		if err := config.Read(file, &public); err != nil {
			return fmt.Errorf("--replace %s: %w", flag, err)
		}
		t.Nodes[i].Key, t.Nodes[i].Addr = public.Key, cmp.Or(addr, t.Nodes[i].Addr)
	}
	return nil
}

// describeChanges prints what a successor changes: amendments that were not yet in force, and replicas' keys and addresses.
func describeChanges(a, successor *wire.Accord, l *wire.Loss) {
	for _, m := range a.Amendments() {
		if m.From > l.Epoch+1 {
			fmt.Printf("applies   amendment %d from the start, although it was to wait until epoch %d\n", m.Number, m.From)
		}
	}
	for _, now := range successor.Own().Nodes {
		if was, _ := a.Own().Node(now.Name); was.Key != now.Key || was.Addr != now.Addr {
			fmt.Printf("replaces  %s, with the key %x at %s; check both with its party\n", now.Name, now.Key[:], now.Addr)
		}
	}
}

func describeLoss(l *wire.Loss) {
	fmt.Printf("succeeds  %s, whose replicas lost its history\n", l.Predecessor)
	fmt.Printf("          the office had accepted it up to epoch %d, with the root %s\n", l.Epoch, l.Root)
	if l.Violations > 0 {
		fmt.Printf("carries   %d proven violations\n", l.Violations)
	}
}

type lossDeclareCmd struct {
	lossFlags
	Out     string   `required:"" type:"path" placeholder:"FILE" help:"Where to write the successor, for the operator to sign."`
	Replace []string `sep:"none" placeholder:"NAME=FILE.pub[@HOST:PORT]" help:"Give a replica whose host is lost a new key, and perhaps a new address; or a tap a new key. May be repeated."`

	NothingAccepted bool   `help:"Sign although the office's folder has no accepted root, as when its disk is lost too."`
	Violations      uint64 `placeholder:"N" help:"Carry at least so many violations, if more are proved than this host has."`
}

func (c lossDeclareCmd) Run(ctx context.Context) error {
	a, err := c.accord()
	if err != nil {
		return err
	}
	self, err := c.identify(a, cmp.Or(append(officesAtHand(site.Dir(c.Dir), a), a.Own().Names(wire.Office)...)...))
	if err != nil {
		return err
	}
	defer self.Close()
	loss := &wire.Loss{Predecessor: a.ID(), Earlier: evidence.EndedBy(a.Loss())}
	if loss.Epoch, loss.Root, err = c.newestAccepted(a); err != nil {
		return err
	}
	if err := c.checkOtherOffices(ctx, self, loss.Epoch); err != nil {
		return err
	}
	if loss.Epoch == 0 && !c.NothingAccepted {
		return fmt.Errorf("%s has no root that the office accepted, so nothing was signed: check --data; if the office has really accepted none, or its disk is lost too, add --nothing-accepted", self.Dir)
	}
	if loss.Violations, err = c.violations(a, loss.Epoch); err != nil {
		return err
	}
	loss.Violations = max(loss.Violations, c.Violations)
	terms := *a.Latest()
	terms.Nonce = accord.NewSuccessorNonce()
	if err := errors.Join(c.dropWithdrawn(a, &terms), replaceNodes(&terms, c.Replace)); err != nil {
		return err
	}
	successor, err := wire.NewAccord(terms)
	if err != nil {
		return err
	}
	if err := checkLost(ctx, self, successor); err != nil {
		return err
	}
	loss.Office = loss.Sign(successor, self.Secrets.SigningKey())
	if err := accord.SaveLoss(c.Out, a, successor, loss); err != nil {
		return err
	}
	describe(successor)
	describeChanges(a, successor, loss)
	describeLoss(loss)
	c.describeEvidence(a, loss)
	fmt.Printf("Give %s to the operator, for \"tapseal loss accept\".\n", c.Out)
	return nil
}

// describeEvidence says how many of this accord's violations the offices on this host can still prove.
func (c lossDeclareCmd) describeEvidence(a *wire.Accord, l *wire.Loss) {
	own, most, where := l.Violations-cmp.Or(a.Loss(), new(wire.Loss)).Violations, uint64(0), ""
	for _, name := range officesAtHand(site.Dir(c.Dir), a) {
		if n := archive.CountProved(a, disk.Folder(filepath.Join(c.data(name), archive.ViolationsFolder))); n > most {
			most, where = n, name
		}
	}
	if most > 0 {
		fmt.Printf("          the evidence of %d is in %s/, which stays in the old data folder of %s\n", most, archive.ViolationsFolder, where)
	}
	if most < own {
		fmt.Printf("          this host has NO EVIDENCE of %d: look in the office's archive, and in any exported files\n", own-most)
	}
}

// checkOtherOffices refuses to end the accord at an epoch if an office on another host has a later one.
func (c lossDeclareCmd) checkOtherOffices(ctx context.Context, self *node.Self, epoch uint64) error {
	atHand := officesAtHand(site.Dir(c.Dir), self.Accord())
	for _, n := range self.Accord().Own().Nodes {
		if n.Role != wire.Office || slices.Contains(atHand, n.Name) {
			continue
		}
		if ahead, err := health.OfficeHasEpoch(ctx, self, n, epoch+1); ahead {
			return fmt.Errorf("this office has not accepted epoch %d, and another has its root, so nothing was signed: "+
				"stop this office, and declare the loss on the host of %s", epoch+1, n.Name)
		} else if err != nil {
			fmt.Printf("%s may have a later root (%v). Unless its disk is lost, run \"loss resume\" there first.\n", n.Name, err)
		} else {
			fmt.Printf("%s may have verified more violations, so run \"loss resume\" there first.\n", n.Name)
		}
	}
	return nil
}

type lossAcceptCmd struct {
	lossFlags
	File string `arg:"" type:"existingfile" help:"The file from \"tapseal loss declare\". Your signature is added to it."`
	Sign bool   `help:"Sign the declaration. Without this flag, only show what it says."`
}

func (c lossAcceptCmd) Run() error {
	a, err := c.accord()
	if err != nil {
		return err
	}
	a, successor, loss, err := accord.LoadLoss(c.File, a)
	if err != nil {
		return err
	}
	if err := errors.Join(evidence.CheckSuccessor(a, successor, loss), loss.VerifyOffice(successor), c.checkNoneWithdrawn(successor)); err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	describe(successor)
	describeChanges(a, successor, loss)
	describeLoss(loss)
	if !c.Sign {
		fmt.Println("Nothing was signed. To agree, run this again with --sign.")
		return nil
	}
	operator, err := config.LoadSecrets(site.Dir(c.Dir).Key(accord.OperatorName))
	if err != nil {
		return err
	}
	loss.Operator = loss.Sign(successor, operator.SigningKey())
	if _, err := successor.WithLoss(loss); err != nil {
		return fmt.Errorf("the key here is not the operator's key in the accord: %w", err)
	}
	if err := accord.SaveLoss(c.File, a, successor, loss); err != nil {
		return err
	}
	fmt.Printf("Give %s to every party, for \"tapseal loss resume\".\n", c.File)
	return nil
}

type lossResumeCmd struct {
	lossFlags
	File string `arg:"" type:"existingfile" help:"The successor, signed by the office and the operator."`
}

func (c lossResumeCmd) Run() error {
	a, err := c.accord()
	if err != nil {
		return err
	}
	// In a wrong folder there would be nothing to set aside, and no lock to show that the nodes are running.
	isNode := func(name string) bool { _, listed := a.Own().Node(name); return listed }
	if _, err := os.Stat(c.data("")); err != nil && slices.ContainsFunc(site.Dir(c.Dir).KeyNames(), isNode) {
		return fmt.Errorf("%w, so nothing was changed: check --data; if this host's disk is new, make that folder first", err)
	}
	a, successor, loss, err := accord.LoadLoss(c.File, a)
	if err != nil {
		return err
	}
	dir := site.Dir(c.Dir)
	left, err := dir.HasLeft(loss.Predecessor)
	if err != nil {
		return err
	}
	if left && a.ID() == successor.ID() {
		describe(a)
		fmt.Println(`This host has switched already, so nothing was changed. Another loss needs another "tapseal loss declare".`)
		return config.SyncName(dir.Accord()) // That is the last step of a switch.
	}
	if err = evidence.CheckSuccessor(a, successor, loss); err == nil {
		successor, err = successor.WithLoss(loss)
	} else if a.ID() == successor.ID() {
		err = fmt.Errorf("%w; if no node here has ever run under the successor, put the old accord.toml back first", err)
	}
	if err == nil && !left { // After that, the office's folder is the successor's.
		err = c.checkCurrent(a, loss)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	if err := dir.Succeed(a, successor, c.data("")); err != nil {
		return err
	}
	describe(successor)
	fmt.Println("Start this host's nodes again. Their old data folders were kept, under other names.")
	return nil
}

// checkCurrent refuses a declaration of loss that is out of date. That happens if the disks were found
// after all, and the office went on to accept later epochs. Only the office's host can tell, so elsewhere
// it returns nil.
func (c lossResumeCmd) checkCurrent(a *wire.Accord, loss *wire.Loss) error {
	epoch, _, err := c.newestAccepted(a)
	if epoch > loss.Epoch {
		return fmt.Errorf("it was signed at epoch %d, and the office has since accepted epoch %d: "+
			"declare the loss again, on this host", loss.Epoch, epoch)
	} else if err != nil {
		return err
	}
	known, err := c.violations(a, loss.Epoch)
	if known > loss.Violations {
		return fmt.Errorf("it carries %d violations, and this office has verified %d: "+
			"declare the loss again, with --violations %[2]d", loss.Violations, known)
	}
	return err
}
