package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/office/console"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/internal/office/register"
)

// This file has what "export" and "verify" do for all the sites of a roster.

func (c exportCmd) exportSites(ctx context.Context, span recount.Span) error {
	latest, err := c.fetchRoster(ctx)
	if err != nil {
		return err
	}
	r, err := c.register(slog.New(slog.NewTextHandler(os.Stderr, nil)), latest.get)
	if err != nil {
		return err
	}
	roster, _ := r.Sites()
	key, err := rosterDirFlag{c.Dir}.key(accord.RegisterName, roster.Latest().Office)
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp(filepath.Dir(c.Out), filepath.Base(c.Out)+".sites*")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	var d *register.Dossier
	err = writeWhole(c.Out, func(w io.Writer) (err error) {
		d, err = r.WriteDossier(ctx, w, span, key, scratch)
		return err
	})
	if err == nil {
		j := d.Judge(roster)
		fmt.Printf("%s. %s\n\nWrote %s, whose root is %s. With the roster, \"tapseal verify\" checks it on any machine.\n",
			capitals(j.Overall), j.Because, c.Out, d.Root())
		printSentences(append(j.Cautions, latest.cautions...))
	}
	return err
}

// verifySites checks a snapshot, and any dossiers that follow it.
func (c verifyCmd) verifySites(in *bufio.Reader) error {
	if _, err := os.Stat(c.Accord); err == nil && !accord.IsRoster(c.Accord) {
		return fmt.Errorf("%s is about several sites: give --accord their roster.toml", c.File)
	}
	roster, err := accord.LoadRoster(c.Accord)
	if err := errors.Join(err, checkReportName("--report", c.Report)); err != nil {
		return err
	}
	var d *register.Dossier
	s, err := register.ReadSnapshot(roster, in)
	if err == nil && s.Span != nil {
		d, err = s.ReadDossier(in)
	}
	if errors.Is(err, register.ErrOtherRoster) {
		fmt.Printf("OTHER ROSTER: nothing was checked, since %s is not of the roster %s.\n", c.File, roster.ID())
		return Failed(fmt.Errorf("%s: %w", c.File, err))
	}
	if err := c.checkRead(in, err); err != nil {
		return err
	} else if d == nil {
		return c.showSnapshot(s, roster)
	}
	j := d.Judge(roster)
	if err := c.showSites(d, j); err != nil {
		return err
	}
	return gradeError(j.Grade)
}

func (c verifyCmd) showSnapshot(s *register.Snapshot, trusted evidence.Roster) error {
	if c.Report != "" || c.JSON {
		return fmt.Errorf("--report and --json are for a dossier, and %s is only a snapshot", c.File)
	}
	signer := "the office"
	if len(trusted) > len(s.Roster) && trusted.Latest().Office != s.Roster.Latest().Office { // With no testimony, nothing dates it.
		signer = "somebody with the office's replaced key"
	}
	fmt.Printf("SNAPSHOT: %s signed these checkpoints on %s UTC, as %s. They show no verdict.\n",
		signer, s.Made.Format(time.DateTime), s.Root())
	for i, site := range s.Roster.Latest().Sites {
		if signed := s.Sites[i].Cosignatures; len(signed) > 0 {
			fmt.Printf("%s  epoch %d  %s\n", site.Name, signed[0].Epoch, signed[0].LogRoot)
		} else {
			fmt.Printf("%s  none\n", site.Name)
		}
	}
	return errUnconfirmed
}

func (c verifyCmd) showSites(d *register.Dossier, j *register.Judgement) error {
	var a *wire.Accord
	verdict := "COMPLETE: the evidence is sound, and is all that each site's replicas held for this period"
	for _, s := range j.BySite {
		a = cmp.Or(a, s.Accord)
	}
	if len(j.Lacking) > 0 {
		verdict = "INCOMPLETE: the evidence is sound, but lacks whatever " + evidence.ListNames(j.Lacking) + " held"
	}
	if a == nil {
		return fmt.Errorf("%s has no site's evidence for its period: %w", c.File, errUnconfirmed)
	}
	report := console.NewSitesReport(a, j, *d.Span, d.Made)
	if err := c.writeReport(report.File); err != nil {
		return err
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(j)
	}
	fmt.Printf("%s on %s UTC.\nThe office chose the period, %s UTC, and signed %s. Others may hold violations.\n\n",
		verdict, d.Made.Format(time.DateTime), report.Span(), d.Root())
	return printSites(j, report.Summary)
}
