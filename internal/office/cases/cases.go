// Package cases has the office's rules for opening and closing cases, and for taking the other parties' statements in
// them. The console and the command line share those. Package evidence defines and verifies the statements.
//
// The office keeps nothing on its disk. The replicas store every statement, and each reading of the ledger has them.
// They also store the inspectors' private notes, under a key that only the office has.
//
// Read cases.go first, and then items.go, which chooses what a case lists. parties.go is for the operator and the
// checkers, and save.go stores a statement. note.go has a note's encryption, and notebook.go its storage.
package cases

import (
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/internal/typed"
	"github.com/tapseal/tapseal/standing"
)

// DefaultTerm is how long the operator has to reply, unless the inspector says otherwise.
const DefaultTerm = 14 * 24 * time.Hour

// An InvalidError says, in words for its author, why something cannot be taken.
type InvalidError string

func (e InvalidError) Error() string { return string(e) }

// tidy puts what a person typed into its stored form, and checks it.
func tidy(author, text *string) error {
	*author, *text = strings.TrimSpace(*author), strings.TrimSpace(strings.ReplaceAll(*text, "\r\n", "\n"))
	switch {
	case *author == "":
		return InvalidError("Give your name.")
	case utf8.RuneCountInString(*author) > evidence.MaxAuthor || strings.ContainsFunc(*author, unicode.IsControl):
		return InvalidError(fmt.Sprintf("A name must be one line of at most %d characters.", evidence.MaxAuthor))
	case utf8.RuneCountInString(*text) > evidence.MaxText:
		return InvalidError(fmt.Sprintf("The text may have at most %d characters, and has %d.", evidence.MaxText,
			utf8.RuneCountInString(*text)))
	case !utf8.ValidString(*author) || !utf8.ValidString(*text):
		return InvalidError("The text is not in UTF-8.")
	}
	return nil
}

// Find returns the case whose name a person typed, or nil.
func Find(all evidence.Cases, name string) *evidence.Case {
	return all.Named(strings.ToLower(strings.TrimSpace(name)))
}

// parseDue reads a deadline: a day, which is then included, a time, or a length of time from now.
func parseDue(text string, now time.Time) (time.Time, error) {
	text = strings.TrimSpace(text)
	if text == "" {
		return now.Add(DefaultTerm), nil
	}
	_, due, err := typed.Date(text)
	if term := typed.Period(0); err != nil && term.UnmarshalText([]byte(text)) == nil {
		due, err = now.Add(time.Duration(term)), nil
	}
	if err != nil || !due.After(now) || due.After(now.AddDate(10, 0, 0)) {
		return due, InvalidError("Give a deadline in the next ten years: a day such as " +
			now.Add(DefaultTerm).Format(time.DateOnly) + ", or a length such as 14d.")
	}
	return due, nil
}

// Ask returns the signed question that opens a case, for the caller to save. The reading must have every item, so no
// case lists a challenge that has yet to fail. If an open case asks just the same, as when a form is sent twice, Ask
// returns its question.
func Ask(self *node.Self, r *recount.Reading, items []evidence.CaseItem, due string, remark evidence.Remark) (
	*evidence.Question, error) {
	q := &evidence.Question{Epoch: r.Last(), Items: merged(items), Remark: remark}
	err := tidy(&q.Author, &q.Text)
	if err != nil {
		return nil, err
	}
	if q.Due, err = parseDue(due, remark.Time); err != nil {
		return nil, err
	}
	if len(q.Items) == 0 {
		return nil, InvalidError("Choose at least one finding.")
	}
	if _, whole := Fit(q.Items); !whole {
		return nil, InvalidError(fmt.Sprintf("A case may list at most %d findings and %d challenges.",
			evidence.MaxCaseItems, evidence.MaxCaseChallenges))
	}
	if err := checkExist(q.Items, Selection{}.Items(self.Accord(), r, standing.Period{})); err != nil {
		return nil, err
	}
	for _, c := range r.Cases.About(q.Items[0].Finding()) {
		was := c.Question
		sameWords := was.Author == q.Author && was.Text == q.Text && was.Due.Sub(q.Due).Abs() < time.Hour
		if len(c.Closures) == 0 && sameWords && slices.EqualFunc(was.Items, q.Items, sameItem) {
			return was, nil
		}
	}
	self.Sign(q)
	return q, nil
}

// Close returns the signed closure of a case, for the caller to save. reply is the hash of the latest one that the
// inspector has seen, or zero. Like [Ask], it returns the earlier statement for a repeat.
func Close(self *node.Self, c *evidence.Case, reply wire.Hash, explained bool, remark evidence.Remark) (
	*evidence.Closure, error) {
	closure := &evidence.Closure{Case: c.ID, Reply: reply, Explained: explained, Remark: remark}
	if err := tidy(&closure.Author, &closure.Text); err != nil {
		return nil, err
	}
	for _, was := range c.Closures {
		if was.Author == closure.Author && was.Text == closure.Text && was.Explained == explained && was.Reply == reply {
			return was, nil
		}
	}
	switch {
	case len(c.Closures) > 0:
		return nil, errClosed
	case reply != LatestReply(c):
		return nil, InvalidError("The operator's latest reply is not the one that you saw. Read it, and then decide.")
	case explained && len(c.Replies) == 0:
		return nil, InvalidError("The operator has not replied, so the case can be closed only as unexplained.")
	}
	for _, o := range c.Opinions {
		if !o.Supports {
			closure.Doubts = append(closure.Doubts, evidence.HashOf(o))
		}
	}
	self.Sign(closure)
	return closure, nil
}

const errClosed = InvalidError("The case is closed. The office can open another about the same findings.")

// LatestReply returns the hash of a case's last reply, or zero.
func LatestReply(c *evidence.Case) (hash wire.Hash) {
	if r := c.LatestReply(); r != nil {
		hash = evidence.HashOf(r)
	}
	return hash
}
