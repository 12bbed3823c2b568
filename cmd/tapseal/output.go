package main

import (
	"encoding/json"
	"fmt"
	"os"
	"text/tabwriter"
)

// outputFlags chooses between output for people and output for programs.
type outputFlags struct {
	JSON bool `help:"Print one JSON object a line, not a table."`
}

// printRows prints rows as JSON lines, or as a table. In the header, and in the strings that cells returns,
// tabs separate the columns.
func printRows[Row any](flags outputFlags, rows []Row, header string, cells func(Row) string) error {
	if flags.JSON {
		out := json.NewEncoder(os.Stdout)
		for _, row := range rows {
			if err := out.Encode(row); err != nil {
				return err
			}
		}
		return nil
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, header)
	for _, row := range rows {
		fmt.Fprintln(table, cells(row))
	}
	return table.Flush()
}
