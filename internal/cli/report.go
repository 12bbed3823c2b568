package cli

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
)

// reportCmd writes the report of a period, which is the same file that the console offers.
type reportCmd struct {
	periodFlags
	Out string `required:"" type:"path" placeholder:"FILE" help:"Where to write the HTML file."`
}

func checkReportName(flag, path string) error {
	if strings.EqualFold(filepath.Ext(path), ".pdf") {
		return fmt.Errorf("the report is HTML: give %s a name that ends in .html, and print that to PDF from a browser", flag)
	}
	return nil
}

// Run succeeds whenever it can state the standing, even if the operator is not compliant.
func (c reportCmd) Run(ctx context.Context) error {
	if err := checkReportName("--out", c.Out); err != nil {
		return err
	}
	if c.hasSites() {
		return c.runForSites(ctx)
	}
	j, err := c.judge(ctx)
	if err != nil {
		return err
	}
	report := j.report(ctx)
	page, err := report.File()
	if err != nil {
		return err
	}
	if err := writeOut(c.Out, page); err != nil {
		return err
	}
	fmt.Printf("%s. %s\n", capitals(report.Overall), report.Because)
	printPeriod(report)
	fmt.Printf("\nWrote %s. Open it in a browser, to read it or to print it.\n", c.Out)
	return nil
}
