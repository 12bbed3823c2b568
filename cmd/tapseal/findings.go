package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tapseal/tapseal/audit"
)

type findingsCmd struct {
	askFlags
	Evidence string `type:"path" placeholder:"DIR" help:"Also write each finding, with its signed evidence, to a file there, for \"tapseal verify\"."`
	outputFlags
}

type findingRow struct {
	Kind    string    `json:"kind"`
	Subject string    `json:"subject"`
	Detail  string    `json:"detail"`
	Cause   string    `json:"cause"`
	Epoch   uint64    `json:"epoch"`
	Time    time.Time `json:"time"`
}

func (c findingsCmd) Run(ctx context.Context) error {
	client, err := c.ledger()
	if err != nil {
		return err
	}
	findings, _, err := client.Findings(ctx, 0)
	if err != nil {
		return err
	}
	if c.Evidence != "" {
		if err := writeFindings(c.Evidence, findings); err != nil {
			return err
		}
	}
	var rows []findingRow
	for _, f := range findings {
		rows = append(rows, findingRow{f.Kind(), f.Subject, f.Detail(), f.Cause.String(), f.Epoch, f.Time})
	}
	return printRows(c.outputFlags, rows, "TIME\tKIND\tSUBJECT\tDETAIL", func(r findingRow) string {
		return fmt.Sprintf("%s\t%s\t%s\t%s", r.Time.Format(time.RFC3339), r.Kind, r.Subject, r.Detail)
	})
}

// writeFindings names each file CAUSE-SUBJECT-NUMBER, after the finding's key.
func writeFindings(dir string, findings []audit.Finding) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	for _, f := range findings {
		name := strings.ReplaceAll(strings.TrimPrefix(f.Key(), "finding/"), "/", "-")
		if err := os.WriteFile(filepath.Join(dir, name), audit.Marshal(&f), 0o644); err != nil {
			return err
		}
	}
	return nil
}
