package cli

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/office/console"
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

// witnessCautions says if a witness has seen another history, or if an office cannot be asked.
func witnessCautions(ctx context.Context, self *node.Self) (cautions []string) {
	sealed, _ := ledger.New(self).LastSealed(ctx) // If that is unknown, retired offices are asked too.
	conflict, unasked := health.AskAboutWitnesses(ctx, self, sealed+1)
	if conflict {
		cautions = append(cautions, "A witness "+console.OtherHistory)
	}
	for _, office := range unasked {
		cautions = append(cautions, office+" could not be asked whether a witness has seen another history.")
	}
	return cautions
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
	report.Cautions = append(report.Cautions, witnessCautions(ctx, j.self)...)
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
