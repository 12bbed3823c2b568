package console

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/cases"
	"github.com/tapseal/tapseal/standing"
)

// A Case is an [evidence.Case] as the pages, the API, the report and the commands show it.
type Case struct {
	Name     string             `json:"name"`
	State    evidence.CaseState `json:"state"`
	About    string             `json:"about"`
	Items    []string           `json:"items"` // as [cases.FormatItem] writes them
	Due      time.Time          `json:"due"`
	Question evidence.Remark    `json:"question"`
	Replies  []Reply            `json:"replies"`
	Closures []Closure          `json:"closures"`
}

// A Reply is one of the operator's, with the checkers' opinions of it.
type Reply struct {
	Hash           wire.Hash `json:"hash"`
	Day            string    `json:"day"`
	Late           bool      `json:"late"` // its day began after the deadline
	Cause          string    `json:"cause"`
	Meaning        string    `json:"meaning"`
	HasExplanation bool      `json:"has_explanation"`
	SupportedBy    []string  `json:"supported_by"`
	DoubtedBy      []string  `json:"doubted_by"`
	Unjudged       bool      `json:"unjudged,omitempty"` // the case was closed before the office had seen it
}

// A Closure is an office's last word in a case.
type Closure struct {
	evidence.Remark
	Explained bool      `json:"explained"`
	Reply     wire.Hash `json:"reply,omitzero"`
	Void      bool      `json:"void,omitempty"` // another that was made at the same moment counts instead
}

// NewCase returns a case as it stands at the given time.
func NewCase(c *evidence.Case, now time.Time) *Case {
	shown := &Case{
		Name: c.ID.String(), State: c.State(now), About: DescribeItems(c.Question.Items),
		Due: c.Question.Due.UTC(), Question: c.Question.Remark, Replies: []Reply{}, Closures: []Closure{},
	}
	for _, item := range c.Question.Items {
		shown.Items = append(shown.Items, cases.FormatItem(item))
	}
	for _, r := range c.Replies {
		supporters, doubters := c.OpinionsOf(r)
		shown.Replies = append(shown.Replies, Reply{
			Hash: evidence.HashOf(r), Day: r.Date().Format(time.DateOnly), Late: !r.Date().Before(c.Question.Due),
			Cause: r.Cause.String(), Meaning: r.Cause.Meaning(), HasExplanation: len(r.Explanation) > 0,
			SupportedBy: append([]string{}, supporters...), DoubtedBy: append([]string{}, doubters...),
		})
	}
	for _, cl := range c.Closures {
		shown.Closures = append(shown.Closures,
			Closure{cl.Remark, cl.Explained && c.Reply(cl.Reply) != nil, cl.Reply, cl != c.Decision()})
	}
	for i := len(c.Replies) - 1; i >= 0 && len(c.Closures) > 0 && shown.Replies[i].Hash != c.Decision().Reply; i-- {
		shown.Replies[i].Unjudged = true
	}
	return shown
}

// NewCases is [NewCase] for a list that is oldest first. In the result the open ones come first, and then the newest.
func NewCases(all []*evidence.Case, now time.Time) []*Case {
	shown := []*Case{}
	for _, c := range slices.Backward(all) {
		shown = append(shown, NewCase(c, now))
	}
	slices.SortStableFunc(shown, func(x, y *Case) int { return min(len(x.Closures), 1) - min(len(y.Closures), 1) })
	return shown
}

// Deadline gives Due in words. It names a whole day as people do.
func (c *Case) Deadline() string {
	if c.Due.Equal(c.Due.Truncate(day)) {
		return c.Due.Add(-day).Format("2 Jan 2006")
	}
	return date(c.Due)
}

// Date gives Day as the pages write one.
func (r Reply) Date() string {
	t, _ := time.Parse(time.DateOnly, r.Day)
	return t.Format("2 Jan 2006")
}

// AwaitsOpinions reports whether the last reply has an explanation on which no two checkers agree.
func (c *Case) AwaitsOpinions() bool {
	last := len(c.Replies) - 1
	return last >= 0 && c.Replies[last].HasExplanation && !c.Replies[last].isAgreed()
}

func (r Reply) isAgreed() bool { return max(len(r.SupportedBy), len(r.DoubtedBy)) >= 2 }

// Opinions says in a sentence what the checkers make of the reply.
func (r Reply) Opinions() string {
	var said []string
	if len(r.SupportedBy) > 0 {
		said = append(said, listNames(r.SupportedBy)+" found that the explanation supports this cause.")
	}
	if len(r.DoubtedBy) > 0 {
		said = append(said, listNames(r.DoubtedBy)+" found this cause unsupported.")
	}
	switch {
	case !r.HasExplanation:
		said = append(said, "The operator gave the checkers no explanation, so this is only its word.")
	case len(said) == 0:
		said = append(said, "No checker has yet said whether the explanation supports this cause.")
	case !r.isAgreed():
		said = append(said, "No two checkers agree yet.")
	}
	return strings.Join(said, " ")
}

// DescribeItems sums up some items, which are in order, in a phrase. That is empty if there are none.
func DescribeItems(items []evidence.CaseItem) string {
	var failed, over, others int
	var epochs []uint64
	for _, item := range items {
		switch {
		case len(item.Challenges) > 0:
			failed, epochs = failed+len(item.Challenges), append(epochs, item.Number)
		case item.Cause == standing.UnexplainedCompute:
			over++
		default:
			others++
		}
	}
	var parts []string
	if failed > 0 {
		first, last := epochs[0], epochs[len(epochs)-1]
		in := choose(first == last, fmt.Sprint(" in epoch ", first), fmt.Sprintf(" in epochs %d to %d", first, last))
		parts = append(parts, count(failed, "failed challenge")+in)
	}
	if over > 0 {
		parts = append(parts, count(over, "epoch")+" over the budget for compute")
	}
	if others > 0 {
		parts = append(parts, count(others, choose(len(parts) > 0, "other finding", "finding")))
	}
	return strings.Join(parts, ", and ")
}

// A listedItem is what the template "item" is given.
type listedItem struct {
	evidence.CaseItem
	Title string
	More  int // how many challenges are left out of Challenges
}

// showItem prepares an item for a page, with at most so many of its challenges.
func showItem(most int, text string) listedItem {
	items, err := cases.ParseItems([]string{text})
	if err != nil {
		return listedItem{Title: text}
	}
	shown := listedItem{CaseItem: items[0], Title: items[0].Finding(), More: max(len(items[0].Challenges)-most, 0)}
	shown.Challenges = shown.Challenges[:len(shown.Challenges)-shown.More]
	if l, ok := labels[shown.Cause]; ok {
		shown.Title = fmt.Sprintf("%s in epoch %d", l.Text, shown.Number)
	} else if w, ok := wordings[shown.Cause]; ok {
		shown.Title = capital(fmt.Sprintf(w.title, shown.Subject))
	}
	return shown
}

// CasesSheet returns a CSV file with a row for each case, with its closure, and the reply that was judged or else the
// last.
func CasesSheet(all []*Case) []byte {
	rows := [][]any{{
		"case", "state", "about", "opened", "opened_by", "question", "due", "replied", "cause", "supported_by",
		"doubted_by", "closed", "closed_by", "conclusion", "items", "opened_by_verified", "closed_by_verified",
	}}
	for _, c := range all {
		var r Reply
		var cl Closure
		for _, reply := range c.Replies {
			if !reply.Unjudged {
				r = reply
			}
		}
		for _, closure := range c.Closures {
			if !closure.Void {
				cl = closure
			}
		}
		rows = append(rows, []any{
			code(c.Name), c.State, c.About, c.Question.Time, c.Question.Author, c.Question.Text, c.Due, code(r.Day),
			r.Cause, strings.Join(r.SupportedBy, " "), strings.Join(r.DoubtedBy, " "), cl.Time, cl.Author, cl.Text,
			strings.Join(c.Items, " "), c.Question.Verified, code(choose(cl.Author == "", "", fmt.Sprint(cl.Verified))),
		})
	}
	return sheet(rows)
}
