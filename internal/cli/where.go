package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"

	"github.com/tapseal/tapseal/internal/office/console"
	"github.com/tapseal/tapseal/standing"
)

// whereCmd prints a period's samples and failures, by link, model or profile.
type whereCmd struct {
	periodFlags
	By    standing.Dimension `default:"link" enum:"link,model,profile" help:"Count by link, by model, or by the profile that answered."`
	Steps int                `placeholder:"N" help:"Show the trend, in at most so many steps, in place of the totals."`
	sheetFlags
}

// sheetFlags are [OutputFlags], with a third choice.
type sheetFlags struct {
	JSON bool `xor:"format" help:"Print one JSON object a line, not a table."`
	CSV  bool `xor:"format" help:"Print CSV, which is safe to open in a spreadsheet."`
}

func (c whereCmd) Run(ctx context.Context) error {
	if c.Steps < 0 || c.Steps > console.MostSteps {
		return fmt.Errorf("--steps must be from 1 to %d", console.MostSteps)
	}
	j, err := c.judge(ctx)
	if err != nil {
		return err
	}
	if j.standing.Claims.Answers.Unsure && !c.JSON {
		fmt.Fprintln(os.Stderr, standing.NoSureBound)
	}
	places := standing.Breakdown(j.standing.Range.Of(j.reading.Epochs), c.By, max(c.Steps, 1))
	if c.By == standing.ByProfile {
		places = standing.LabelProfiles(j.accord, places)
	}
	err = c.print(places)
	if err == nil && j.reading.Lacks() != nil {
		return fmt.Errorf("these figures may be incomplete: %w", j.reading.Lacks())
	}
	return err
}

func (c whereCmd) print(places []*standing.Place) error {
	if c.CSV {
		_, err := os.Stdout.Write(console.PlacesSheet(c.By, places, c.Steps > 0))
		return err
	}
	if c.Steps > 0 && !c.JSON {
		var steps []*standing.Place
		for _, p := range places {
			for _, step := range p.Trend {
				steps = append(steps, &standing.Place{Name: p.Name, Label: p.Label, Step: step})
			}
		}
		places = steps
	}
	header := capitals(c.By) + "\tEPOCHS\tREQUESTS\tROUTINE FAILED\tFOLLOW-UPS FAILED"
	if c.Steps == 0 {
		header += "\tBAD REQUESTS"
	}
	return PrintRows(OutputFlags{c.JSON}, places, header, func(p *standing.Place) string {
		requests, bad := "-", ""
		if c.By == standing.ByLink {
			requests = fmt.Sprint(p.Requests)
		}
		if p.About > 0 {
			bad = fmt.Sprintf("about %d, at least %d", p.About, p.AtLeast)
		}
		return fmt.Sprintf("%s\t%d to %d\t%s\t%s\t%s\t%s", cmp.Or(p.Label, p.Name, "(none named)"), p.First, p.Last, requests,
			console.FormatRate(p.Routine), console.FormatRate(p.FollowUp), bad)
	})
}
