package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/operator/reports"
	"github.com/tapseal/tapseal/standing"
)

// This file has "standing" and "findings" for the operator, who gets only an office's bulletin, through the taps.

// onlyInside returns an identity if the folder's keys are all the operator's, and otherwise nil.
func (f ClientFlags) onlyInside() *node.Self {
	if outside, inside, _ := f.selves(); outside == nil {
		return inside
	}
	return nil
}

// A bulletin is an office's word, and what that means under the operator's own accord.
type bulletin struct {
	*wire.Bulletin
	told standing.Told
}

func (c periodFlags) bulletin(ctx context.Context, inside *node.Self) (*bulletin, error) {
	if c.Last != 0 || c.From != "" || c.To != "" {
		return nil, errors.New("the operator's keys see only the totals since the accord began: ask the office about a period")
	}
	_, _ = ledger.New(inside).Status(ctx) // It fetches any amendments. The taps may have a bulletin even if it fails.
	b := reports.Ask(ctx, inside, inside.Accord().Directory().StayingNames(wire.Tap)).Bulletin
	if b == nil {
		return nil, errors.New(`no tap has a bulletin from the office: if they have run for a minute, see "tapseal status", or call the office`)
	}
	return &bulletin{b, standing.ReadBulletin(inside.Accord(), b)}, nil
}

// printCounts prints the findings, with a row for each kind of failed verdict first, and then what the counts may lack.
func (b *bulletin) printCounts(o OutputFlags) (err error) {
	findings := append(slices.DeleteFunc([]wire.FindingCount{
		{Kind: evidence.Mismatch.String(), Subject: "operator", Count: b.Mismatch},
		{Kind: evidence.RevealMissed.String(), Subject: "operator", Count: b.Missed},
	}, func(f wire.FindingCount) bool { return f.Count == 0 }), b.told.Findings...)
	if len(findings) > 0 {
		type row struct {
			wire.FindingCount
			Detail string `json:"detail"` // which the other parties' rows have
		}
		rows := make([]row, len(findings))
		for i, f := range findings {
			rows[i] = row{f, "ask the office"}
		}
		err = PrintRows(o, rows, "KIND\tSUBJECT\tCOUNT", func(f row) string {
			return fmt.Sprintf("%s\t%s\t%d", f.Kind, f.Subject, f.Count)
		})
	} else if !o.JSON {
		fmt.Println("There are no findings.")
	}
	made, out := time.Unix(b.Time, 0).UTC(), os.Stdout
	if o.JSON {
		out = os.Stderr
	}
	fmt.Fprintf(out, "\nThat is the word of %s at %s UTC, up to epoch %d. Findings show one or two epochs late.\n", b.Signer, made.Format(time.DateTime), b.Epoch)
	if n := b.told.Carried; n > 0 {
		fmt.Fprintf(out, "The counts leave out the violations that were proven under an earlier accord: %d in all.\n", n)
	}
	if n := b.told.Unread; n > 0 {
		fmt.Fprintf(out, "The office cannot read %d of those epochs, so the counts may be too low.\n", n)
	}
	if age := time.Since(made); age > time.Minute {
		fmt.Fprintf(out, "It is %v OLD, so later failures would not show: call the office.\n", age.Round(time.Second))
	}
	return err
}

func (c findingsCmd) runInside(ctx context.Context, inside *node.Self) error {
	if c.Evidence != "" {
		return errors.New("the operator's keys get no evidence: ask the office")
	}
	b, err := c.bulletin(ctx, inside)
	if err != nil {
		return err
	}
	return b.printCounts(c.OutputFlags)
}

func (c standingCmd) runInside(ctx context.Context, inside *node.Self) error {
	b, err := c.bulletin(ctx, inside)
	if err != nil {
		return err
	}
	violated := b.told.Overall == standing.NotCompliant
	if c.JSON {
		claims := map[string]any{}
		for _, claim := range b.told.Claims.All() {
			claims[claim.Name] = map[string]any{"state": claim.State}
		}
		err = json.NewEncoder(os.Stdout).Encode(map[string]any{
			"standing": b.told.Overall, "claims": claims, "time": time.Unix(b.Time, 0).UTC(), "epoch": b.Epoch, "last_failed_epoch": b.LastFailed,
			"match": b.Match, "mismatch": b.Mismatch, "reveal_missed": b.Missed, "findings": b.told.Findings,
			"earlier_violations": b.told.Carried, "unread_epochs": b.told.Unread,
		})
	} else {
		headline := "NO VIOLATION SO FAR. That is no pass: only the office can say what has been confirmed."
		if violated {
			headline = "VIOLATION. Ask the office for the details, and for the state of any case."
		}
		fmt.Printf("%s\n%d samples matched, %d did not, and %d were not revealed.\n", headline, b.Match, b.Mismatch, b.Missed)
		if b.LastFailed > 0 {
			fmt.Printf("The last failure was in epoch %d.\n", b.LastFailed)
		}
		fmt.Println()
		err = b.printCounts(c.OutputFlags)
	}
	switch {
	case err != nil || !c.Check:
		return err
	case violated:
		return Failed(errors.New("the office has found a violation"))
	}
	return fmt.Errorf("the operator is not told its grade: %w", errUnconfirmed)
}
