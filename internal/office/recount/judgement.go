package recount

import (
	"context"
	"fmt"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/epochlog"
	"github.com/tapseal/tapseal/standing"
)

// This file is the one place that says what must be said beside a standing. The commands, the console, reports, dossiers
// and the register each get a [Judgement], and only print it.

// A Judgement is the standing of a period at one site, with its cautions and what it was made from.
//
// The standing of a past period is the same for every reader. The cautions are not, since they also depend on what else
// the reader has seen.
type Judgement struct {
	standing.Standing
	Cautions []Caution // the most serious first

	From, To time.Time // as asked for; either may be zero
	Accord   *wire.Accord
	Reading  *Reading
}

// A Caution is something that a reader might wrongly take a standing to cover.
type Caution struct {
	Kind CautionKind
	Text string // one or more sentences
}

// A CautionKind lets a view choose where to show a caution.
type CautionKind uint8

const (
	OtherHistory      CautionKind = iota // a witness says that the record was replaced
	ViolationsOutside                    // the period leaves out proven violations
	Unread                               // something that could not be read or asked may hide either of those
	Scope                                // the period covers less than its dates suggest, as every period may
)

// Context is what a reader knows besides its reading.
type Context struct {
	Witnessed epochlog.Witnessed

	// Searched says that the reader has looked for violations in the epochs that its reading leaves out, with these results.
	Searched  bool
	Outside   []*evidence.Summary
	SearchErr error
}

// ContextOf asks the replicas and the offices for the context of a reading.
func (r *Reader) ContextOf(ctx context.Context, reading *Reading) Context {
	c := Context{Witnessed: r.Witnessed(ctx), Searched: true}
	c.Outside, c.SearchErr = r.FailedOutside(ctx, reading)
	return c
}

// Witnessed asks the offices what their witnesses say.
func (r *Reader) Witnessed(ctx context.Context) epochlog.Witnessed {
	sealed, _ := r.ledger.LastSealed(ctx) // If that is unknown, retired offices are asked too.
	return epochlog.AskOffices(ctx, r.self, sealed+1, "")
}

// Judgement adds the cautions to one of the reading's standings, which is that of the period between from and to.
func (r *Reading) Judgement(a *wire.Accord, s standing.Standing, from, to time.Time, c Context) *Judgement {
	j := &Judgement{Standing: s, From: from, To: to, Accord: a, Reading: r}
	for _, witness := range c.Witnessed.Conflicts {
		j.caution(OtherHistory, "%s says that it has seen another history of the epochs. This may rest on a record that was replaced.", witness)
	}
	j.cautionOfViolations(c)
	if len(r.holes) > 0 {
		j.caution(Unread, "The record of %s cannot be read, and may hold violations.", NameHoles(r.holes))
	}
	switch {
	case c.SearchErr != nil:
		j.caution(Unread, "Not every epoch outside this period could be read. They may hold violations.")
	case c.Searched || r.isWhole():
	case r.Testified:
		j.caution(Scope, "The dossier has epochs %d to %d. Others may hold violations.", r.Range.Skip+1, r.Last())
	default:
		j.caution(Unread, "The office has yet to read the epochs up to %d, which may hold violations.", r.Range.Skip)
	}
	for _, office := range c.Witnessed.Unasked {
		j.caution(Unread, "%s could not be asked whether a witness has seen another history.", office)
	}
	j.cautionOfScope()
	return j
}

// Judgement judges the dossier's period. A dossier does not say what witnesses have seen, but its exporter can ask.
func (d *Dossier) Judgement(w epochlog.Witnessed) *Judgement {
	return d.Reading.Judgement(d.Accord, d.Standing(), d.Start(d.Reading.Read), d.To, Context{Witnessed: w})
}

// isWhole reports whether the reading is of the inspection's whole life.
func (r *Reading) isWhole() bool { return r.Range.Skip == 0 && r.Range.Through == 0 }

// Sentences returns the text of each caution.
func (j *Judgement) Sentences() []string {
	sentences := []string{}
	for _, c := range j.Cautions {
		sentences = append(sentences, c.Text)
	}
	return sentences
}

func (j *Judgement) caution(kind CautionKind, format string, values ...any) {
	j.Cautions = append(j.Cautions, Caution{kind, fmt.Sprintf(format, values...)})
}

// cautionOfViolations makes sure that no choice of dates hides a violation. It counts them as the list of findings does:
// one for an epoch's mismatches, one for its missed reveals, and one for each concealment.
func (j *Judgement) cautionOfViolations(c Context) {
	var n uint64
	for _, epochs := range [][]*evidence.Summary{j.Reading.Epochs, c.Outside} {
		for _, e := range epochs {
			if v := e.Verdicts(); !j.Range.Includes(e.Epoch) {
				n += uint64(min(v.Mismatch, 1) + min(v.Missed, 1))
			}
		}
	}
	for _, f := range j.Reading.Findings {
		if f.Kind() == "concealment" && !j.Range.Has(f) {
			n++
		}
	}
	switch counted := j.Reading.isWhole() || c.Searched && c.SearchErr == nil; {
	case n > 0 && !counted:
		j.caution(ViolationsOutside, "Outside this period, the record holds violations, which are left out here. "+
			"They are not counted, since only part of the record was read.")
	case n == 1:
		j.caution(ViolationsOutside, "Outside this period, the record holds 1 finding of a violation. It is left out here.")
	case n > 1:
		j.caution(ViolationsOutside, "Outside this period, the record holds %s findings of a violation. They are left out here.",
			standing.FormatNumber(n))
	}
	if loss := j.Accord.Loss(); loss != nil && loss.Violations > 0 && !j.Range.HasEarlierAccords() {
		j.caution(ViolationsOutside, "Under an earlier accord, violations were proven: %s in all. They are left out here.",
			standing.FormatNumber(loss.Violations))
	}
}

func (j *Judgement) cautionOfScope() {
	const layout = "2 Jan 2006, 15:04:05"
	if began := j.Claims.Coverage.From; !j.From.IsZero() && began.After(j.From) && j.UnreadThrough == 0 {
		text := "The inspection began only on %s UTC. Nothing is known about the time before."
		if j.Accord.Loss() != nil {
			text = "This accord began only on %s UTC. The time before belongs to an earlier one, whose record was lost."
		}
		j.caution(Scope, text, began.UTC().Format(layout))
	}
	epochs := j.Range.Of(j.Reading.Epochs)
	if len(epochs) == 0 {
		return
	}
	if last := epochs[len(epochs)-1]; !last.Time.IsZero() && (j.To.IsZero() || last.Epoch == j.Reading.Last() && last.Time.Before(j.To)) {
		j.caution(Scope, "Traffic since %s UTC is not sealed yet, so none of it has been checked.", last.Time.UTC().Format(layout))
	}
	if c := j.Claims.Answers; c.AwaitingRequests > 0 || c.AwaitingBytes > 0 {
		requests := standing.FormatNumber(c.AwaitingRequests) + " requests"
		if c.AwaitingRequests == 1 {
			requests = "1 request"
		}
		j.caution(Scope, "The latest sealed traffic, of %s, is still being checked. Nothing is claimed about it yet.", requests)
	}
}
