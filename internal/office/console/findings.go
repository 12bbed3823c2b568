package console

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/standing"
)

// This file has the views of findings. A finding is a report of something that inspectors should know,
// such as an outage or concealed traffic. The reader derives each [evidence.Finding] from signed facts,
// and this file adds a severity, an explanation and advice to each.

// A Severity says how serious a finding is, or an [Item] in the overview's list of what needs attention.
type Severity string

const (
	Violation Severity = "violation" // the operator broke the accord
	Warning   Severity = "warning"   // somebody should look into it
	Notice    Severity = "notice"    // for the record
)

// A Finding is a finding as the console shows it. Besides the reader's findings, the console makes one
// for each epoch's mismatches and one for its missed reveals, because to an inspector those are
// findings too.
type Finding struct {
	ID        string    `json:"id"`
	Kind      string    `json:"kind"`
	Cause     string    `json:"cause"` // the key in wordings
	Severity  Severity  `json:"severity"`
	Subject   string    `json:"subject"`
	Epoch     uint64    `json:"epoch,omitzero"` // an undated finding has neither this nor a time
	Time      time.Time `json:"time,omitzero"`
	Title     string    `json:"title"`
	Detail    string    `json:"detail"`
	SettledBy string    `json:"settled_by,omitempty"` // the finding that has the whole story of a gap
	Samples   uint32    `json:"samples,omitempty"`    // for one that was made from verdicts, how many it has so far
	Case      string    `json:"case,omitempty"`       // the latest that lists any of it
	Handling  string    `json:"handling,omitempty"`   // inCase or explained, if that is true of all of it

	number   uint64            // the last part of ID
	recorded *evidence.Finding // nil for one that was made from verdicts
}

// Wording is what the console says about one cause of findings.
type Wording struct {
	severity Severity
	title    string // %s stands for the subject
	Meaning  string `json:"meaning"`
	Advice   string `json:"advice"`
}

// falseCredit is the key in wordings for an epoch's mismatches, if they are all among the samples by credit.
const falseCredit = "false-credit"

// wordings has an entry for each evidence.Cause, for the failed verdicts and for unexplained compute, by name.
var wordings = map[string]Wording{
	"mismatch": {Violation, "%s's answers did not match the declared model",
		"Answers picked at random were computed again with the declared model. At least two of the three independent checkers found that the result was not what the operator had served. Outages and crashes do not cause this.",
		"See where the failures are, and open a case to ask the operator to explain each."},
	falseCredit: {Violation, "%s claimed credit for work that it had not done",
		"Answers and idle work earn credit for the accelerators' time, and some of that credit was picked at random and computed again. At least two of the three independent checkers got another result. The time may have gone to undeclared work, such as training. Outages and crashes do not cause this.",
		"Open a case, to ask the operator what its accelerators were doing."},
	"not-replayable": {Warning, "%s could not check answers that were drawn",
		"The checkers' engines kept failing on these requests, the inspection lost them, or they were recorded under a tap's key that the operator had withdrawn. That accuses nobody. " +
			"But a false answer would look the same, so they count as bad, and the period is unconfirmed.",
		"If the operator withdrew a tap's key in that epoch, ask it why. Otherwise ask the checkers why the replays failed, and if that recurs, agree on larger engines for them, or on lower limits."},
	"reveal-missed": {Violation, "%s did not show answers that were challenged",
		"The operator must keep every answer, and show the checkers those that are picked. For these it showed nothing in time, or something other than it had served. A refusal cannot be told from storage that was out of reach for the whole deadline.",
		"Treat these answers as unverified. Open a case, to ask the operator why they were not shown."},
	standing.UnexplainedCompute: {Warning, "%s's compute is over budget",
		"The accelerators must spend their time on answers or on idle work, and samples of both are computed again. In this epoch, what was verified leaves more of their time unexplained than the accord allows. Undeclared training would look like this. So would a dead accelerator, or a node that crashed or stalled, so this is no verdict.",
		"Ask the operator what its accelerators were doing, and for proof of any fault or outage."},
	"bypassed": {Violation, "Traffic went around %s",
		"Two independent checkers each sent a request to this link, and got model output that the tap had not recorded. Other users' traffic may have gone unrecorded too.",
		"Print the report, and inspect the link and its tap on site."},
	"receipt-missing": {Violation, "A receipt from %s is not in the record",
		"The tap's key signed a receipt for an answer that was never recorded. An intact tap cannot do that, so the tap was tampered with or its key was copied.",
		"Print the report, inspect the tap's seals, and replace its key by an amendment."},
	"lane-forked": {Violation, "Two different records were signed for %s",
		"The tap's key signed two histories that contradict each other. An intact tap cannot do that, so the tap was tampered with or its key was copied.",
		"Print the report, inspect the tap's seals, and replace its key by an amendment."},
	"tap-silent": {Warning, "%s fell silent",
		"The tap stopped reporting. A stopped tap lets nothing through, but it is not yet known whether traffic went around it. The checkers probe the link more often until it returns.",
		"Ask the operator what happened to the link. A later finding will settle this one."},
	"bypass-unproven": {Warning, "Answers from %s came without receipts",
		"Two independent checkers each got model output from this link with no valid receipt. But the link uses plain HTTP, or showed a certificate that no tap serves, so anybody on the way could have removed the receipts. This is not held against the operator.",
		"If the link has no https address, give it one by an amendment. Otherwise find out whose certificate it shows."},
	"tap-returned": {Notice, "%s had an outage",
		"The tap stopped and came back. Its records join up. The details say how often two checkers each tested the link meanwhile; no probe proved a bypass.",
		"Nothing, unless it happens often or went over the link's budget. Then ask the operator to explain."},
	"tap-retired": {Notice, "%s had an outage until it was retired",
		"The tap stopped, and was still away when an amendment retired its link. No probe found a bypass meanwhile.",
		"Nothing. The link is no longer part of the inspection."},
	"history-lost": {Warning, "%s lost the record of an earlier accord",
		"A majority of the replicas' disks was lost. The office and the operator both signed to end that accord and go on under this one, whose epochs count from 1 again. Answers of the earlier accord that had no verdict will never get one. This says nothing against the operator.",
		"Keep the evidence that was exported from the earlier accord, and ask the parties that run the replicas what happened."},
	"receipt-unproven": {Warning, "A receipt from %s is not in the record, and it is unclear why",
		"The tap's key signed a receipt for an answer that the record lacks. The tap may have been tampered with. But the replicas may have lost the record, or somebody may have used the key after it was replaced. These cannot be told apart here, so this is not held against the operator.",
		"Inspect the tap's seals. Ask the parties that run the replicas, and whoever kept the old key if it was replaced."},
	"records-lost": {Warning, "The replicas may have lost answers from %s",
		"Most replicas restarted together, and lack records that the tap says they had saved. Their disks may be old " +
			"copies, or the tap may be lying. No published root has changed, and this is not held against the operator.",
		"Ask whether the replicas' disks were restored. If not, inspect the tap and replace its key."},
	"dissented": {Warning, "%s disagreed with the other two checkers",
		"Honest checkers always agree. The verdicts stand, because the other two did agree, but this checker is faulty or dishonest. This says nothing against the operator.",
		"Ask the party that runs this checker to explain. Until then, a second bad checker could change verdicts."},
	"skipped-replay": {Warning, "%s voted without checking",
		"Computing an answer again gives a value that cannot be had in any other way. The other two checkers agree on what this checker's value should be, and its vote has another. The verdicts stand, because those two did compute the answer. This says nothing against the operator.",
		"Ask the party that runs this checker to explain, and to test its replayers. Until then, verdicts rest on only two checkers."},
	"checker-absent": {Warning, "%s did not vote",
		"The other two checkers made these verdicts alone. The verdicts stand.",
		"Ask the party that runs this checker to start it, or to add replayers."},
	"seal-overdue": {Warning, "%s sealed an epoch late",
		"An epoch ran far beyond its length. Service stops when that happens, and a long epoch gets more challenges, so no traffic escaped the draw.",
		"Ask the parties that run the replicas what happened."},
	"draw-overdue": {Warning, "%s waited too long for a draw",
		"An epoch was sealed, but its challenges were not picked in time. They are picked as soon as that is possible.",
		"Have the office's own machine checked. A draw also needs the replicas, and one running checker."},
	"reveals-overdue": {Warning, "%s waited too long for answers to challenges",
		"Answers to challenges were still arriving after they should all have come. They pass from the operator's vaults " +
			"through a tap " +
			"to the replicas, and any of those may be slow, so this is no verdict. If it goes on, service stops until they " +
			"are all in.",
		"Ask the operator why, and the parties that run the replicas whether theirs were overloaded."},
	"verdict-overdue": {Warning, "%s waited too long for verdicts",
		"Fewer than two checkers had agreed on some challenges long after the deadline. The challenges wait, and the delay is never held against the operator.",
		"See which checkers have a backlog, and ask their parties to start them or to add replayers. If none has, ask " +
			"about the replicas."},
	"gaps-over-budget": {Warning, "%s was silent for longer than the accord allows",
		"Each link may be out for a limited time in an epoch, because each gap is a chance to go around the tap.",
		"Ask the operator to explain the gaps."},
	"restarts-over-budget": {Warning, "%s restarted more often than the accord allows",
		"Each link may restart only a few times in an epoch, because each gap is a chance to go around the tap.",
		"Ask the operator to explain the restarts."},
	"input-over-budget": {Warning, "Too much went in through %s with no answer",
		"Requests that get no answer cannot be challenged, so they could carry data in for undeclared work.",
		"Ask the operator why it refused them. Requests that clients ended, or that were blamed on their input, are not counted here."},
	"aborts-over-budget": {Warning, "Too many answers through %s were cut short",
		"Answers that the operator aborts serve no user, so they could be filler that is meant to crowd bad answers out of the draw.",
		"Ask the operator why it ended them. Answers that clients ended are not counted here."},
	"signalling-over-budget": {Warning, "Streams through %s stalled or broke off more than the accord allows",
		"When a stream pauses, and where it is cut, can spell out a secret to an accomplice, even though every answer matches. A crash or a slow machine looks the same, so this is no verdict.",
		"Ask the operator why its streams fell behind the agreed pace. Delays that clients could have caused are not counted here."},
}

func newFinding(a *wire.Accord, cause, subject string, number uint64) *Finding {
	f := &Finding{ID: findingID(cause, subject, number), Severity: wordings[cause].severity, Subject: subject}
	f.number = number
	f.word(a, cause)
	return f
}

// word gives a finding the title, and so the meaning and the advice, that wordings has for a cause.
func (f *Finding) word(a *wire.Accord, cause string) {
	f.Cause, f.Title = cause, capital(fmt.Sprintf(wordings[cause].title, who(a, f.Subject)))
}

func findingID(cause, subject string, number uint64) string {
	return fmt.Sprintf("%s/%s/%d", cause, subject, number)
}

// listFindings returns the reader's findings and those made from the epochs' verdicts, newest first.
func listFindings(a *wire.Accord, reading *recount.Reading) []*Finding {
	var all []*Finding
	overBudget := map[*evidence.Finding]bool{}
	for _, r := range reading.Findings {
		f := newFinding(a, r.Cause.String(), r.Subject, r.Number())
		f.Kind, f.Detail, f.recorded = r.Kind(), sentence(r.Detail()), r
		f.Epoch, f.Time = r.Date()
		if by := r.SettledBy; by != nil {
			f.SettledBy = findingID(by.Cause.String(), by.Subject, by.Number())
			if r.Cause == evidence.TapSilent {
				f.Severity = Notice
			} else {
				overBudget[by] = true
			}
		}
		all = append(all, f)
	}
	for _, f := range all {
		if overBudget[f.recorded] {
			f.Severity, f.Title = Warning, f.Title+" for longer than the accord allows"
		}
	}
	for _, e := range reading.Failed() {
		v := e.Verdicts()
		failed := func(outcome evidence.Outcome, n uint32, what string) {
			if n > 0 {
				f := newFinding(a, outcome.String(), "operator", e.Epoch)
				f.Kind, f.Epoch, f.Time = outcome.String(), e.Epoch, e.Time.UTC()
				f.Detail = fmt.Sprintf("%s of %s in epoch %d %s.", number(n), count(v.Challenges, "challenge"), e.Epoch, what)
				f.Samples, f.Detail = n, f.Detail+onLinks(f.links(e))
				if outcome == evidence.Mismatch && n == e.ByCredit.Mismatch {
					f.word(a, falseCredit)
				}
				all = append(all, f)
			}
		}
		failed(evidence.Mismatch, v.Mismatch, "ended in a mismatch")
		failed(evidence.RevealMissed, v.Missed, "ended in a missed reveal")
	}
	for _, e := range reading.Epochs {
		if v := e.Verdicts(); v.Unreplayed > 0 {
			f := newFinding(a, evidence.NotReplayable.String(), evidence.Inspection, e.Epoch)
			f.Kind, f.Epoch, f.Time = evidence.RevealMissed.String(), e.Epoch, e.Time.UTC()
			f.Detail = fmt.Sprintf("%s of %s in epoch %d could not be replayed.",
				number(v.Unreplayed), count(v.Challenges, "challenge"), e.Epoch)
			f.Samples, f.Detail = v.Unreplayed, f.Detail+onLinks(f.links(e))
			all = append(all, f)
		}
	}
	for _, over := range standing.ComputeFindings(a, reading.Epochs) {
		f := newFinding(a, standing.UnexplainedCompute, "operator", over.LastEpoch)
		f.Kind, f.Epoch, f.Time, f.Detail = standing.UnexplainedCompute, over.LastEpoch, over.Through, sentence(over.Detail())
		all = append(all, f)
	}
	for _, f := range all {
		f.noteCases(reading)
	}
	slices.Reverse(all)
	slices.SortStableFunc(all, func(a, b *Finding) int { return b.Time.Compare(a.Time) })
	if i := slices.IndexFunc(all, (*Finding).Undated); i >= 0 { // They have no time, and so came last.
		return slices.Concat(all[i:], all[:i])
	}
	return all
}

// Undated reports whether the replicas have yet to agree on the finding's date. It counts as the newest until then.
func (f *Finding) Undated() bool { return f.recorded != nil && f.recorded.Undated() }

func (f *Finding) isIn(p standing.Period) bool {
	if f.recorded != nil {
		return p.Has(f.recorded)
	}
	return p.Includes(f.Epoch)
}

// FindingList is a page of findings, newest first.
type FindingList struct {
	Findings []*Finding `json:"findings"`
	Total    int        `json:"total"`
	Next     string     `json:"next,omitempty"` // the query of the following page

	Subject string  `json:"-"` // the only subject that is listed, or ""
	Cause   string  `json:"-"` // the only cause that is listed, or ""
	Groups  []Group `json:"-"` // what the page shows if there is no such cause
}

func (q *query) findings() (any, error) {
	passes := func(parameter, value string) bool { return cmp.Or(q.FormValue(parameter), value) == value }
	all := slices.DeleteFunc(append([]*Finding{}, q.snapshot.findings...), func(f *Finding) bool {
		about := passes("subject", f.Subject) ||
			f.Samples > 0 && f.links(q.snapshot.Epoch(f.Epoch))[q.FormValue("subject")] > 0
		return !passes("kind", f.Kind) || !about || !passes("cause", f.Cause)
	})
	if len(all) == 0 && q.snapshot.Complete.IsZero() {
		return nil, errUnread
	}
	list := FindingList{Total: len(all), Cause: q.FormValue("cause"), Subject: q.FormValue("subject"), Groups: groups(all)}
	list.Findings, list.Next = paginate(q, all)
	return list, nil
}

// A Group is all the findings that have one cause, severity and handling, so that a hundred cannot bury another.
type Group struct {
	*Finding // the latest
	Count    uint64
	Since    time.Time
	Subjects []string
}

// groups gathers findings, which are given newest first. The most serious come first. It leaves out any that another of
// them settles.
func groups(findings []*Finding) (all []Group) {
	given := map[string]bool{}
	for _, f := range findings {
		given[f.ID] = true
	}
	for _, f := range findings {
		if given[f.SettledBy] {
			continue
		}
		i := slices.IndexFunc(all, func(g Group) bool {
			return g.Cause == f.Cause && g.Severity == f.Severity && g.Handling == f.Handling
		})
		if i < 0 {
			i, all = len(all), append(all, Group{Finding: f})
		}
		c := &all[i]
		c.Count, c.Since = c.Count+1, f.Time
		if !slices.Contains(c.Subjects, f.Subject) {
			c.Subjects = append(c.Subjects, f.Subject)
		}
	}
	slices.SortStableFunc(all, func(x, y Group) int {
		handlings := []string{"", inCase, explained}
		return cmp.Or(rank(x.Severity)-rank(y.Severity),
			slices.Index(handlings, x.Handling)-slices.Index(handlings, y.Handling))
	})
	return all
}

// Extent says how often the cause was found, and about whom if that is not only its latest subject.
func (c Group) Extent() string {
	about := choose(len(c.Subjects) > 1, ", about "+listNames(c.Subjects), "")
	if c.Undated() {
		return fmt.Sprintf("Found %s%s. The replicas have not yet agreed on a date.", count(c.Count, "time"), about)
	} else if c.Count == 1 {
		return "Found on " + date(c.Time) + "."
	}
	each := choose(c.HasFile(), "", ", in as many epochs,") // each of which may have many failed samples
	return fmt.Sprintf("Found %s%s between %s and %s%s.", count(c.Count, "time"), each, date(c.Since), date(c.Time), about)
}

// Tag returns the key in labels that marks a finding in a list.
func (f *Finding) Tag() string {
	return choose(f.Kind == standing.UnexplainedCompute, f.Kind, string(f.Severity))
}

// A Report is a finding with its evidence.
type Report struct {
	*Finding
	Wording
	Accord     wire.Hash   `json:"accord"`
	Like       uint64      `json:"like_it"`         // how many other findings have the same cause
	Challenges []Challenge `json:"challenges"`      // the first few challenges of a finding of failed verdicts
	More       int         `json:"more_challenges"` // how many more there are

	Cases []*Case  `json:"-"` // that list any of it
	Notes NoteList `json:"-"`
}

// HasFile reports whether the finding has a file of its own. Otherwise its evidence is its epoch's bundle.
func (f *Finding) HasFile() bool { return f.recorded != nil }

// reportChallenges limits the challenges in a report, so that it prints on one page. The bundle has
// the rest.
const reportChallenges = 5

func (q *query) finding() (*Finding, error) {
	i := slices.IndexFunc(q.snapshot.findings, func(f *Finding) bool { return f.ID == q.PathValue("id") })
	if i < 0 && q.snapshot.isPartial() {
		return nil, errUnread
	}
	if i < 0 {
		return nil, notFound("There is no such finding.")
	}
	return q.snapshot.findings[i], nil
}

// findingFile returns a finding with the facts behind it, for "tapseal verify".
func (q *query) findingFile() (any, error) {
	f, err := q.finding()
	if err != nil {
		return nil, err
	}
	if f.recorded == nil {
		return nil, notFound("The evidence for verdicts is their epoch's bundle.")
	}
	return file{"application/octet-stream", filename(f.ID), f.recorded.File(q.accord)}, nil
}

func filename(id string) string { return strings.ReplaceAll(id, "/", "-") + ".finding" }

func (q *query) report() (any, error) {
	f, err := q.finding()
	if err != nil {
		return nil, err
	}
	r := Report{Finding: f, Wording: wordings[f.Cause], Accord: q.accord.ID(), Challenges: []Challenge{}}
	r.Cases = NewCases(q.snapshot.Cases.About(f.ID), q.now)
	r.Notes = q.notes(func(on string) bool { return on == f.ID })
	for _, other := range q.snapshot.findings {
		if other != f && other.Cause == f.Cause {
			r.Like++
		}
	}
	if f.HasFile() || f.Kind == standing.UnexplainedCompute {
		return r, nil
	}
	e, err := q.evidence(f.Epoch)
	if err != nil {
		return nil, err
	}
	for i := range e.Challenges {
		switch {
		case !f.isOf(e.Challenges[i].Verdict()):
		case len(r.Challenges) < reportChallenges:
			r.Challenges = append(r.Challenges, e.challenge(i))
		default:
			r.More++
		}
	}
	return r, nil
}

// isOf reports whether the finding is the one that a verdict in its epoch belongs to.
func (f *Finding) isOf(verdict evidence.Reason) bool {
	return strings.HasPrefix(f.ID, evidence.Failure{Reason: verdict}.Cause()+"/")
}
