package standing

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file judges the sites of a roster as one. Each claim's state is that of the worst site, and is never an average.
// The bounds are made afresh from all the sites' epochs, up to one cut. Start at [AssessSites].

// A Site is one site's part in an [AllSites].
type Site struct {
	Name string `json:"name"`
	Standing

	// Silent says that the site's evidence may be incomplete or out of date, so that its traffic is not known.
	Silent bool `json:"silent,omitempty"`

	Accord *wire.Accord        `json:"-"` // nil only if it is silent, and has no epochs
	Epochs []*evidence.Summary `json:"-"` // those of the period
	Age    time.Duration       `json:"-"` // how long ago the last of them was cut

	// Present is what the replicas' clocks showed when the site was last read, or zero if it is no longer running.
	Present time.Time `json:"-"`
}

// Why returns the first sentence of the reason for the site's standing.
func (s Site) Why() string {
	first, _, _ := strings.Cut(strings.Replace(s.Because, ". ", ".\n", 1), "\n")
	return first
}

// Requests says how many requests the site is known to have had.
func (s Site) Requests() string {
	switch c := s.Claims.Answers; {
	case !s.Silent && c.Unread == 0:
		return FormatNumber(c.Requests)
	case c.Requests == 0:
		return "not known"
	default:
		return "at least " + FormatNumber(c.Requests)
	}
}

// UnreadSite returns a site of which nothing is known, for a reason that is a sentence.
func UnreadSite(name, reason string) Site {
	s := Site{Name: name, Silent: true}
	s.NotChecked, s.Claims.Answers.BadShare = []string{}, 1
	s.Claims.Compute.Unproved, s.Claims.Compute.Unexplained = 1, 1
	for _, c := range s.Claims.All() {
		*c.Claim = Claim{Unconfirmed, reason}
	}
	s.conclude(reason)
	return s
}

// AllSites is the standing of several sites together. Where its claims give the number of an epoch, that is the
// highest at any site.
type AllSites struct {
	Standing
	Sites  map[string]Compliance `json:"sites"`
	BySite []Site                `json:"by_site"`      // worst first
	Cut    time.Time             `json:"cut,omitzero"` // the date of the last seal that the bounds cover
}

// ClockSpread is how far apart the sites' presents may be, by their replicas' clocks and as the reader last saw them.
const ClockSpread = time.Minute

// AssessSites combines the sites' standings, which [Assess] has made for one period.
func AssessSites(sites []Site) AllSites {
	sites = slices.Clone(sites)
	slices.SortStableFunc(sites, func(x, y Site) int { return cmp.Compare(y.rank(), x.rank()) })
	all := AllSites{Sites: map[string]Compliance{}, BySite: append([]Site{}, sites...)}
	for _, s := range sites {
		all.Sites[s.Name] = s.Overall
	}
	var due [][]*evidence.Summary
	due, all.Cut = dueAtAllSites(sites)
	all.Claims = Claims{answersAtAllSites(sites, due), coverageAtAllSites(sites), computeAtAllSites(sites, due),
		channelsAtAllSites(sites)}
	all.setUnsure(slices.ContainsFunc(sites, func(s Site) bool { return s.Claims.Answers.Unsure }))
	together := all.Claims
	for i, c := range all.Claims.All() {
		if worst := worstClaim(sites, i); worst.State != Holds || c.State == "" {
			*c.Claim = worst
		}
	}
	all.conclude(doubtAtAllSites(sites))
	for i, c := range together.All() {
		if c.State == "" && c.Because != "" {
			all.Claims.All()[i].Because += " " + c.Because
		}
	}
	all.Explained = doubtAtAllSites(sites) == "" && sites[0].Explained
	for _, s := range sites {
		all.Open += s.Open
		inOrder := s.Grade != GradeViolation && s.Grade != GradeOverBudget && s.Claims.Compute.shortfalls == 0
		all.Explained = all.Explained && !s.Silent && !s.unseen && (s.Explained || inOrder)
	}
	return all
}

// rank is higher for a site that an inspector should look at sooner.
func (s *Site) rank() int {
	switch {
	case s.Overall == NotCompliant && !s.Explained:
		return 6
	case s.Overall == NotCompliant:
		return 5
	case s.Grade == GradeOverBudget:
		return 4
	case s.Silent:
		return 3
	case !s.Overall.InOrder():
		return 2
	case s.Grade == AnswersOnly:
		return 1
	}
	return 0
}

// worstClaim returns the i-th claim of the first site at which that is worst, and names the others at which it is as
// bad.
func worstClaim(sites []Site, i int) Claim {
	for _, state := range []ClaimState{Violated, Unconfirmed, NotChecked, Holds} {
		var names, reasons []string
		for _, s := range sites {
			if c := s.Claims.All()[i]; c.State == state {
				names, reasons = append(names, s.Name), append(reasons, c.Because)
			}
		}
		fullest := 0 // Cautions make a reason longer.
		for k := range reasons {
			if len(reasons[k]) > len(reasons[fullest]) {
				fullest = k
			}
		}
		switch {
		case len(reasons) == 0:
		case len(slices.Compact(slices.Clone(reasons))) == 1 && len(names) == len(sites) && state != Violated:
			return Claim{state, reasons[0]}
		case state == Holds:
			return Claim{state, "This holds at every site. " + names[fullest] + ": " + reasons[fullest]}
		case len(names) == 1:
			return Claim{state, names[0] + ": " + reasons[0]}
		default:
			return Claim{state, names[0] + ": " + reasons[0] + " See also " + evidence.ListNames(names[1:]) + "."}
		}
	}
	return Claim{Unconfirmed, noSites}
}

const noSites = "No site was inspected in this period."

// doubtAtAllSites is like [Evidence.Doubt].
func doubtAtAllSites(sites []Site) string {
	var silent []string
	var running []Site
	for _, s := range sites {
		s.Present = cmp.Or(s.Present, s.present())
		if s.Silent {
			silent = append(silent, s.Name)
		} else if !s.Present.IsZero() {
			running = append(running, s)
		}
	}
	slices.SortFunc(running, func(x, y Site) int { return x.Present.Compare(y.Present) })
	switch n := len(running); {
	case len(sites) == 0:
		return noSites
	case len(silent) > 0:
		return "The record of " + evidence.ListNames(silent) + " cannot all be read. Nothing bounds the rest of that " +
			"traffic, so the amounts cover only what was read before."
	case n > 0 && running[n-1].Present.Sub(running[0].Present) > ClockSpread:
		return fmt.Sprintf("The replicas' clocks at %s are %s ahead of those at %s, so their epochs cannot be put in order.",
			running[n-1].Name, spell(running[n-1].Present.Sub(running[0].Present)), running[0].Name)
	}
	return ""
}

// present returns the date up to which the site has been read, or zero if the period will get no more of its epochs.
func (s *Site) present() time.Time {
	if s.Range.Ended {
		return time.Time{}
	}
	return s.Claims.Coverage.Through
}

// dueAtAllSites returns the epochs of each site that the bounds must cover, and the date of the last.
//
// It applies the rule of [Due] once, to all the epochs in the order of their seals. To apply it at each site would give
// a false bound: the operator sees the draws, and could delay only the sites at which it was caught.
func dueAtAllSites(sites []Site) (due [][]*evidence.Summary, cut time.Time) {
	type dated struct {
		at    time.Time
		site  int
		epoch *evidence.Summary // nil for the open one, which may have been sealed since the site was read
		stage stage
	}
	var epochs []dated
	for i, s := range sites {
		var at time.Time
		if s.Silent { // Its verdicts may never come, so all that it lacks is overdue.
			s.Age = math.MaxInt64
		}
		for k, stage := range stages(s.Accord, s.Epochs, s.Age) {
			if e := s.Epochs[k]; !e.Unverified && e.Time.After(at) {
				at = e.Time
			}
			epochs = append(epochs, dated{at, i, s.Epochs[k], stage})
		}
		if present := s.present(); !s.Silent && !present.IsZero() {
			epochs = append(epochs, dated{slices.MaxFunc([]time.Time{at, present}, time.Time.Compare), i, nil, checking})
		}
	}
	slices.SortStableFunc(epochs, func(x, y dated) int { return x.at.Compare(y.at) })
	all := make([]stage, len(epochs))
	for i, e := range epochs {
		all[i] = e.stage
	}
	due = make([][]*evidence.Summary, len(sites))
	for _, e := range epochs[:countDue(all)] {
		if e.epoch != nil {
			due[e.site], cut = append(due[e.site], e.epoch), e.at.UTC()
		}
	}
	return due, cut
}

// Each of the four functions below returns a claim's figures. Its Because is what must be said beside the sites' own
// reasons. Its State is unconfirmed if the claim cannot hold for the sites together, and otherwise empty.

func answersAtAllSites(sites []Site, due [][]*evidence.Summary) (c AnswersClaim) {
	if c.measure(due...) == 0 {
		c.Claim = Claim{Unconfirmed, nothingChecked}
	}
	c.OnlyEarlier = slices.ContainsFunc(sites, func(s Site) bool { return s.Claims.Answers.OnlyEarlier }) &&
		!slices.ContainsFunc(sites, func(s Site) bool { return s.Claims.Answers.State == Violated && !s.Claims.Answers.OnlyEarlier })
	var policies []*wire.Policy
	for i, s := range sites {
		c.await(s.Epochs[len(due[i]):])
		if s.Silent {
			c.BadShare = 1
		}
		if len(due[i]) > 0 {
			policies = append(policies, &s.Accord.InForce(lastOf(due[i])).Policy)
		}
	}
	if c.State == "" && slices.ContainsFunc(policies, func(p *wire.Policy) bool { return !SameDensity(p, policies[0]) }) {
		c.Because = "The sites do not share one density of samples, so the bound is that of the most thinly sampled."
	}
	return c
}

// SameDensity reports whether two policies sample traffic in one proportion, with no floor.
func SameDensity(p, q *wire.Policy) bool {
	per := func(p *wire.Policy) [2]float64 {
		n := float64(p.VolumeSamples)
		return [2]float64{float64(p.VolumeRequests) / n, float64(p.VolumeBytes) / n}
	}
	return p.VolumeSamples > 0 && q.VolumeSamples > 0 && per(p) == per(q)
}

func coverageAtAllSites(sites []Site) CoverageClaim {
	c := CoverageClaim{Links: []LinkCoverage{}}
	for _, s := range sites {
		own := &s.Claims.Coverage
		c.UnrecordedSeconds = max(c.UnrecordedSeconds, own.UnrecordedSeconds)
		if !own.From.IsZero() && (c.From.IsZero() || own.From.Before(c.From)) {
			c.From = own.From
		}
		if own.Through.After(c.Through) {
			c.Through = own.Through
		}
		for _, l := range own.Links {
			l.Tap = s.Name + "/" + l.Tap
			c.Links = append(c.Links, l)
		}
	}
	return c
}

// computeAtAllSites adds up the sites' hours. Idle work can be done at any site, so an operator can gather what all the
// budgets allow at one.
func computeAtAllSites(sites []Site, due [][]*evidence.Summary) ComputeClaim {
	c := ComputeClaim{ComputeAccount: ComputeAccount{Unproved: 1, Unexplained: 1, Closed: true}}
	var sampled []Sampled
	unbounded := func(_ float64, epochs ...Sampled) Assurance { // There is one bound on bad credit, for all the sites.
		sampled = append(sampled, epochs...)
		return Assurance{}
	}
	var toleratedHours, accelerators float64
	whole := true
	for i, s := range sites {
		own := &s.Claims.Compute
		whole = whole && !s.Silent && own.State != NotChecked
		c.EpochsOverBudget += own.EpochsOverBudget
		if own.OverBudgetAt > c.OverBudgetAt {
			c.OverBudgetAt, c.Over = own.OverBudgetAt, own.Over
		}
		c.Worst = worst([]ComputeAccount{c.Worst, own.Worst})
		if own.FirstEpoch == 0 {
			whole = false
			continue
		}
		part := account(s.Accord, unbounded, nil, Period{First: own.FirstEpoch}.Of(due[i]))
		if part.CapacityHours == 0 {
			whole = false
			continue
		}
		c.FirstEpoch, c.LastEpoch = max(c.FirstEpoch, part.FirstEpoch), max(c.LastEpoch, part.LastEpoch)
		c.Closed, c.Imitated = c.Closed && part.Closed, c.Imitated || part.Imitated
		c.Banded = c.Banded || part.Banded
		c.CapacityHours += part.CapacityHours
		c.ClaimedHours += part.ClaimedHours
		c.drawnHours += part.drawnHours
		c.ServedHours += part.ServedHours
		c.OverCapHours += part.OverCapHours
		c.UnprovedHours += part.UnprovedHours
		c.UnexplainedHours += part.UnexplainedHours
		c.OtherWorkHours += part.UnprovedHours + own.OtherWorkHours - own.UnprovedHours
		toleratedHours += part.Budget * part.CapacityHours
		accelerators += part.CapacityHours / part.length.Hours()
	}
	c.ByCredit = EstimateIn(slices.Concat(due...), wire.ByCredit)
	if c.CapacityHours == 0 {
		return c
	}
	c.Budget = toleratedHours / c.CapacityHours
	c.Missing = min((c.UnexplainedHours+c.badPerFailure()*c.ByCredit.About*c.ClaimedHours)/c.CapacityHours, 1)
	badHours := c.badPerFailure() * c.drawnHours * AssureAlways(StandingConfidence, sampled...).Share
	for _, hours := range []*float64{&c.UnprovedHours, &c.UnexplainedHours, &c.OtherWorkHours} {
		*hours = min(*hours+badHours, c.CapacityHours)
	}
	where := "the sites that are accounted for"
	if whole {
		where = "all the sites"
		c.Unproved, c.Unexplained = c.UnprovedHours/c.CapacityHours, c.UnexplainedHours/c.CapacityHours
	}
	c.Because = fmt.Sprintf("At %s, up to %s of %s %s are unexplained. "+
		"That is the whole time of %s %ss, which could all be at one site.",
		where, FormatHours(c.UnexplainedHours), FormatHours(c.CapacityHours), c.Unit(),
		FormatHours(accelerators*c.UnexplainedHours/c.CapacityHours), acceleratorNoun(c.Imitated))
	return c
}

func channelsAtAllSites(sites []Site) (c ChannelsClaim) {
	add := func(sum *uint64, bits uint64) { *sum = roundUpBits(float64(*sum) + float64(bits)) }
	for _, s := range sites {
		own := &s.Claims.Channels
		add(&c.ChoiceBits, own.ChoiceBits)
		add(&c.SteeringBits, own.SteeringBits)
		add(&c.OwnBits, own.OwnBits)
		add(&c.ReplyBits, own.ReplyBits)
		c.Through, c.Seconds = max(c.Through, own.Through), max(c.Seconds, own.Seconds)
	}
	return c
}
