package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/standing"
)

// findingsCmd lists the findings: things such as outages and concealment, which it derives from signed facts (see
// docs/spec/findings.md). Before them it lists the epochs with failed verdicts or too much unexplained compute,
// which are counted from the checkers' votes.
type findingsCmd struct {
	periodFlags
	Evidence string `type:"path" placeholder:"DIR" help:"Also write each finding, with its signed evidence, to a file there, for \"tapseal verify\". For mismatches and missed reveals, use \"tapseal export\"."`
	OutputFlags
}

type findingRow struct {
	Kind       string    `json:"kind"`
	Subject    string    `json:"subject"`
	Detail     string    `json:"detail"`
	Cause      string    `json:"cause"`
	Epoch      uint64    `json:"epoch,omitzero"` // an undated finding has neither this nor a time
	Time       time.Time `json:"time,omitzero"`
	Number     uint64    `json:"number"`               // with the cause and the subject, the finding's stable name
	Seconds    float64   `json:"seconds,omitempty"`    // the length that the detail gives, if any
	Challenges uint32    `json:"challenges,omitempty"` // for the kinds mismatch and reveal-missed: how many challenges have that verdict so far
	// CAUSE/SUBJECT/NUMBER of the finding that has the whole story of this gap
	SettledBy string `json:"settled_by,omitempty"`
}

// MarshalJSON adds the row's ID, by which "tapseal case open" and the console know the finding.
func (r findingRow) MarshalJSON() ([]byte, error) {
	type fields findingRow
	return json.Marshal(struct {
		ID string `json:"id"`
		fields
	}{evidence.CaseItem{Cause: r.Cause, Subject: r.Subject, Number: r.Number}.Finding(), fields(r)})
}

// readPeriod also returns the period, or nil if none was asked for. A period's reading has epochs and findings outside it too.
func (c findingsCmd) readPeriod(ctx context.Context) (*wire.Accord, *recount.Reading, *standing.Period, error) {
	if c.Last == 0 && c.From == "" && c.To == "" {
		a, reading, err := c.read(ctx)
		return a, reading, nil, err
	}
	j, err := c.judge(ctx)
	if err != nil {
		return nil, nil, nil, err
	}
	return j.accord, j.reading, &j.standing.Range, nil
}

func (c findingsCmd) Run(ctx context.Context) error {
	if inside := c.onlyInside(); inside != nil {
		return c.runInside(ctx, inside)
	}
	a, reading, period, err := c.readPeriod(ctx)
	if err != nil {
		return err
	}
	recorded := slices.DeleteFunc(slices.Clone(reading.Findings), func(f *evidence.Finding) bool { return period != nil && !period.Has(f) })
	if c.Evidence != "" {
		if err := writeFindings(a, c.Evidence, recorded); err != nil {
			return err
		}
	}
	rows := failedVerdicts(reading.Epochs)
	for _, over := range standing.ComputeFindings(a, reading.Epochs) {
		rows = append(rows, findingRow{standing.UnexplainedCompute, "operator", over.Detail(), standing.UnexplainedCompute,
			over.LastEpoch, over.Through, over.LastEpoch, 0, 0, ""})
	}
	rows = slices.DeleteFunc(rows, func(r findingRow) bool { return period != nil && !period.Includes(r.Epoch) })
	rows = append(rows, recordedRows(recorded, c.JSON)...)
	err = PrintRows(c.OutputFlags, rows, "TIME\tKIND\tSUBJECT\tDETAIL", func(r findingRow) string {
		if r.Challenges > 0 {
			r.Detail += fmt.Sprintf(" (%d of them)", r.Challenges)
		}
		date := "undated"
		if !r.Time.IsZero() {
			date = r.Time.Format(time.RFC3339)
		}
		return fmt.Sprintf("%s\t%s\t%s\t%s", date, r.Kind, r.Subject, r.Detail)
	})
	if err == nil && reading.Lacks() != nil {
		return fmt.Errorf("this list may be incomplete: %w", reading.Lacks())
	}
	if len(rows) == 0 && !c.JSON {
		fmt.Println(`There are no findings. That alone is not a pass: "tapseal standing" says what has been checked.`)
	}
	return err
}

// recordedRows returns a row for each finding. A table for people leaves out those that are settled, so that one outage
// has one row.
func recordedRows(findings []*evidence.Finding, forJSON bool) (rows []findingRow) {
	overBudget := map[*evidence.Finding]bool{}
	for _, f := range findings {
		overBudget[f.SettledBy] = overBudget[f.SettledBy] || f.Cause == evidence.GapsOverBudget
	}
	for _, f := range findings {
		row := findingRow{Kind: f.Kind(), Subject: f.Subject, Detail: f.Detail(), Cause: f.Cause.String(), Number: f.Number()}
		row.Epoch, row.Time = f.Date()
		if f.Cause != evidence.GapsOverBudget { // Its length is only that of the gaps until the seal.
			row.Seconds = f.Length.Seconds()
		}
		if by := f.SettledBy; by != nil {
			row.SettledBy = fmt.Sprintf("%s/%s/%d", by.Cause, by.Subject, by.Number())
		}
		if overBudget[f] && !forJSON {
			row.Detail += "; that went over the link's budget for gaps"
		}
		if forJSON || row.SettledBy == "" {
			rows = append(rows, row)
		}
	}
	return rows
}

// failedVerdicts returns a row for each epoch that has mismatches, and a row for each that has missed
// reveals. The count has a field of its own, so that a row's detail does not change as further verdicts
// arrive.
func failedVerdicts(epochs []*evidence.Summary) (rows []findingRow) {
	for _, e := range epochs {
		add := func(outcome evidence.Outcome, n uint32, what string) {
			if n > 0 {
				detail := fmt.Sprintf("challenges of epoch %d %s", e.Epoch, what)
				rows = append(rows, findingRow{outcome.String(), "operator", detail, outcome.String(), e.Epoch, e.Time, e.Epoch,
					0, n, ""})
			}
		}
		add(evidence.Mismatch, e.Verdicts().Mismatch, "did not match the declared model")
		add(evidence.RevealMissed, e.Verdicts().Missed, "were not revealed")
		if n := e.Verdicts().Unreplayed; n > 0 {
			detail := fmt.Sprintf("challenges of epoch %d could not be replayed, or were not shown under a withdrawn key, which accuses nobody", e.Epoch)
			kind, cause := evidence.RevealMissed.String(), evidence.NotReplayable.String()
			rows = append(rows, findingRow{kind, evidence.Inspection, detail, cause, e.Epoch, e.Time, e.Epoch, 0, n, ""})
		}
	}
	return rows
}

// writeFindings writes each finding to a file in dir, named CAUSE-SUBJECT-NUMBER. A file of that name may be all that
// is left of an earlier accord, so it is replaced only if it is of this one. Otherwise the accord's identity is added.
func writeFindings(a *wire.Accord, dir string, findings []*evidence.Finding) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	for _, f := range findings {
		path := filepath.Join(dir, strings.ReplaceAll(f.Key(), "/", "-"))
		if !mayReplaceFinding(a, path) {
			path += "." + a.ID().String()[:12]
		}
		if err := config.ReplaceFile(path, f.File(a), 0o644); err != nil {
			return err
		}
	}
	return nil
}

func mayReplaceFinding(a *wire.Accord, path string) bool {
	data, err := os.ReadFile(path)
	var saved evidence.Finding
	return errors.Is(err, fs.ErrNotExist) || saved.Unmarshal(data) == nil && saved.Verify(a) == nil
}
