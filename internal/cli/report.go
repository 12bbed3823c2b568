package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/tapseal/tapseal/internal/office/console"
)

// reportCmd writes the report of a period, which is the same file that the console offers.
type reportCmd struct {
	periodFlags
	Out string `required:"" type:"path" placeholder:"FILE" help:"Where to write the HTML file."`
}

// Run succeeds whenever it can state the standing, even if the operator is not compliant.
func (c reportCmd) Run(ctx context.Context) error {
	j, err := c.judge(ctx)
	if err != nil {
		return err
	}
	page, err := console.ReportFile(j.accord, j.reading, j.standing, j.from, j.to)
	if err != nil {
		return err
	}
	if err := os.WriteFile(c.Out, page, 0o644); err != nil {
		return err
	}
	fmt.Printf("%s. %s\nWrote %s. Open it in a browser, to read it or to print it.\n", capitals(j.standing.Overall), j.standing.Because, c.Out)
	return nil
}
