package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/office/console"
	"github.com/tapseal/tapseal/internal/office/epochlog"
	"github.com/tapseal/tapseal/internal/office/recount"
)

// This file has what "export" and "verify" do for a period. Its dossier is one file, from which somebody with no network
// and no key sees that no evidence is left out, and works out the standing.

func (c exportCmd) exportPeriod(ctx context.Context) (err error) {
	if c.Checkpoint || c.Saved || c.Last == 0 && c.From == "" && c.To == "" {
		return errors.New("give --epoch for one epoch, which --checkpoint and --saved need, or --last, --from or --to for a period")
	}
	span := recount.Span{Last: time.Duration(c.Last)}
	if span.From, span.To, err = console.ParsePeriod(c.From, c.To, time.Now()); err != nil {
		return err
	}
	if c.hasSites() {
		return c.exportSites(ctx, span)
	}
	self, err := c.Self()
	if err != nil {
		return err
	}
	var d *recount.Dossier
	err = writeWhole(c.Out, func(w io.Writer) (err error) {
		d, err = c.Reader(self).WriteDossier(ctx, w, span)
		return err
	})
	if err != nil {
		return err
	}
	report := console.NewPeriodReport(d.Judgement(c.Reader(self).Witnessed(ctx)))
	fmt.Printf("%s. %s\n", capitals(report.Overall), report.Because)
	printPeriod(report)
	fmt.Printf("\nWrote %s. With the accord, \"tapseal verify\" checks it on any machine.\n", c.Out)
	return nil
}

// writeWhole gives a file its name only once all of it is written, so that a failure spoils no earlier file.
func writeWhole(path string, write func(io.Writer) error) error {
	old, err := os.Stat(path)
	if err == nil && !old.Mode().IsRegular() {
		return fmt.Errorf("%s is not an ordinary file", path)
	}
	draft, err := createDraft(path)
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	if old != nil {
		_ = copyAccess(draft, old) // A dossier is never written in place, even to keep its owner.
	}
	if err := errors.Join(write(draft), draft.Sync(), draft.Close()); err != nil {
		return err
	}
	return os.Rename(draft.Name(), path)
}

// verifyDossier's first word is COMPLETE if the dossier is sound. Its error then goes by the standing.
func (c verifyCmd) verifyDossier(a *wire.Accord, in *bufio.Reader) error {
	if err := checkReportName("--report", c.Report); err != nil {
		return err
	}
	d, err := recount.ReadDossier(a, in)
	if errors.Is(err, recount.ErrOtherAccord) {
		return c.otherAccord(a)
	}
	if err := c.checkRead(in, err); err != nil {
		return err
	}
	report := console.NewPeriodReport(d.Judgement(epochlog.Witnessed{}))
	if err := c.show(d, report); err != nil {
		return err
	}
	return gradeError(report.Grade)
}

// checkRead takes the outcome of reading a dossier, which must end the file. One that cannot be read is not unsound.
func (c verifyCmd) checkRead(in *bufio.Reader, err error) error {
	if _, end := in.Peek(1); err == nil && end == nil {
		err = errors.New("it goes on after its signature")
	}
	if _, unreadable := errors.AsType[*fs.PathError](err); unreadable || errors.Is(err, recount.ErrDossierVersion) || errors.Is(err, wire.ErrLevel) {
		return fmt.Errorf("%s: %w", c.File, err)
	} else if err != nil {
		return c.unsound(err)
	}
	return nil
}

func (c verifyCmd) show(d *recount.Dossier, report *console.PeriodReport) error {
	if err := c.writeReport(report.File); err != nil {
		return err
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(report.Standing)
	}
	fmt.Printf("COMPLETE: the evidence is sound, and is all that %s held for this period of %q on %s UTC.\n",
		strings.Join(d.Replicas, ", "), d.Accord.Name, d.Reading.Read.UTC().Format("2 Jan 2006, 15:04:05"))
	fmt.Printf("%s chose the period, and signed %s.\n\n", d.Signer, d.Sum)
	printStanding(report)
	return nil
}

// writeReport does what --report asks for, if anything.
func (c verifyCmd) writeReport(render func() ([]byte, error)) error {
	if c.Report == "" {
		return nil
	}
	if sameFile(c.Report, c.File) || sameFile(c.Report, c.Accord) {
		return fmt.Errorf("--report would overwrite %s: give it another name", c.Report)
	}
	page, err := render()
	if err != nil {
		return err
	}
	return writeOut(c.Report, page)
}

func sameFile(path, other string) bool {
	x, err := os.Stat(path)
	y, otherErr := os.Stat(other)
	return err == nil && otherErr == nil && os.SameFile(x, y)
}
