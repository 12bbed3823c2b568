package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"strings"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/office/console"
	"github.com/tapseal/tapseal/internal/office/evidence"
)

// standingCmd prints the standing, which is the office's overall judgement of the operator, and the four
// claims on which it rests: answers, coverage, compute and channels. docs/inspect/console.md explains them.
type standingCmd struct {
	periodFlags
	OutputFlags
}

// periodFlags choose the period that a command judges. With none of them, it is the inspection's whole life.
type periodFlags struct {
	ClientFlags
	Last time.Duration `xor:"from,to" placeholder:"DURATION" help:"Judge only the most recent period of this length, such as 24h (default: since the accord began)."`
	From string        `xor:"from" placeholder:"DATE" help:"When the period begins, in UTC: a day such as 2027-03-01, or a time such as 2027-03-01T14:30."`
	To   string        `xor:"to" placeholder:"DATE" help:"When the period ends (default: now). If it is a day, the period includes all of that day."`
}

// Run succeeds whenever it can state the standing, even if the operator is not compliant.
func (c standingCmd) Run(ctx context.Context) error {
	j, err := c.judge(ctx)
	if err != nil {
		return err
	}
	s := j.standing
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(s)
	}
	fmt.Printf("%s. %s\n", capitals(s.Overall), s.Because)
	figures := claimFigures(s.Claims)
	for _, claim := range s.Claims.All() {
		fmt.Printf("\n%-9s %s: %s\n%-9s %s\n", claim.Name, capitals(claim.State), figures[claim.Name], "", claim.Because)
		if claim.Name == "answers" {
			printEndings(s.Claims.Answers)
		}
	}
	return nil
}

// A judgement is the standing for a period, with what it was made from.
type judgement struct {
	standing audit.Standing
	from, to time.Time
	accord   *audit.Accord
	reading  *evidence.Reading
}

// judge reads the ledger and judges the period.
func (c periodFlags) judge(ctx context.Context) (*judgement, error) {
	if c.Last < 0 {
		return nil, errors.New("--last must not be negative")
	}
	from, to, err := console.ParsePeriod(c.From, c.To, time.Now())
	if err != nil {
		return nil, err
	}
	if c.Last > 0 {
		from = time.Now().Add(-c.Last)
	}
	self, err := c.Self()
	if err != nil {
		return nil, err
	}
	s, reading, err := c.Reader(self).Judge(ctx, from, to)
	if err != nil {
		return nil, err
	}
	return &judgement{s, from, to, self.Accord(), reading}, nil
}

// capitals turns a code such as "not-checked" into "NOT CHECKED".
func capitals[Code ~string](code Code) string {
	return strings.ToUpper(strings.ReplaceAll(string(code), "-", " "))
}

// claimFigures puts each claim's figure into words, under the claim's name.
func claimFigures(c audit.Claims) map[string]string {
	figures := map[string]string{
		"answers":  AnswersFigure(c.Answers),
		"coverage": fmt.Sprintf("%.1f s unrecorded on the worst link", c.Coverage.UnrecordedSeconds),
		"compute":  "not accounted for",
		"channels": "not limited",
	}
	if c.Compute.State != audit.NotChecked {
		figures["compute"] = computeFigure(c.Compute)
	}
	if n := c.Channels; n.Through > 0 {
		figures["channels"] = fmt.Sprintf("counted in %.0f s, up to epoch %d: %d bits of delays, cuts and refusals (%d of them the operator's own doing), and %d of batching; other channels are not counted",
			n.Seconds, n.Through, n.ChoiceBits, n.OwnBits, n.SteeringBits)
	} else if n.State != audit.NotChecked {
		figures["channels"] = "nothing counted yet"
	}
	return figures
}

func AnswersFigure(c audit.AnswersClaim) string {
	if c.Requests == 0 && c.Bytes == 0 {
		return "no bound yet"
	}
	return fmt.Sprintf("at most %d of %d requests and %d of %d padded bytes could be bad, which is at most %s of the requests or of the %d bytes delivered, with %s confidence, up to epoch %d",
		c.BadRequests, c.Requests, c.BadBytes, c.Bytes, percentAtMost(c.BadShare), c.DeliveredBytes, percent(audit.StandingConfidence), c.Through)
}

func computeFigure(c audit.ComputeClaim) string {
	if c.FirstEpoch == 0 {
		return "no bound yet"
	}
	return fmt.Sprintf("at most %s of capacity is unexplained, and at most %s is not proved by idle work, with %s confidence; counting work that was under way when epoch %d began, at most %s %s went to anything but idle work; epochs over budget: %d",
		percentAtMost(c.Unexplained), percentAtMost(c.Unproved), percent(audit.StandingConfidence), c.FirstEpoch, audit.FormatHours(c.OtherWorkHours), c.Unit(), c.EpochsOverBudget)
}

// printEndings adds a line for each kind of exchange that did not run to its end, if there were any.
func printEndings(c audit.AnswersClaim) {
	if c.Unended > 0 {
		fmt.Printf("%-9s Answers that had not ended, and so count as bad: %d.\n", "", c.Unended)
	}
	show := func(what string, n audit.EndedBy) {
		if n != (audit.EndedBy{}) {
			fmt.Printf("%-9s %s: %d by the operator. Accusing nobody: %d by clients, %d by taps, %d blamed on the input.\n", "", what, n.Operator, n.Client, n.Tap, n.Input)
		}
	}
	show("Requests ended with no output", c.Refused)
	show("Answers cut short", c.CutShort)
	if c.OverAge > 0 {
		fmt.Printf("%-9s Among those, requests that ran out of time, which the operator may have stalled: %d.\n", "", c.OverAge)
	}
	if n := c.TurnedAway; n != (audit.EndedBy{}) {
		fmt.Printf("%-9s Requests that taps turned away: %d in the %.1f s for which the operator had no gateway. Accusing nobody: %d when a gateway said that it was full, %d over a link's limit, %d when the audit had stopped a tap.\n",
			"", n.Operator, c.UnservedSeconds, n.Input, n.Client, n.Tap)
	}
}

// percentAtMost formats an upper bound as a percentage with three significant digits. It rounds up, so that
// the printed figure is still an upper bound.
func percentAtMost(share float64) string {
	if share <= 0 {
		return percent(0)
	}
	scale := math.Pow10(2 - int(math.Floor(math.Log10(share))))
	return percent(math.Ceil(share*scale-1e-9) / scale)
}
