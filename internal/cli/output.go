package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"text/tabwriter"
)

// OutputFlags chooses between output for people and output for programs.
type OutputFlags struct {
	JSON bool `help:"Print one JSON object a line, not a table."`
}

// PrintRows prints rows as JSON lines, or as a table. In the header, and in the strings that cells returns,
// tabs separate the columns.
func PrintRows[Row any](flags OutputFlags, rows []Row, header string, cells func(Row) string) error {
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
