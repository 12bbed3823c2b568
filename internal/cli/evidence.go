package cli

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/internal/office/register"
	"github.com/tapseal/tapseal/standing"
)

// This file has the commands "export" and "verify". Export writes an epoch's evidence bundle: one file with
// the epoch's seal, the draw of its samples, and the checkers' signed votes. Verify checks such a file, or a
// finding, against the accord, with no network.

type exportCmd struct {
	periodFlags
	Epoch      *uint64 `xor:"from,to" placeholder:"N" help:"Write the bundle of this epoch, from 1, and not the dossier of a period."`
	Out        string  `required:"" type:"path" placeholder:"FILE" help:"Where to write the evidence."`
	Checkpoint bool    `help:"Write only the epoch's checkpoint, as a signed note for transparency tools. The epoch need only be published."`
	Saved      bool    `help:"Write the fullest evidence that any replica has saved. It may lack some votes. For when no majority of the replicas can answer."`
}

var errEpochZero = errors.New(`there is no epoch 0: epochs count from 1, and "tapseal epochs" lists them`)

func (c exportCmd) Run(ctx context.Context) error {
	if c.Epoch == nil {
		return c.exportPeriod(ctx)
	}
	if *c.Epoch == 0 {
		return errEpochZero
	}
	data, err := c.evidence(ctx, *c.Epoch)
	if err != nil {
		return fmt.Errorf("epoch %d: %w", *c.Epoch, err)
	}
	return writeOut(c.Out, data)
}

func (c exportCmd) evidence(ctx context.Context, epoch uint64) ([]byte, error) {
	self, err := c.Self()
	if err != nil {
		return nil, err
	}
	if c.Checkpoint {
		published, err := ledger.New(self).Seal(ctx, epoch)
		if err != nil {
			return nil, err
		}
		return evidence.Checkpoint(published, self.Accord())
	}
	if c.Saved {
		bundle, err := ledger.New(self).SavedBundle(ctx, epoch)
		if err != nil {
			return nil, err
		}
		return wire.Marshal(bundle), nil
	}
	bundle, err := ledger.New(self).FinalBundle(ctx, epoch)
	if err != nil {
		return nil, err
	}
	if pending := outcomes(bundle).Pending(); pending > 0 {
		return nil, fmt.Errorf("not closed yet: %d challenges have no verdict", pending)
	}
	full, err := ledger.New(self).WithLateVotes(ctx, bundle)
	if full != nil {
		fmt.Fprintf(os.Stderr, "Some votes came too late for that bundle. %s.late has them too.\n", c.Out)
		err = writeOut(c.Out+".late", wire.Marshal(full))
	}
	return wire.Marshal(bundle), err
}

// outcomes counts a bundle's challenges by their verdicts.
func outcomes(b *evidence.Bundle) (counts evidence.Verdicts) {
	for _, challenge := range b.Challenges {
		counts.Count(challenge.Verdict())
	}
	return counts
}

// errUnconfirmed gives exit status 3.
var errUnconfirmed = errors.New("the evidence is sound and shows no violation, but it leaves a claim unconfirmed")

type verifyCmd struct {
	Accord string `required:"" type:"path" placeholder:"FILE" help:"The accord, or the roster, that it must verify under."`
	Report string `type:"path" placeholder:"FILE" help:"For a dossier: also write its report to this HTML file."`
	JSON   bool   `help:"For a dossier: print only its standing, as JSON."`
	File   string `arg:"" type:"path" help:"A dossier, a bundle, or a finding or a case from the console."`
}

// Run succeeds only if the evidence is sound, meaning that all its signatures and proofs are valid, and it
// has every verdict and shows no violation. The first words that Run prints say which case applies: UNSOUND, OTHER ACCORD, VIOLATION,
// FINDING, UNFINISHED, NOT REPLAYED, OVER BUDGET, UNCONFIRMED, NOTHING CHECKED or ALL MATCH.
func (c verifyCmd) Run() error {
	file, err := os.Open(c.File)
	if err != nil {
		return err
	}
	defer file.Close()
	in := bufio.NewReader(file)
	if start, _ := in.Peek(len(register.SnapshotHeader)); string(start) == register.SnapshotHeader {
		return c.verifySites(in)
	}
	if accord.IsRoster(c.Accord) {
		return fmt.Errorf("%s is not about all of a roster's sites: give --accord its own site's accord.toml", c.File)
	}
	a, err := config.LoadAccord(c.Accord)
	if err != nil {
		return err
	}
	if err := evidence.CheckReadable(a); err != nil {
		return err
	}
	if start, _ := in.Peek(len(recount.DossierHeader)); string(start) == recount.DossierHeader {
		return c.verifyDossier(a, in)
	}
	if c.Report != "" || c.JSON {
		return fmt.Errorf("--report and --json are for a dossier, and %s is not one", c.File)
	}
	data, _ := in.Peek(in.Size()) // If that fails, so does reading it.
	// An old bundle may well be sound, so it must not be called unsound. It starts with its kind and version.
	if body, ok := bytes.CutPrefix(data, []byte("\x06bundle")); ok && len(body) > 0 && (body[0] == 1 || body[0] == 2) {
		return fmt.Errorf("%s is a bundle of format version %d: verify it with the release that wrote it", c.File, body[0])
	}
	if bytes.HasPrefix(data, []byte("\x07finding")) {
		return fmt.Errorf("%s is a finding that replicas signed, which is an older format: verify it with the release that wrote it", c.File)
	}
	// Nor must a download from the console.
	if bytes.HasPrefix(data, []byte("PK\x03\x04")) {
		return fmt.Errorf("%s is a ZIP file: unpack it, and follow its README.txt", c.File)
	}
	if len(data) == in.Size() && !slices.Contains(evidenceKinds, wire.KindOf(data)) && !evidence.IsPacked(data) {
		return c.unsound(errors.New("it does not begin as a bundle, a finding, a case or a dossier does"))
	}
	data, err = io.ReadAll(io.LimitReader(in, largestEvidence+1))
	if err != nil {
		return err
	} else if len(data) > largestEvidence {
		return fmt.Errorf("%s has more than %d MiB, which only a dossier may", c.File, largestEvidence>>20)
	}
	if err := evidence.CheckFileReadable(a, data); err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	if bytes.HasPrefix(data, []byte(evidence.CaseHeader)) {
		return c.verifyCase(a, data)
	}
	if evidence.IsPacked(data) {
		return c.verifyPacked(a, data)
	}
	var finding evidence.Finding
	if finding.Unmarshal(data) == nil {
		return c.verifyFinding(a, &finding)
	}
	var bundle evidence.Bundle
	if err := wire.Unmarshal(data, &bundle); err != nil {
		return c.unsound(err)
	}
	return c.verifyBundle(a, &bundle)
}

// largestEvidence bounds the files that are read whole. A bundle takes about 1 kB for each of up to 2^20 samples.
const largestEvidence = 1<<31 - 1

// evidenceKinds has the names with which those files begin.
var evidenceKinds = []string{
	new(evidence.Bundle).Kind(), wire.KindOf([]byte(evidence.CaseHeader)),
	wire.KindOf([]byte(evidence.FindingHeader)),
}

func (c verifyCmd) unsound(err error) error {
	fmt.Println("UNSOUND: this file proves nothing, for or against the operator.")
	return Failed(fmt.Errorf("%s is not sound evidence under %s: %w", c.File, c.Accord, err))
}

func (c verifyCmd) otherAccord(a *wire.Accord) error {
	fmt.Printf("OTHER ACCORD: this file was not signed under the accord %q, %s. Under that accord it proves nothing.\n", a.Name, a.ID())
	return Failed(fmt.Errorf("%s and %s do not belong together: give --accord the accord of the inspection that the file is from", c.File, c.Accord))
}

func (c verifyCmd) verifyFinding(a *wire.Accord, f *evidence.Finding) error {
	if err := f.Verify(a); err != nil {
		// A finding may have few signatures, so damage cannot be told from another accord.
		return c.unsound(fmt.Errorf("%w; before you suspect forgery, check that it is from the inspection %q, and that this accord file has the latest amendments", err, a.Name))
	}
	if f.Kind() == "concealment" {
		fmt.Printf("VIOLATION: sound evidence of concealment on %s.\n%s\n", f.Subject, f.Detail())
		return Failed(errors.New("the evidence is sound, and it shows concealment"))
	}
	fmt.Printf("FINDING: sound evidence of a finding of %s about %s.\n%s\n", f.Kind(), f.Subject, f.Detail())
	if f.Kind() == "budget" || f.Kind() == "unexplained-gap" {
		return errUnconfirmed
	}
	return nil
}

// ofOtherAccord reports whether a bundle has nothing to do with an accord. Every signature covers its accord's identity.
// So under another accord they all fail, whereas damage or tampering leaves some that are valid.
func ofOtherAccord(a *wire.Accord, b *evidence.Bundle) bool {
	if len(b.Amendments) > 0 {
		_, err := a.Merge(b.Amendments[:1])
		if err == nil {
			return false
		}
	}
	cosignatures := b.Published.Cosignatures
	byAnyKey := func(co wire.Cosignature) bool { return a.CheckSignedSince(&co, wire.AnyEpoch) == nil } // even a replaced one
	return len(cosignatures) > 0 && !slices.ContainsFunc(cosignatures, byAnyKey)
}

func (c verifyCmd) verifyBundle(a *wire.Accord, bundle *evidence.Bundle) (failure error) {
	seal, counts := &bundle.Published.Seal, outcomes(bundle)
	err := bundle.VerifySoFar(a) // One failed verdict is a violation, even if other challenges never got theirs.
	if err != nil && ofOtherAccord(a, bundle) {
		return c.otherAccord(a)
	}
	if err != nil {
		return c.unsound(err)
	}
	account, err := standing.ComputeAccountOf(bundle, a)
	if err != nil {
		return c.unsound(err)
	}
	known, _ := a.Merge(bundle.Amendments) // Verifying the bundle has shown that this succeeds.
	count := bundle.Count(known)
	doubts := standing.EpochDoubts(known, count)
	overBudget := account != nil && account.Closed && account.FallsShort()
	switch mismatch, missed := counts.Mismatch, counts.Missed; {
	case mismatch+missed > 0:
		fmt.Printf("VIOLATION: %d mismatched and %d missed their reveal, of %d challenges in epoch %d of %q. The evidence is sound.\n",
			mismatch, missed, len(bundle.Challenges), seal.Epoch, a.Name)
		failure = Failed(errors.New("the evidence is sound, and it holds a mismatch or a missed reveal"))
	case counts.Pending() > 0:
		fmt.Printf("UNFINISHED: %d of %d challenges in epoch %d of %q have no verdict in this file. What it has is sound. Export the epoch again once it is closed.\n",
			counts.Pending(), len(bundle.Challenges), seal.Epoch, a.Name)
		failure = Failed(errors.New("the evidence is sound, but it lacks verdicts"))
	case counts.Unreplayed > 0:
		fmt.Printf("NOT REPLAYED: the checkers could not replay %d of %d challenges in epoch %d of %q, "+
			"or the operator withdrew the tap's key and did not show them. They count as bad, and accuse nobody. The evidence is sound.\n",
			counts.Unreplayed, len(bundle.Challenges), seal.Epoch, a.Name)
		failure = errUnconfirmed
	case overBudget: // the headline is below
		failure = errUnconfirmed
	case len(doubts) > 0:
		fmt.Printf("UNCONFIRMED: no challenge failed in epoch %d of %q, but no period that has it can pass. The evidence is sound.\n",
			seal.Epoch, a.Name)
		failure = errUnconfirmed
	case len(bundle.Challenges) == 0:
		fmt.Printf("NOTHING CHECKED: epoch %d of %q had no traffic. The evidence is sound.\n", seal.Epoch, a.Name)
	default:
		fmt.Printf("ALL MATCH: %d challenges in epoch %d of %q. The evidence is sound. It covers only that epoch's recorded answers.\n",
			len(bundle.Challenges), seal.Epoch, a.Name)
	}
	if overBudget && !account.SuggestsTraining() && account.Excused > account.Unearned {
		fmt.Printf("COMPUTE IN DOUBT: this file cannot show that epoch %d of %q kept to its budget. An outage explains that, so it is no sign of training. The evidence is sound.\n",
			seal.Epoch, a.Name)
	} else if overBudget {
		why := "Serving that earns no credit may explain that, and cannot be told from training."
		if account.SuggestsTraining() {
			why = "Training looks like this, and so does a node that crashed or stalled."
		}
		fmt.Printf("OVER BUDGET: up to %s of the capacity is unexplained in epoch %d of %q, which is %s %s. The evidence is sound. %s\n",
			standing.FormatShare(account.Unexplained), seal.Epoch, a.Name, standing.FormatHours(account.UnexplainedHours), account.Unit(), why)
	}
	printSentences(doubts)
	for _, f := range count.Findings {
		fmt.Printf("finding   %s about %s: %s\n", f.Cause, f.Subject, f.Detail())
	}
	// A file cannot show that its keys were replaced later.
	fmt.Printf("terms     the accord with %d amendments. If the office lists more, verify again with its accord file: keys that an amendment has replaced prove nothing\n", known.AmendmentCount())
	fmt.Printf("root      %s, cosigned by %d replicas\n", seal.Root(), len(bundle.Published.Cosignatures))
	fmt.Printf("follows   %s\n", seal.Previous)
	fmt.Printf("sha256    %x, as exported\n", sha256.Sum256(wire.Marshal(bundle)))
	fmt.Printf("holds     %d exchanges and %d bytes of output\n", seal.Totals().Exchanges, seal.Totals().Bytes)
	if account != nil {
		fmt.Printf("compute   %s\n", account.Detail())
		if overBudget && account.WithinAStall() {
			fmt.Println(`          one stall at a seal can move so much work to another epoch,`,
				`so "tapseal standing" counts it only if the epochs beside it fall short too`)
		}
		if account.Closed && account.OverBudget() && !overBudget {
			fmt.Println(`          only the margin for so few samples is over the budget, and "tapseal standing" judges that over a period`)
		}
	}
	printDraw(known, bundle)
	fmt.Printf("verdicts  %d match, %d mismatch, %d reveal-missed, each signed by two checkers\n",
		counts.Match, counts.Mismatch, counts.Missed+counts.Unreplayed)
	return failure
}

// printDraw says where a verified bundle's samples are from, and where more samples of its epoch may be.
func printDraw(a *wire.Accord, bundle *evidence.Bundle) {
	seal := &bundle.Published.Seal
	first := len(seal.Bases(a, nil))
	fmt.Printf("draw      %d samples, each proved to be under the root\n", first)
	for _, o := range seal.Orders {
		fmt.Printf("follow-up challenges %d to %d are the reserve of %s in epoch %d, which %s ordered\n",
			first, first+len(o.Bases())-1, o.Link, o.Draw.Epoch, o.Signer)
		first += len(o.Bases())
	}
	if hold := uint64(a.InForce(seal.Epoch).Policy.Hold); hold > 0 {
		fmt.Printf("later     the bundles up to epoch %d may hold follow-ups of this epoch's answers\n", seal.Epoch+hold)
	}
}
