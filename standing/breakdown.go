package standing

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file says where the failures are: on which links, in which models and profiles, and when.

// A Dimension is what a breakdown divides the samples by.
type Dimension string

const (
	ByLink    Dimension = "link"
	ByModel   Dimension = "model"
	ByProfile Dimension = "profile"
)

func (d Dimension) parts(e *evidence.Summary) []evidence.Part {
	switch {
	case d == ByLink:
		return e.Where.Links
	case d == ByModel:
		return e.Where.Models
	case len(e.Where.Profiles) > 0:
		return e.Where.Profiles
	}
	unnamed := slices.Clone(e.Where.Models) // An old epoch's votes name no profile.
	for i := range unnamed {
		unnamed[i].Name = ""
	}
	return unnamed
}

func (d Dimension) of(f evidence.Failure) string {
	switch d {
	case ByModel:
		return f.Model
	case ByProfile:
		return f.Profile
	}
	return f.Tap
}

// A Rate is how many of some samples were violations.
type Rate struct {
	Checked uint64  `json:"checked"` // those that matched or failed
	Failed  uint64  `json:"failed"`
	Rate    float64 `json:"rate"`
}

func (r *Rate) add(checked, failed uint32) {
	r.Checked, r.Failed = r.Checked+uint64(checked), r.Failed+uint64(failed)
	r.Rate = float64(r.Failed) / float64(max(r.Checked, 1))
}

// A Tally counts the samples of one place. Follow-ups are apart, since the office chose where they fell.
type Tally struct {
	Requests   uint64 `json:"requests"` // 0 but for a link, since only a sample shows what answered
	Routine    Rate   `json:"routine"`
	FollowUp   Rate   `json:"follow_up"`
	Unreplayed uint64 `json:"not_replayable"`
	Pending    uint64 `json:"pending"`
}

func (t *Tally) addPart(p evidence.Part) {
	t.Requests, t.Pending = t.Requests+p.Requests, t.Pending+uint64(p.Pending)
	t.Routine.add(p.Match, 0)
	t.FollowUp.add(p.FollowUpMatch, 0)
}

func (t *Tally) addFailure(f evidence.Failure) {
	switch {
	case f.Reason == evidence.NotReplayable:
		t.Unreplayed++
	case f.By == wire.ByFollowUp:
		t.FollowUp.add(1, 1)
	default:
		t.Routine.add(1, 1)
	}
}

// Failed counts the violations of both kinds.
func (t Tally) Failed() uint64 { return t.Routine.Failed + t.FollowUp.Failed }

// A Step is a tally of some epochs in a row.
type Step struct {
	First uint64    `json:"first_epoch"`
	Last  uint64    `json:"through_epoch"`
	Ended time.Time `json:"ended"`
	Tally
}

// A Place is one link, model or profile, over a whole period.
type Place struct {
	Name  string `json:"name"`
	Label string `json:"label,omitempty"` // see [LabelProfiles]
	Step

	// These are how many of its requests would fail, from the routine samples by request, as in an [Estimate]. The bound
	// holds for each place by itself.
	About   uint64 `json:"bad_requests_about"`
	AtLeast uint64 `json:"bad_requests_at_least"`

	Trend []Step `json:"trend"` // the same steps for every place, oldest first
}

// Breakdown returns every place that had traffic or samples in some epochs, with the most failures first. A trend has
// at most the given number of steps, which must be positive.
func Breakdown(epochs []*evidence.Summary, by Dimension, steps int) []*Place {
	if len(epochs) == 0 {
		return []*Place{}
	}
	stepOf := func(run []*evidence.Summary) Step {
		last := run[len(run)-1]
		return Step{First: run[0].Epoch, Last: last.Epoch, Ended: last.Time.UTC()}
	}
	var trend []Step
	length := (len(epochs)-1)/steps + 1
	for run := range slices.Chunk(epochs, length) {
		trend = append(trend, stepOf(run))
	}
	places := map[string]*Place{}
	place := func(name string) *Place {
		p := places[name]
		if p == nil {
			p = &Place{Name: name, Step: stepOf(epochs), Trend: slices.Clone(trend)}
			places[name] = p
		}
		return p
	}
	for i, e := range epochs {
		for _, part := range by.parts(e) {
			p := place(part.Name)
			p.addPart(part)
			p.Trend[i/length].addPart(part)
		}
		for _, f := range e.Where.Failed {
			p := place(by.of(f))
			p.addFailure(f)
			p.Trend[i/length].addFailure(f)
		}
	}
	estimatePlaces(places, epochs, by)
	sorted := slices.AppendSeq([]*Place{}, maps.Values(places))
	slices.SortFunc(sorted, func(x, y *Place) int { // The length puts tap-9 before tap-10.
		return cmp.Or(cmp.Compare(y.Failed(), x.Failed()), len(x.Name)-len(y.Name), cmp.Compare(x.Name, y.Name))
	})
	return sorted
}

// LabelProfiles gives the places that are profiles a short form of their digests, with what a person knows each by.
func LabelProfiles(a *wire.Accord, places []*Place) []*Place {
	for digest, m := range a.Profiles() {
		if i := slices.IndexFunc(places, func(p *Place) bool { return p.Name == digest.String() }); i >= 0 {
			about := slices.DeleteFunc([]string{m.Name, m.Engine, m.Hardware}, func(s string) bool { return s == "" })
			places[i].Label = places[i].Name[:12] + " (" + strings.Join(about, ", ") + ")"
		}
	}
	return places
}

// estimatePlaces is [EstimateIn] for each place. A bad request is as likely to be drawn wherever it is, so the epochs'
// own densities apply.
func estimatePlaces(places map[string]*Place, epochs []*evidence.Summary, by Dimension) {
	var sampled []Sampled
	failed, known, about := map[string]uint64{}, map[string]uint64{}, map[string]float64{}
	for _, e := range epochs {
		s, v := SampledIn(e, wire.ByRequest), e.ByRequest
		if s.Samples > 0 {
			sampled = append(sampled, s)
		}
		for _, f := range e.Where.Failed {
			if f.By != wire.ByRequest || f.Reason == evidence.NotReplayable {
				continue
			}
			failed[by.of(f)]++
			about[by.of(f)] += float64(s.Population) / float64(v.Match+v.Mismatch+v.Missed)
			if f.NewAnswer {
				known[by.of(f)]++
			}
		}
	}
	for name, n := range failed {
		p := places[name]
		p.AtLeast = max(known[name], uint64(leastBad(sampled, leastExpected(n))))
		p.About = max(p.AtLeast, uint64(math.Round(about[name])))
		if p.Requests > 0 {
			p.AtLeast, p.About = min(p.AtLeast, p.Requests), min(p.About, p.Requests)
		}
	}
}
