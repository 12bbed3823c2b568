package main

import (
	"context"
	"fmt"
	"time"
)

type findingsCmd struct {
	askFlags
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
	var rows []findingRow
	for _, f := range findings {
		rows = append(rows, findingRow{f.Kind(), f.Subject, f.Detail(), f.Cause.String(), f.Epoch, f.Time})
	}
	return printRows(c.outputFlags, rows, "TIME\tKIND\tSUBJECT\tDETAIL", func(r findingRow) string {
		return fmt.Sprintf("%s\t%s\t%s\t%s", r.Time.Format(time.RFC3339), r.Kind, r.Subject, r.Detail)
	})
}
