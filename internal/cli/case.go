package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/cases"
	"github.com/tapseal/tapseal/internal/office/console"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/internal/typed"
)

// This file has the commands with which every party reads cases, and the office opens and closes them. case_reply.go
// has the operator's and the checkers'.

type caseCmd struct {
	List   caseListCmd   `cmd:"" help:"List the cases, in which the office asks the operator to explain findings."`
	Show   caseShowCmd   `cmd:"" help:"Show one case, or write it to a file that anyone can verify."`
	Open   caseOpenCmd   `cmd:"" help:"As the office, ask about the failures that are in no case yet."`
	Reply  caseReplyCmd  `cmd:"" help:"As the operator, give the cause, and explain it to the checkers."`
	Review caseReviewCmd `cmd:"" help:"As a checker, read the operator's explanation, and give your opinion."`
	Close  caseCloseCmd  `cmd:"" help:"As the office, close a case as explained or unexplained."`
}

type caseListCmd struct {
	partyFlags
	sheetFlags
}

func (c caseListCmd) Run(ctx context.Context) error {
	p, err := c.party(ctx, wire.Office, wire.Checker, operatorRole)
	if err != nil {
		return err
	}
	all := console.NewCases(p.cases.All(), time.Now())
	if c.CSV {
		_, err := os.Stdout.Write(console.CasesSheet(all))
		return err
	}
	return PrintRows(OutputFlags{c.JSON}, all, "CASE\tSTATE\tREPLY DUE\tABOUT", func(c *console.Case) string {
		return fmt.Sprintf("%s\t%s\t%s\t%s", c.Name, c.State, c.Deadline(), c.About)
	})
}

// oneCase names a case, and the party that acts in it.
type oneCase struct {
	partyFlags
	Case string `arg:"" help:"The case's name, such as 12-3fa9c1d2."`
}

func (c oneCase) find(ctx context.Context, roles ...wire.Role) (*party, *evidence.Case, error) {
	p, err := c.party(ctx, roles...)
	if err != nil {
		return nil, nil, err
	}
	found := cases.Find(p.cases, c.Case)
	if found == nil {
		return nil, nil, fmt.Errorf(`there is no case %q: "tapseal case list" has their names`, c.Case)
	}
	return p, found, nil
}

type caseShowCmd struct {
	oneCase
	Out string `type:"path" placeholder:"FILE" help:"Also write the signed case there, for \"tapseal verify\"."`
	OutputFlags
}

func (c caseShowCmd) Run(ctx context.Context) error {
	p, found, err := c.find(ctx, wire.Office, wire.Checker, operatorRole)
	if err == nil && c.Out != "" {
		err = writeOut(c.Out, found.File(p.accord))
	}
	if err != nil {
		return err
	}
	return printCase(c.OutputFlags, found)
}

func printCase(flags OutputFlags, signed *evidence.Case) error {
	c := console.NewCase(signed, time.Now())
	if flags.JSON {
		return json.NewEncoder(os.Stdout).Encode(c)
	}
	remark := func(r evidence.Remark) string {
		if !r.Verified {
			r.Author += " (name not verified)"
		}
		return strings.TrimSpace(fmt.Sprintf("by %s, on %s\n%s", r.Author, r.Time.UTC().Format(time.RFC3339), r.Text))
	}
	printField("case", fmt.Sprintf("%s: %s", c.Name, c.State))
	printField("about", c.About+"\n"+strings.Join(c.Items, "\n"))
	printField("asked", remark(c.Question))
	printField("due", c.Deadline()+" UTC")
	replies := func(unjudged bool, preface string) {
		for _, r := range c.Replies {
			if r.Unjudged == unjudged {
				printField("reply", fmt.Sprintf("%s%s, on %s\n%s.\n%s", preface, r.Cause, r.Day, r.Meaning, r.Opinions()))
			}
		}
	}
	replies(false, "")
	for _, cl := range c.Closures {
		if cl.Void {
			printField("void", "a closure at the same moment, "+remark(cl.Remark))
		} else {
			printField("closed", remark(cl.Remark))
		}
	}
	replies(true, "too late to be judged: ")
	return nil
}

// printField prints what another party wrote, so that it can neither control the terminal nor pass for another field.
func printField(name, text string) {
	fmt.Printf("%-9s %s\n", name, strings.ReplaceAll(typed.Printable(text), "\n", "\n          "))
}

// remarkFlags are what an inspector writes.
type remarkFlags struct {
	Author string `required:"" placeholder:"NAME" help:"Your name."`
	Text   string `help:"Your question or your reasons. Every party can read this."`
}

func (f remarkFlags) remark() evidence.Remark {
	return evidence.Remark{Time: time.Now().UTC().Truncate(time.Millisecond), Author: f.Author, Text: f.Text}
}

type caseOpenCmd struct {
	periodFlags
	Finding []string `sep:"none" placeholder:"ID" help:"Only this finding, such as mismatch/operator/12. Repeatable."`
	Epoch   *uint64  `placeholder:"N" help:"Only this epoch."`
	Link    string   `placeholder:"TAP" help:"Only this link."`
	Model   string   `placeholder:"NAME" help:"Only this model."`
	Due     string   `default:"14d" help:"When the reply is due: a day, a time, or a length of time."`
	remarkFlags
	OutputFlags
}

func (c caseOpenCmd) Run(ctx context.Context) error {
	j, err := c.judge(ctx)
	if err != nil {
		return err
	}
	if j.self.Node().Role != wire.Office {
		return errors.New("only the office can open a case: run this with its key in keys/")
	}
	items, err := c.items(j)
	if err = cmp.Or(j.reading.Trouble, err); err != nil {
		return err
	}
	items, whole := cases.Fit(items)
	question, err := cases.Ask(j.self, j.reading, items, c.Due, c.remark())
	if err != nil {
		return err
	}
	if !whole {
		fmt.Fprintln(os.Stderr, "tapseal: one case cannot list them all, so run this again for the rest")
	}
	return fileAndPrint(ctx, c.OutputFlags, j.self, j.reading.Cases, question)
}

func (c caseOpenCmd) items(j *judgement) (items []evidence.CaseItem, _ error) {
	s := cases.Selection{Link: c.Link, Model: c.Model}
	if c.Epoch != nil {
		s.Epoch = *c.Epoch
		if s.Epoch == 0 {
			return nil, errEpochZero
		}
	}
	if len(c.Finding) == 0 {
		c.Finding = []string{""}
	}
	for _, s.Finding = range c.Finding {
		unasked := s.Unasked(j.accord, j.reading, j.standing.Range)
		if len(unasked) == 0 && s.Finding != "" {
			return nil, fmt.Errorf("the finding %q is in a case already, or the period has no such finding", s.Finding)
		}
		items = append(items, unasked...)
	}
	if len(items) == 0 {
		return nil, errors.New(`no such failure is outside the cases: see "tapseal where" and "tapseal case list"`)
	}
	return items, nil
}

// fileAndPrint saves one of the office's statements, and prints its case.
func fileAndPrint(ctx context.Context, o OutputFlags, self *node.Self, all evidence.Cases, f evidence.CaseFact) error {
	news, err := cases.Save(ctx, self, &recount.Reading{Cases: all}, f)
	if _, refused := errors.AsType[cases.InvalidError](err); refused {
		return err
	} else if err != nil {
		return fmt.Errorf(`the %s may not have been saved, so look at "tapseal case list": %w`, f.Kind(), err)
	}
	return printCase(o, all.With(news...).Named(f.CaseID().String()))
}

type caseCloseCmd struct {
	oneCase
	Explained   bool `xor:"outcome" required:"" help:"Accept the operator's latest reply."`
	Unexplained bool `xor:"outcome" required:"" help:"Accept no reply. The findings go on needing attention."`
	seenReply
	remarkFlags
	OutputFlags
}

func (c caseCloseCmd) Run(ctx context.Context) error {
	p, found, err := c.find(ctx, wire.Office)
	if err == nil {
		err = c.check(found)
	}
	if err != nil {
		return err
	}
	closure, err := cases.Close(p.self, found, cases.LatestReply(found), c.Explained, c.remark())
	if err != nil {
		return err
	}
	return fileAndPrint(ctx, c.OutputFlags, p.self, p.cases, closure)
}

// seenReply keeps the operator from slipping in another reply after somebody has read the case.
type seenReply struct {
	Replies int `default:"1" placeholder:"N" help:"How many replies you have read, if the case has several."`
}

func (s seenReply) check(c *evidence.Case) error {
	if n := len(c.Replies); n > s.Replies {
		return fmt.Errorf("the operator has replied %d times: read the last, and then add --replies %d", n, n)
	}
	return nil
}

func (c verifyCmd) verifyCase(a *wire.Accord, data []byte) error {
	found, err := evidence.VerifyCaseFile(a, data)
	if err != nil {
		return c.unsound(err)
	}
	fmt.Println("CASE: the parties signed what follows. It changes no verdict, and later steps may be missing.")
	return printCase(OutputFlags{}, found)
}
