package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/standing"
)

// confidences are the levels at which assurance is stated.
var confidences = []float64{0.95, 0.99}

// assuranceCmd prints the assurance: an upper bound on how much of the operator's output could be bad, given
// the verdicts on the samples that were checked.
type assuranceCmd struct {
	ClientFlags
	From  uint64 `placeholder:"N" default:"1" help:"The first epoch."`
	To    uint64 `placeholder:"N" xor:"range" help:"The last epoch (default: the last that is closed or overdue)."`
	Epoch uint64 `placeholder:"N" xor:"range" help:"Only this epoch."`
	OutputFlags
}

// An assuranceRow is one bound. By says whether it counts requests or bytes of output. Population is how many
// of those the epochs From to To hold. Failures counts the samples that failed or have no verdict yet. Bytes are
// padded, but their share is of those Delivered. Answers that are Unended could not be drawn, and are all in the amount.
type assuranceRow struct {
	From       uint64  `json:"from"`
	To         uint64  `json:"to"`
	By         string  `json:"by"`
	Population uint64  `json:"population"`
	Delivered  uint64  `json:"delivered,omitempty"`
	Unended    uint64  `json:"unended,omitempty"`
	Samples    uint64  `json:"samples"`
	Failures   uint64  `json:"failures"`
	Confidence float64 `json:"confidence"`
	standing.Assurance
	standing.Sureness
}

func (c assuranceCmd) Run(ctx context.Context) error {
	if c.Epoch != 0 {
		c.From, c.To = c.Epoch, c.Epoch
	}
	if c.From == 0 || c.To != 0 && c.To < c.From {
		return errors.New("--from must be at least 1, and at most --to")
	}
	self, err := c.Self()
	if err != nil {
		return err
	}
	epochs, err := c.Reader(self).Epochs(ctx, c.From)
	if err != nil {
		return err
	}
	if c.To != 0 {
		if uint64(len(epochs)) <= c.To-c.From {
			return fmt.Errorf("epoch %d is not published yet", c.To)
		}
		epochs = epochs[:c.To-c.From+1]
	}
	if c.To == 0 && len(epochs) > 0 {
		epochs = standing.Due(self.Accord(), epochs, max(time.Since(epochs[len(epochs)-1].Time), 0))
	}
	if len(epochs) == 0 {
		return fmt.Errorf("no epoch from %d on is closed yet", c.From)
	}
	if c.From > 1 && !c.JSON {
		fmt.Fprintln(os.Stderr, "These are no sure bounds, unless the first epoch was fixed before its verdicts were known.")
	}
	const header = "EPOCHS\tBY\tOF\tUNENDED\tDELIVERED\tSAMPLES\tFAILED OR PENDING\tCONFIDENCE\tBAD SHARE AT MOST\tBAD AMOUNT AT MOST"
	return PrintRows(c.OutputFlags, assure(epochs), header, func(r assuranceRow) string {
		unended, delivered := fmt.Sprint(r.Unended), "-"
		if r.By == wire.ByByte.String() {
			unended, delivered = "-", fmt.Sprint(r.Delivered)
		}
		return fmt.Sprintf("%d to %d\t%s\t%d\t%s\t%s\t%d\t%d\t%s\t%s\t%d",
			r.From, r.To, r.By, r.Population, unended, delivered, r.Samples, r.Failures, percent(r.Confidence), percentAtMost(r.Share), r.Amount)
	})
}

// assure returns the bounds on bad output: a row for each basis of sampling that has a population, at
// each level of confidence.
func assure(epochs []*evidence.Summary) (rows []assuranceRow) {
	for _, by := range []wire.Basis{wire.ByRequest, wire.ByByte, wire.ByWork} {
		row := assuranceRow{From: epochs[0].Epoch, To: epochs[len(epochs)-1].Epoch, By: by.String()}
		row.Unsure = row.From > 1
		if by == wire.ByRequest {
			row.Unended = standing.Undrawable(epochs...)
		}
		for _, e := range epochs {
			h := standing.SampledIn(e, by)
			if by == wire.ByByte {
				row.Delivered += e.Service.Delivered
			}
			row.Population += h.Population
			row.Samples += h.Samples
			row.Failures += h.Failures
		}
		if by == wire.ByWork && row.Population == 0 {
			break
		}
		for _, row.Confidence = range confidences {
			bounds := standing.Bound(row.Confidence, epochs...)
			row.Assurance = [...]standing.Assurance{bounds.Requests, bounds.Bytes, wire.ByWork: bounds.Work}[by]
			rows = append(rows, row)
		}
	}
	return rows
}

func percent(share float64) string { return fmt.Sprintf("%.4g%%", 100*share) }
