package register

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/parallel"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/standing"
)

// This file is the one place that says which sites a period has, and which of their epochs. The register, the commands,
// the report and the dossier all come here. Every site of the roster is in every period, unless its record shows that
// it was not there. The roster's word alone leaves out only a site that has left and no longer answers.

// judge leaves out any site whose view is nil. stale says why a view may be out of date, as [recount.Reading.Doubt]
// does.
func judge(roster evidence.Roster, views []*View, p recount.Span, now time.Time, stale func(*View) string) *Judgement {
	edition := roster.Latest()
	j := &Judgement{
		RosterID: roster.ID().String(), Edition: len(roster), Digest: edition.Digest(), Roster: roster,
		Views: map[string]*View{}, Others: map[string]*View{}, Parts: map[string]*recount.Judgement{},
	}
	q := question{p, edition.Sites, now, now.Round(0)}
	for _, v := range views {
		if v == nil || stale(v) != "" {
			continue
		}
		if present := v.present(now); !present.IsZero() && present.Before(q.today) {
			q.today = present
		}
	}
	judged := make([]*part, len(views))
	parallel.Each(views, func(i int, v *View) {
		if v != nil {
			judged[i] = v.judge(edition.Sites[i], q, stale(v))
		}
	})
	var sites []standing.Site
	for i, s := range judged {
		if s != nil {
			sites, j.Views[s.Name] = append(sites, s.Site), views[i]
			if s.Accord != nil {
				context := recount.Context{Witnessed: views[i].Witnessed}
				j.Parts[s.Name] = s.reading.Judgement(s.Accord, s.Standing, p.Start(now), p.To, context)
			}
		} else if views[i] != nil {
			j.Others[edition.Sites[i].Name] = views[i]
		}
	}
	j.AllSites = standing.AssessSites(sites)
	j.gatherCautions()
	return j
}

// A part is a site's standing, with the reading of the history that gave it.
type part struct {
	standing.Site
	reading *recount.Reading
}

// gatherCautions gives the judgement of all the sites each caution that their own judgements have, but for those about
// scope, which [standing.AllSites.Cut] stands for. A site that the period lacks gets one if it has a violation.
func (j *Judgement) gatherCautions() {
	var cautions []recount.Caution
	sites := map[recount.Caution][]string{}
	for _, name := range slices.Sorted(maps.Keys(j.Parts)) {
		for _, c := range j.Parts[name].Cautions {
			if c.Kind != recount.Scope && sites[c] == nil {
				cautions = append(cautions, c)
			}
			sites[c] = append(sites[c], name)
		}
	}
	slices.SortStableFunc(cautions, func(x, y recount.Caution) int { return cmp.Compare(x.Kind, y.Kind) })
	for _, c := range cautions {
		j.Cautions = append(j.Cautions, strings.Join(sites[c], ", ")+": "+c.Text)
	}
	for _, name := range slices.Sorted(maps.Keys(j.Others)) {
		v := j.Others[name]
		carries := v.Accord != nil && v.Accord.Loss() != nil && v.Accord.Loss().Violations > 0
		if carries || slices.ContainsFunc(v.histories(), func(r *recount.Reading) bool { return r.Violations() > 0 }) {
			j.Cautions = append(j.Cautions, "Outside this period, the record of "+name+" holds a violation.")
		}
	}
}

// A question is a span, and when it was asked about.
type question struct {
	recount.Span
	sites []evidence.Site
	now   time.Time // by the reader's clock

	// today is the earliest date that the reader's clock or any running site's shows. Only dates can tell how long ago a
	// silent site was last heard, and no one clock that is fast may push its violation out of a period.
	today time.Time
}

// present returns what the site's clocks show at the reader's time now, or zero if it has never been read.
func (v *View) present(now time.Time) time.Time {
	t := v.Observed.Timeline
	if len(t) == 0 {
		return time.Time{}
	} else if v.Testified {
		return t[len(t)-1].End
	}
	return t[len(t)-1].End.Add(now.Sub(v.Observed.At))
}

// judge returns a site's part in the standing of a period, or nil if it was not there then.
func (v *View) judge(s evidence.Site, q question, stale string) *part {
	period := v.Period(q.Span, q.now)
	if stale != "" {
		if t := v.Observed.Timeline; len(t) > 0 && t[len(t)-1].Epoch <= v.Last() && !v.Testified {
			v = new(*v) // It fell silent just after a seal, and that epoch must not seem to go on for ever.
			v.Reading = v.SetAside()
		}
		period = v.Period(q.Span, q.today)
	}
	early := v.unknown == nil && v.hadNotJoined(s, q) && !v.hadReplacedIn(q)
	if early && period.Ended && period.Last == 0 {
		return nil
	}
	var present time.Time
	if stale == "" && !s.HasLeft() {
		present = v.present(q.now)
	}
	if v.unknown == nil && s.HasLeft() {
		d := departure{View: v, site: s}
		if stale == "" { // Later epochs have no say, since a dossier of the period would lack them.
			d.known = standing.Period{Ended: period.Ended, Last: period.Last}
		}
		last := d.lastEpoch()
		if d.hadLeft(last, q, period, stale != "") && !v.hadReplacedIn(q) {
			return nil
		}
		if d.isFinished(last) {
			stale = ""
			if !period.Ended || period.Last > last {
				period.Ended, period.Last = true, last
			}
		}
	}
	if v.Accord == nil {
		return &part{standing.UnreadSite(s.Name, fmt.Sprintf("Nothing can be read of this site: %v.", v.Err)), v.Reading}
	}
	if v.unknown != nil {
		stale = strings.TrimSpace(fmt.Sprintf("What was kept of this site cannot be read: %v. %s", v.unknown, stale))
	}
	if len(v.Replaced) > 0 {
		stale = strings.TrimSpace(twoHistories + " " + stale)
	}
	site := v.assess(s, v.Reading, period, stale, v.uninspected(s, q, period))
	site.Present = present
	if early && site.Overall != standing.NotCompliant && site.Grade != standing.GradeOverBudget {
		return nil
	}
	for _, r := range v.Replaced {
		if earlier := v.assess(s, r, r.Period(q.Span, q.today), stale, ""); earlier.Overall == standing.NotCompliant {
			return earlier
		}
	}
	return site
}

const twoHistories = "This site's replicas have signed two histories, so it can pass only under a successor accord."

func (v *View) assess(s evidence.Site, r *recount.Reading, p standing.Period, stale, doubt string) *part {
	site := standing.Site{
		Name: s.Name, Standing: r.Assess(v.Accord, p, strings.TrimSpace(stale+" "+doubt)), Silent: stale != "",
		Accord: v.Accord, Epochs: p.Of(r.Epochs),
	}
	if n := len(site.Epochs); n > 0 {
		site.Age = r.Timeline().Age(site.Epochs[n-1].Epoch)
	}
	return &part{site, r}
}

// hadNotJoined reports whether a site that has been read joined the roster after a period. A successor stands
// for its predecessor's lost time, unless that is in the roster itself.
func (v *View) hadNotJoined(s evidence.Site, q question) bool {
	if len(v.Observed.Timeline) == 0 || q.To.IsZero() || q.To.After(s.Joined) {
		return false
	}
	return !slices.ContainsFunc(evidence.EndedBy(v.Accord.Loss()), func(lost wire.Hash) bool {
		return !slices.ContainsFunc(q.sites, func(other evidence.Site) bool { return other.Accord == lost })
	})
}

// hadReplacedIn reports whether a history that the site has replaced has any epoch in a period.
func (v *View) hadReplacedIn(q question) bool {
	return slices.ContainsFunc(v.Replaced, func(r *recount.Reading) bool {
		return slices.ContainsFunc(r.Period(q.Span, q.today).Of(r.Epochs), isDated)
	})
}

// isDated is false for an epoch that was listed just before its site fell silent, and whose seal was never fetched.
// Such an epoch seems to be in every later period.
func isDated(e *evidence.Summary) bool { return !e.Unverified || e.Drawn }

// uninspected returns a sentence if a period has some time in which the site was in the roster, but its inspection had
// not begun. The parties' clocks may differ from the site's by as much as those of two sites.
func (v *View) uninspected(s evidence.Site, q question, p standing.Period) string {
	first := v.Observed.Timeline.At(1)
	if first == nil || !p.Includes(1) || s.Joined.IsZero() || first.Start.Sub(s.Joined) <= standing.ClockSpread ||
		!q.Start(v.present(q.now)).Before(first.Start) {
		return ""
	}
	return fmt.Sprintf("This site joined the roster on %s UTC, but its inspection began only on %s UTC.",
		s.Joined.UTC().Format(time.DateTime), first.Start.UTC().Format(time.DateTime))
}

// A departure is a site that has left, by the roster.
type departure struct {
	*View
	site  evidence.Site
	known standing.Period // the epochs by which to tell whether it really has
}

// lastEpoch returns the last epoch that counts at a site which has left. That is the roster's, unless the compute of a
// later one is in doubt, from while the site was still in the roster. Earlier rules let its nodes stop before
// it left, so under those only a finding counts.
func (d departure) lastEpoch() uint64 {
	last := d.site.LastEpoch
	if d.Last() <= last {
		return last
	}
	_, first := d.Observed.Timeline.Needs(d.Accord, standing.Period{First: last + 1})
	epochs := standing.Period{First: first}.Of(d.known.Of(d.Epochs))
	later := slices.IndexFunc(epochs, func(e *evidence.Summary) bool { return !e.Unverified && e.Time.After(d.site.Left) })
	if later >= 0 {
		epochs = epochs[:later]
	}
	for _, doubt := range standing.ComputeDoubts(d.Accord, epochs) {
		bound := d.Epoch(doubt.LastEpoch).Rules.Since(wire.Format5Rules) || doubt.SuggestsTraining()
		if doubt.Closed && bound || d.wasLongBefore(doubt.LastEpoch) {
			last = max(last, doubt.LastEpoch)
		}
	}
	for _, e := range epochs {
		if !e.Closed() && d.wasLongBefore(e.Epoch) { // It has no account to doubt.
			last = max(last, e.Epoch)
		}
	}
	if n := len(epochs); n > 0 && (later >= 0 || !d.known.Ended) && d.wasLongBefore(epochs[n-1].Epoch) {
		last = max(last, epochs[n-1].Epoch+1) // Nothing was sealed meanwhile.
	}
	return last
}

// wasLongBefore reports whether an epoch accounts for compute under the current rules, and should have had its verdicts
// and its successor before the site left.
func (d departure) wasLongBefore(epoch uint64) bool {
	p, e := d.Accord.InForce(epoch+1).Policy, d.Epoch(epoch)
	usual := max(p.Epoch.Duration, p.Deadline.Duration+p.Overdue.Duration) + standing.ClockSpread
	return p.Compute.Declared() && e.Rules.Since(wire.Format5Rules) && !e.Unverified && d.site.Left.Sub(e.Time) > usual
}

// ErrUnjudged means that it is too soon to say whether a site may leave.
var ErrUnjudged = errors.New("the epoch in which it leaves has yet to be judged")

// CheckMayLeave returns an error unless the site is known to have kept to any budget for compute since the date on
// which its entry has it leave.
func (v *View) CheckMayLeave(s evidence.Site) error {
	accounted := v.Accord == nil || v.Accord.InForce(s.LastEpoch+1).Policy.Compute.Declared()
	if accounted && v.Doubt(time.Now()) != "" {
		return fmt.Errorf("%s cannot be read, so it may have been over its budget for compute since this proposal", s.Name)
	}
	counted := departure{View: v, site: s}.lastEpoch()
	if e := v.Epoch(counted); counted > s.LastEpoch && e != nil && !e.Closed() {
		return fmt.Errorf("the verdicts of %s are overdue, so its compute in epoch %d is unknown", s.Name, counted)
	}
	judged := slices.ContainsFunc(v.Epochs, func(e *evidence.Summary) bool { return e.Time.After(s.Left) && e.Archived() })
	s.Left = v.present(time.Now())
	if last := (departure{View: v, site: s}).lastEpoch(); last > counted {
		return fmt.Errorf("%s was over its budget for compute in epoch %d, after this proposal: have it proposed again",
			s.Name, last)
	}
	if accounted && !judged && counted == s.LastEpoch { // Otherwise its record already ends in doubt.
		return fmt.Errorf("%s: %w", s.Name, ErrUnjudged)
	}
	return nil
}

// hadLeft reports whether a site had stopped before a period, after its last epoch.
func (d departure) hadLeft(last uint64, q question, p standing.Period, silent bool) bool {
	switch {
	case !silent:
		return p.First > last && !d.servedAfter(p.First-1)
	case d.servedAfter(last):
		return false
	case d.isFinished(last):
		return p.First > last
	}
	counts := func(e *evidence.Summary) bool { return isDated(e) && e.Epoch <= last }
	return q.Start(q.today).After(d.site.Left) && !slices.ContainsFunc(p.Of(d.Epochs), counts)
}

// servedAfter reports whether any epoch after the given one is known to have had output, whether recorded or
// concealed, or has a challenge that leaving must not undo. An epoch with no output can have follow-ups and credit.
func (d departure) servedAfter(epoch uint64) bool {
	later := func(n uint64) bool { return n > epoch && d.known.Includes(n) }
	matters := func(e *evidence.Summary) bool {
		return later(e.Epoch) && (e.Totals.HasOutput() || e.Failures() > 0 || e.FollowUps.Match < e.FollowUps.Challenges)
	}
	concealed := func(f *evidence.Finding) bool {
		return later(f.Epoch) && (f.Kind() == "concealment" || f.Cause == evidence.BypassUnproven)
	}
	return slices.ContainsFunc(d.Epochs, matters) || slices.ContainsFunc(d.Findings, concealed) ||
		slices.ContainsFunc(d.Holes(), later)
}

// isFinished reports whether a site has left in good order, so that its replicas are no longer needed: its last epoch
// is final, and the next shows that it had stopped.
func (d departure) isFinished(last uint64) bool {
	next := d.Epoch(last + 1)
	return d.Range.Skip+uint64(d.Archived) >= last && next != nil && !next.Unverified && !d.servedAfter(last)
}
