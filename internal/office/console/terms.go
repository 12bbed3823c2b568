package console

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/standing"
)

// This file has the view of the accord: its terms in plain words, its parties, and its amendments.

// Terms is the accord as it applies to the open epoch. Programs read the accord's file instead.
type Terms struct {
	*wire.Accord
	Policy     *wire.Policy
	Models     []wire.Model
	Began      time.Time // when epoch 1 did; zero until it is sealed
	Rules      []Rule
	Roles      []Role
	Amendments []Amendment // newest first
}

// A Rule is one term of the policy.
type Rule struct{ Name, Value, Means string }

// A Role says what the nodes of one role do.
type Role struct {
	Role        wire.Role
	Title, Does string
}

// An Amendment is a change to the terms, whose signatures by the operator and the office have been verified.
type Amendment struct {
	Number, From uint64
	InForce      bool
	Since        time.Time // zero if that is not known
	Changes      []string
}

var roles = []Role{
	{wire.Gateway, "The operator's gateways", "They run the models, and can talk only to taps and vaults."},
	{wire.Vault, "The operator's vaults", "They keep every answer, and hand over those that are challenged."},
	{wire.Tap, "Taps", "A sealed box on each link records every answer before its user gets it. Both sides trust them."},
	{wire.Replica, "Replicas", "Neutral parties keep the record, and a majority of them seals each epoch."},
	{wire.Checker, "Checkers", "Independent parties compute each challenged answer again. Two make a verdict."},
	{wire.Office, "The office", "It draws the challenges, verifies the evidence, and signs amendments."},
}

func (q *query) terms() (any, error) {
	a := q.accord.At(q.snapshot.Last() + 1)
	now := a.Latest()
	t := Terms{Accord: a, Policy: &now.Policy, Models: now.Models, Rules: rules(&now.Policy), Roles: roles}
	if first := q.snapshot.Epoch(1); first != nil {
		t.Began = q.snapshot.began(first)
	}
	for _, m := range slices.Backward(q.accord.Amendments()) {
		shown := Amendment{Number: m.Number, From: m.From, InForce: m.From <= q.snapshot.Last()+1, Changes: accord.DescribeLast(q.accord.At(m.From))}
		if before, err := q.snapshot.epoch(m.From - 1); err == nil {
			shown.Since = before.Time.UTC()
		}
		t.Amendments = append(t.Amendments, shown)
	}
	return t, nil
}

// rules puts a policy into words. The values are exact, unlike the console's other figures.
func rules(p *wire.Policy) []Rule {
	exact := func(d wire.Duration) string { return exactDuration(d.Duration) }
	volume := Rule{"Volume", "None declared", "Samples do not grow with the traffic, so filler can raise the amount of bad output that could hide."}
	if p.DeclaresVolume() {
		volume.Value = count(p.VolumeRequests, "request") + " and " + count(p.VolumeBytes, "byte")
		volume.Means = fmt.Sprintf("An epoch with more traffic gets more samples in proportion, up to %s.",
			number(p.MostSamples(p.Epoch.Duration)))
	}
	samples := Rule{"Samples", number(p.Samples),
		"At least this many challenges are drawn from an epoch of that length, if it had traffic."}
	if p.VolumeSamples > 0 {
		samples.Value = number(p.SamplesPerVolume())
		samples.Means = "This many challenges are drawn from the declared volume of traffic, and fewer from less."
	}
	capacity := Rule{"Capacity", "None declared", "Compute is not checked, so training would not be seen."}
	if c := p.Compute; c.Declared() {
		capacity.Value = count(c.Accelerators, standing.AcceleratorNoun(c))
		capacity.Means = fmt.Sprintf("Each can do %s multiply-adds a second. Answers may explain up to %s%% of their time, and up to %s%% may stay unexplained.",
			number(c.Rate), strconv.FormatFloat(100*c.ServedCap, 'g', 6, 64), strconv.FormatFloat(100*c.Budget, 'g', 6, 64))
		if c.EnginePercent > 0 {
			capacity.Means += fmt.Sprintf(" Engines may run on %d%% of them.", c.EnginePercent)
		}
	}
	schedule := Rule{"Release schedule", "None set", "Signalling through correct answers is not limited."}
	if s := p.Schedule; s.On() {
		schedule.Value = count(s.Bytes, "byte") + " every " + exact(s.Tick)
		schedule.Means = fmt.Sprintf("Taps send each answer at this rate. The operator's own stalls and cuts may come to %s on a link in an epoch.", count(s.Budget, "bit"))
	}
	window := exact(wire.Duration{Duration: max(p.Epoch.Duration, p.BudgetWindow.Duration)})
	inAll := " on a link in " + window + ", of " + count(p.UnansweredBudget, "byte") + " in all."
	return []Rule{
		{"Epoch", exact(p.Epoch), "Traffic is sealed this often."},
		samples, volume, capacity, schedule,
		{"Deadline", exact(p.Deadline), "If the operator reveals nothing for this long, all that it still owes count as missed."},
		{"Overdue", exact(p.Overdue), "A stage of the audit may be this late. A later seal or later reveals stop the service."},
		{"Grace", exact(p.Grace), "The replicas wait this long for the third checker's votes."},
		{"Giving up", exact(wire.Duration{Duration: evidence.GiveUpAfter(*p)}),
			"Checkers try to replay a sample for this long."},
		{"Epochs held", number(uint64(p.Hold)), fmt.Sprintf(
			"Their text is kept for follow-ups. One seal may open %d reserves.", evidence.FollowUpQuota(*p))},
		{"Patience", exact(wire.Duration{Duration: p.LongestWait()}),
			"The links serve for this much longer while the audit waits for the office or the checkers' engines."},
		{"Failed samples", exact(p.KeepFailed), "The operator erases their text after this long. Zero sets no term."},
		{"Receipt window", exact(p.ReceiptWindow), "Receipts can be looked up for this long after their epoch is finished."},
		{"Silence", exact(p.Silence), "A tap that goes unheard for longer has its lane closed."},
		{"Probes", "Every " + exact(p.Probe), "On average, each checker tests each link this often."},
		{"Largest request", count(p.MaxBody, "byte"), "Taps refuse a larger one."},
		{"Dropped fields", cmp.Or(string(p.Fields.Drop), "None"), "Taps ignore these in a request, and refuse any other that they do not know."},
		{"Longest answer", count(p.MaxTokens, "token"), "It must also end within " + exact(p.MaxAge) + "."},
		{"Gap budget", exact(p.GapBudget), "A link may be out for this long in " + window + "."},
		{"Crash budget", count(uint64(p.CrashBudget), "byte"),
			"At most once an hour, a link may leave this much more unanswered, as when a gateway crashes."},
		{"Restart budget", number(p.RestartBudget), "A tap may restart this many times in " + window + "."},
		{"Refusal budget", count(p.RefusalBudget, "request"), "The operator may refuse this many" + inAll},
		{"Abort budget", count(p.AbortBudget, "answer"), "The operator may cut this many short" + inAll},
	}
}
