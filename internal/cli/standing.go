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

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/office/console"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/internal/typed"
	"github.com/tapseal/tapseal/standing"
)

// standingCmd prints the standing, which is the office's overall judgement of the operator, and the four
// claims on which it rests: answers, coverage, compute and channels. docs/inspect/console.md explains them.
type standingCmd struct {
	periodFlags
	Check bool `help:"Exit with 1 for a violation, and with 3 if anything is unconfirmed or training is not checked."`
	OutputFlags
}

// periodFlags choose the period that a command judges. With none of them, it is the inspection's whole life.
type periodFlags struct {
	ClientFlags
	Last typed.Period `xor:"from,to" placeholder:"DURATION" help:"Judge only the most recent period of this length, such as 24h or 7d (default: since the accord began)."`
	From string       `xor:"from" placeholder:"DATE" help:"When the period begins, in UTC: a month, a day or a time, as in 2027-03, 2027-03-01 or 2027-03-01T14:30."`
	To   string       `xor:"to" placeholder:"DATE" help:"When the period ends (default: now). The period includes all of a day or a month."`
}

// Run succeeds whenever it can state the standing, even if the operator is not compliant, unless Check is set.
func (c standingCmd) Run(ctx context.Context) error {
	if c.hasSites() {
		return c.runForSites(ctx)
	}
	if inside := c.onlyInside(); inside != nil {
		return c.runInside(ctx, inside)
	}
	j, err := c.judge(ctx)
	if err != nil {
		return err
	}
	if !c.JSON {
		printStanding(j.report(ctx))
	} else if err := json.NewEncoder(os.Stdout).Encode(j.standing); err != nil {
		return err
	}
	if c.Check {
		return gradeError(j.standing.Grade)
	}
	return nil
}

// gradeError returns the error whose exit status stands for a grade.
func gradeError(grade standing.Grade) error {
	switch grade {
	case standing.Passed:
		return nil
	case standing.GradeViolation:
		return Failed(errors.New("the operator is not in compliance"))
	}
	return fmt.Errorf("the grade is %s: %w", grade, errUnconfirmed)
}

func printStanding(r *console.PeriodReport) {
	fmt.Printf("%s. %s.\n%s\n", capitals(r.Overall), r.Summary.Headline, r.Because)
	printPeriod(r)
	printSummary(r.Summary)
	for i, c := range r.Cases {
		if i == 0 {
			fmt.Println()
		}
		fmt.Printf("%-9s %s, %s: %s.\n", "case", c.Name, c.State, c.About)
	}
}

func printSummary(s console.Summary) {
	fmt.Printf("\nHow sure: %s\nWhat to do: %s\n", s.Sure, s.Advice)
	for _, card := range s.Cards {
		fmt.Printf("\n%-9s %s: %s %s.\n", card.Name, capitals(card.State), card.Question, card.Answer)
		fmt.Printf("%-9s %s\n", "", strings.TrimSpace(card.Figure+" "+card.Because))
	}
}

// printPeriod says what was asked for, how much of that was inspected, and what is left out.
func printPeriod(r *console.PeriodReport) {
	fmt.Printf("\nPeriod: %s UTC. %s\n", r.Span(), r.Inspected())
	printSentences(r.Cautions)
}

func printSentences(sentences []string) {
	for _, s := range sentences {
		fmt.Println(typed.Printable(s))
	}
}

// A judgement is the standing for a period, with what it was made from.
type judgement struct {
	standing standing.Standing
	from, to time.Time
	accord   *wire.Accord
	reading  *recount.Reading
	self     *node.Self // that read it
	reader   *recount.Reader
}

// report asks for what the cautions need, and puts the judgement into the console's words.
func (j *judgement) report(ctx context.Context) *console.PeriodReport {
	return console.NewPeriodReport(j.reading.Judgement(j.accord, j.standing, j.from, j.to, j.reader.ContextOf(ctx, j.reading)))
}

// judge reads the ledger and judges the period.
func (c periodFlags) judge(ctx context.Context) (*judgement, error) {
	from, to, err := console.ParsePeriod(c.From, c.To, time.Now())
	if err != nil {
		return nil, err
	}
	span := recount.Span{From: from, To: to, Last: time.Duration(c.Last)}
	self, err := c.Self()
	if err != nil {
		return nil, err
	}
	reader, from := c.Reader(self), span.Start(time.Now())
	s, reading, err := reader.JudgeSpan(ctx, span)
	if err != nil {
		return nil, err
	}
	return &judgement{s, from, to, self.Accord(), reading, self, reader}, nil
}

// capitals turns a code such as "not-checked" into "NOT CHECKED".
func capitals[Code ~string](code Code) string {
	return strings.ToUpper(strings.ReplaceAll(string(code), "-", " "))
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
