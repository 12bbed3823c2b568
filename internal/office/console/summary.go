package console

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/standing"
)

// This file puts a standing into words, once, for the first page, the report, the webhook and the command line.
// It decides nothing: every state and figure is that of [standing.Assess].

// A Summary answers an inspector's three questions, in order: what is known, how sure that is, and what to do.
type Summary struct {
	Tone     string `json:"-"` // the CSS class that colours it
	Headline string `json:"headline"`
	Known    string `json:"known"`
	Sure     string `json:"sure"`
	Blind    string `json:"blind,omitempty"` // a warning that training would not be seen, unless the headline is one
	Advice   string `json:"advice"`

	Page, Link string `json:"-"` // where the advice leads, if anywhere, and the text of that link
	Cards      []Card `json:"-"` // one for each claim
}

// A Card is one claim, as a plain question and its answer.
type Card struct {
	standing.NamedClaim
	Tag              string // the key in labels that marks it
	Question, Answer string
	Figure           string // a sentence with the claim's bound, if it has one that is worth stating
}

// paced is the key in labels for a channels claim that holds. It is not green, since some channels are not counted.
const paced = "paced"

const doNothing = "Nothing."

const nothingKnown = "Nothing is known. This is not a pass"

// Summarise puts a standing into words. The items are what needs attention, most serious first.
func Summarise(a *wire.Accord, s standing.Standing, items ...Item) Summary {
	operator, c := who(a, "operator"), &s.Claims
	sum := Summary{Known: s.Reason, Cards: []Card{answersCard(c.Answers), coverageCard(c.Coverage), computeCard(c.Compute), channelsCard(c.Channels)}}
	var failed string
	for i, claim := range c.All() {
		card := &sum.Cards[i]
		card.NamedClaim = claim
		card.Tag = cmp.Or(card.Tag, string(claim.State))
		if claim.State == standing.Violated {
			failed = cmp.Or(failed, card.Answer+". ")
		}
	}
	if c.Compute.State == standing.NotChecked {
		sum.Blind = c.Compute.Because
	}
	// advise takes the advice of the first item that the test accepts, if there is one.
	advise := func(link string, test func(Item) bool) {
		if i := slices.IndexFunc(items, test); i >= 0 {
			sum.Advice, sum.Page, sum.Link = items[i].Advice, items[i].Page, link
			if strings.HasPrefix(sum.Page, "/cases") {
				sum.Link = "See the case"
			}
		}
	}
	sampled := "Only " + sum.Cards[0].Figure
	warning := func(i Item) bool { return i.Severity == Warning }
	// warn is for a warning that the rest of the summary does not mention.
	warn := func() {
		advise("See the warning", warning)
		if i := slices.IndexFunc(items, warning); i >= 0 {
			sum.Advice = strings.TrimSuffix(items[i].Text, ".") + ". " + sum.Advice
		}
	}
	switch s.Grade {
	case standing.GradeViolation:
		sum.Tone, sum.Headline = "bad", capital(operator)+" is not in compliance"
		sum.Known = failed + s.Reason
		// One kind of sample is all that fits a telephone's screen. The cards have the others.
		sum.Sure = cmp.Or(extent(c.Answers.ByRequest, wire.ByRequest), extent(c.Answers.ByByte, wire.ByByte),
			extent(c.Answers.ByWork, wire.ByWork), creditExtent(c.Compute)) +
			"This rests on signed evidence, which anyone can check."
		sum.Advice, sum.Page, sum.Link = "Keep the evidence, and ask the operator to explain.", "/findings", "See the findings"
		advise("See the evidence", func(i Item) bool { return i.Severity == Violation })
	case standing.GradeOverBudget:
		sum.Tone, sum.Headline = "over", capital(operator)+"'s compute is over budget, and the cause is not known"
		sum.Known = overBudget(c.Compute)
		sum.Sure = "This is no accusation. Training looks like this, and so do a broken accelerator and an overloaded machine."
		sum.Advice, sum.Page, sum.Link = wordings[standing.UnexplainedCompute].Advice, "/technical#compute", "See the account"
		advise("See the evidence", func(i Item) bool { return i.Tag == standing.UnexplainedCompute })
	case standing.GradeUnconfirmed:
		sum.Tone, sum.Headline = "warn", capital(operator)+"'s compliance cannot be confirmed"
		if c.Coverage.State == standing.Unconfirmed {
			sum.Known = sum.Cards[1].Answer + ". " + s.Reason
		}
		sum.Sure = "No violation has been found in what the office has read, and this is no accusation. The evidence is late, missing or too thin, as after an outage or during maintenance."
		sum.Advice, sum.Page, sum.Link = "Look again after the next epoch. If nothing has changed, ask the office's engineer.", "/technical", "See the details"
		advise("See the details", warning)
	case standing.AnswersOnly:
		sum.Tone, sum.Headline, sum.Blind = "unknown", capital(operator)+"'s answers passed, but training would not be seen", ""
		sum.Known = "The sampled answers came from the declared models. Nobody is checking what else the accelerators do."
		sum.Sure = sampled + " About training, nothing is known."
		sum.Advice, sum.Page, sum.Link = "Ask the operator to declare its accelerators in the accord.", "/guide#training", "How to check for training"
		warn()
	case standing.Passed:
		sum.Tone, sum.Headline = "good", capital(operator)+" is in compliance, as far as was checked"
		sum.Known = "The sampled answers came from the declared models, and the compute is accounted for within its budget."
		sum.Known += " " + c.Compute.Caveat()
		sum.Sure, sum.Advice = sampled+choose(c.Channels.State == standing.NotChecked, " Whether answers hide messages is not checked.", " Signals in the timing of answers are slowed, and not ruled out."), doNothing
		warn()
	}
	if c.Answers.Unsure && (s.Grade == standing.GradeViolation || s.Grade == standing.GradeOverBudget) {
		sum.Sure += " The shares are no sure bounds, since the period's start could have been chosen after the verdicts."
	}
	if s.Closed > 0 && s.Open > 0 {
		sum.Known = fmt.Sprintf("Not explained: %s, beyond the %s in closed cases. ",
			count(s.Open, "failure"), number(s.Closed)) + strings.TrimPrefix(sum.Known, failed)
	}
	if s.Explained {
		sum.Tone = "closed"
		sum.Headline = capital(operator) + choose(s.Grade == standing.GradeViolation,
			" is not in compliance, and has explained why", "'s compute was over budget, and it has explained why")
		sum.Known += " The office has accepted the operator's reply, and closed the case. The findings stay."
		for _, card := range sum.Cards {
			if card.Tag == string(standing.Unconfirmed) {
				sum.Known += " Apart from that, the claim about " + card.Name + " cannot be confirmed."
			}
		}
		sum.Advice, sum.Page, sum.Link = "Nothing. Any new failure raises the alarm again.", "/cases", "See the cases"
		warn()
	}
	return sum
}

func answersCard(c standing.AnswersClaim) Card {
	card := Card{Question: "Did the answers come from the declared models?", Answer: "This cannot be confirmed"}
	switch c.State {
	case standing.Holds:
		card.Answer = "Every sampled answer passed the check"
	case standing.Violated:
		card.Answer = choose(c.OnlyEarlier, "Some check failed under an earlier accord, and which is not recorded", "Some answers failed the check")
	}
	card.Figure = AnswersFigure(c)
	if failed := answersExtent(c); failed != "" {
		card.Figure = failed + card.Figure
	} else if n := c.ByRequest.Checked + c.ByByte.Checked + c.ByWork.Checked; n > 0 {
		card.Figure = count(n, "sample") + choose(n == 1, " was", " were") + " checked. " + card.Figure
	}
	return card
}

// answersExtent says how many answers failed, and how much of the traffic would. Like [extent], it returns whole
// sentences with a space after each, or "".
func answersExtent(c standing.AnswersClaim) string {
	text := extent(c.ByRequest, wire.ByRequest) + extent(c.ByByte, wire.ByByte) + extent(c.ByWork, wire.ByWork)
	if n := c.FailedAnswers; n > 0 {
		text += "The failures fell in at least " + count(n, choose(n == 1, "answer", "different answer")) + ". "
	}
	return text
}

// creditExtent is the [extent] of the failures by credit.
func creditExtent(c standing.ComputeClaim) string {
	return extent(c.ByCredit, wire.ByCredit) + choose(c.Banded && c.ByCredit.Failed > 0,
		"Skipped idle work passes half the time, so twice as much may not have been done. ", "")
}

// extent gives the failures among one kind of sample, with their denominator, the estimate and its lower bound.
func extent(e standing.Estimate, by wire.Basis) string {
	if e.Failed == 0 {
		return ""
	}
	whole := map[wire.Basis]string{
		wire.ByRequest: "requests", wire.ByByte: "padded output", wire.ByCredit: "claimed work",
		wire.ByWork: "work on long prompts",
	}[by]
	least := choose(e.AtLeast > 0, ", and at least "+roundedPercent(e.AtLeast, math.Floor), "")
	if least != "" && by == wire.ByByte {
		least += " of what was delivered"
	}
	about, weighed := roundedPercent(e.About, math.Round), ""
	if plain := roundedPercent(float64(e.Failed)/float64(e.Checked), math.Round); plain != about {
		weighed = fmt.Sprintf("The share is not %s, because each epoch counts by its size, and not by its samples. ", plain)
	}
	return fmt.Sprintf("%s of %s by %s failed: about %s of the %s%s. %s",
		number(e.Failed), count(e.Checked, "sample"), by, about, whole, least, weighed)
}

// AnswersFigure states the bound on bad answers in a sentence, or returns "" if there is no bound yet.
func AnswersFigure(c standing.AnswersClaim) string {
	if c.Unread > 0 {
		return "The evidence of " + count(c.Unread, "epoch") + " cannot be read, so no bound covers this period."
	} else if c.Requests == 0 && c.Bytes == 0 {
		return ""
	}
	condition := "With " + percent(standing.StandingConfidence) + " confidence"
	if c.Unsure {
		condition = standing.NoSureBound + " If its start was fixed in advance"
	}
	bytes := sizeAtMost(c.BadBytes) + " in the " + size(c.DeliveredBytes) + " of"
	if c.BadBytes > 0 && c.BadBytes >= c.DeliveredBytes { // The bound is on padded bytes, so it can exceed all that was delivered.
		bytes = "every byte of"
	} else if c.BadBytes > c.DeliveredBytes/10*9 { // Rounding up must not take it past the whole.
		bytes = size(c.BadBytes) + " in the " + size(c.DeliveredBytes) + " of"
	}
	return fmt.Sprintf("%s, at most %s of the traffic could be bad. That is the worse of %s in %s, and %s output that was delivered.",
		condition, percent(c.BadShare), count(c.BadRequests, "request"), number(c.Requests), bytes)
}

func coverageCard(c standing.CoverageClaim) Card {
	card := Card{Question: "Was all the traffic recorded?", Answer: "Some traffic may have gone unrecorded"}
	switch c.State {
	case standing.Holds:
		card.Answer = choose(c.UnrecordedSeconds == 0, "Every link was recording for all the inspected time", "Every link was recording, but for short gaps")
	case standing.Violated:
		card.Answer = "Traffic was concealed"
	}
	if c.UnrecordedSeconds > 0 {
		card.Figure = "The worst link was not recording for " + choose(c.UnrecordedSeconds > 120, "up to ", "") + timeAtMost(c.UnrecordedSeconds) + "."
	}
	return card
}

func computeCard(c standing.ComputeClaim) Card {
	card := Card{Question: "Was there time for other work, such as training?", Answer: "This cannot be confirmed"}
	if c.FirstEpoch > 0 {
		card.Figure = fmt.Sprintf("At most %s of the %s' time is unexplained, and the budget is %s. If answers cost less than was agreed, it could be %s.",
			standing.FormatShare(c.Unexplained), accelerators(c), standing.FormatShare(c.Budget), standing.FormatShare(c.Unproved))
	}
	switch {
	case c.State == standing.NotChecked:
		card.Answer = nothingKnown
	case c.State == standing.Holds:
		card.Answer = "No more than the budget allows"
	case c.State == standing.Violated:
		card.Answer, card.Figure = "Some claimed work failed the check", creditExtent(c)+card.Figure
	case c.OverBudgetAt > 0:
		card.Tag, card.Answer, card.Figure = standing.UnexplainedCompute, "Yes, there may have been", "" // the claim's reason has the figures
	}
	if c.Unsure {
		card.Figure = strings.TrimSpace("This is no sure bound either. " + card.Figure)
	}
	return card
}

// overBudget gives the figures of the account that is over budget, which may be a part of the period.
func overBudget(c standing.ComputeClaim) string {
	over, where := c.Over, ""
	switch {
	case over.FirstEpoch == 0: // An older register does not send it.
		return c.Because
	case over.Unexplained == c.Unexplained && over.Budget == c.Budget:
	case over.FirstEpoch == over.LastEpoch:
		where = "in the worst epoch "
	default:
		where = fmt.Sprintf("in epochs %d to %d ", over.FirstEpoch, over.LastEpoch)
	}
	return fmt.Sprintf("Up to %s of the %s' time %sis unexplained. Without the margin of sampling, that is %s. %s budget is %s.",
		standing.FormatShare(over.Unexplained), accelerators(c), where, standing.FormatShare(over.Missing),
		choose(where == "", "The", "For that time, the"), standing.FormatShare(over.Budget))
}

func accelerators(c standing.ComputeClaim) string {
	return choose(c.Imitated, "imitated accelerators", "accelerators")
}

func channelsCard(c standing.ChannelsClaim) Card {
	card := Card{Question: "Were answers paced, to slow any secret signal?", Answer: "This cannot be confirmed"}
	switch c.State {
	case standing.NotChecked:
		card.Answer = nothingKnown
	case standing.Holds:
		card.Tag, card.Answer = paced, "Yes, but signals are not ruled out"
	}
	return card
}
