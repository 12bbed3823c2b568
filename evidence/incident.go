package evidence

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// This file has the facts that replicas sign when something goes wrong, and [Findings], by which each reader works out
// what they amount to. One replica's word shows nothing. The replicas agree only on each finding's date: see [Timing].

// A Measurement is what one replica saw of a topic by its own clocks: when it began, and for how long the next move was
// the subject's. The replica signs a fuller version while the wait goes on. A measurement of a topic that
// needs an [Exhibit] only says when the replica first held that exhibit.
type Measurement struct {
	Topic
	Epoch  uint64    // the topic's own epoch, or for a lane, the epoch that was open when the replica first signed
	Time   time.Time // by the replica's wall clock; no verdict depends on it
	Length time.Duration
	Count  uint64
	wire.Signed
}

func (*Measurement) Kind() string  { return "measurement" }
func (m *Measurement) Key() string { return "measurement/" + m.Topic.String() }

func (m *Measurement) Body(c *canon.Coder) {
	m.Topic.code(c)
	c.U64(&m.Epoch)
	codeTime(c, &m.Time)
	wire.CodeDuration(c, &m.Length)
	c.U64(&m.Count)
}

func (m *Measurement) Verify(a *wire.Accord) error {
	if causes[m.Cause].basis == fromEpoch || strings.Contains(m.Subject, "/") || m.Epoch == 0 || !m.Cause.isAboutLane() && m.Epoch != m.Number {
		return fmt.Errorf("%s cannot be measured in epoch %d", m.Topic, m.Epoch)
	}
	return a.CheckSigned(m)
}

// KeyEpoch is any for a lane, since its signer chose the epoch. Were it to choose the key too, an amendment could make m invalid.
func (m *Measurement) KeyEpoch() uint64 {
	if m.Cause.isAboutLane() {
		return wire.AnyEpoch
	}
	return m.Epoch
}

// figures has an order for each figure of a measurement. The first is the longest, the largest, or the earliest.
var figures = [...]func(x, y Measurement) int{
	func(x, y Measurement) int { return cmp.Compare(y.Length, x.Length) },
	func(x, y Measurement) int { return cmp.Compare(y.Count, x.Count) },
	func(x, y Measurement) int { return cmp.Compare(x.Epoch, y.Epoch) },
	func(x, y Measurement) int { return x.Time.Compare(y.Time) },
}

// compareMeasurements is a total order: by signer, and then by each figure in turn.
func compareMeasurements(x, y Measurement) int {
	order := strings.Compare(x.Signer, y.Signer)
	for _, figure := range figures {
		order = cmp.Or(order, figure(x, y))
	}
	return cmp.Or(order, bytes.Compare(x.Signature[:], y.Signature[:]))
}

// firstOfEach returns each signer's first measurement by one figure, ordered by that figure.
func firstOfEach(all []Measurement, figure func(x, y Measurement) int) (first []Measurement) {
	for _, m := range slices.SortedFunc(slices.Values(all), func(x, y Measurement) int { return cmp.Or(figure(x, y), compareMeasurements(x, y)) }) {
		if !slices.ContainsFunc(first, func(f Measurement) bool { return f.Signer == m.Signer }) {
			first = append(first, m)
		}
	}
	return first
}

// An Incident is what the replicas have measured of one topic. They keep it and pass it on as one fact, which has the key of
// its measurements, and no signature but theirs.
//
// It has each signer's first measurement by each figure, so that nobody can take back one figure by raising another. An honest
// replica's latest measurement is its first by all four.
type Incident struct {
	Measurement
	Others []Measurement
}

func (*Incident) Kind() string { return "incident" }

func (in *Incident) Body(c *canon.Coder) {
	canon.List(c, &in.Others, wire.CodeSigned)
	in.Measurement.Body(c)
}

func (in *Incident) Verify(a *wire.Accord) error {
	if len(in.Others) >= len(figures)*len(a.Replicas()) {
		return fmt.Errorf("%s has too many measurements", in.Topic)
	}
	for _, m := range in.Measurements() {
		if m.Topic != in.Topic {
			return fmt.Errorf("%s has a measurement of %s", in.Topic, m.Topic)
		}
		if err := m.Verify(a); err != nil {
			return err
		}
	}
	return nil
}

// IncidentOf returns a fact that is an incident or a measurement as an incident, and nil for any other.
func IncidentOf(f wire.Fact) *Incident {
	if m, ok := f.(*Measurement); ok {
		return &Incident{Measurement: *m}
	}
	in, _ := f.(*Incident)
	return in
}

// Measurements returns all of the incident's. A nil incident has none.
func (in *Incident) Measurements() []Measurement {
	if in == nil {
		return nil
	}
	return append([]Measurement{in.Measurement}, in.Others...)
}

// Corroborated reports whether two replicas have measured the topic, of which at least one is honest.
func (in *Incident) Corroborated() bool { return in.Signers() >= 2 }

// IsOverBy reports whether the incident, once it has its date, can bear on no period that begins after an epoch. One that
// has an exhibit always can: concealment counts for ever, and a later receipt may be added to it.
func (in *Incident) IsOverBy(epoch uint64) bool {
	later := func(m Measurement) bool { return m.Epoch > epoch }
	return !in.Cause.NeedsExhibit() && !slices.ContainsFunc(in.Measurements(), later)
}

// Signers returns how many replicas have measured the topic.
func (in *Incident) Signers() int { return len(firstOfEach(in.Measurements(), figures[0])) }

// With returns the union of in, which may be nil, and another incident of the same topic. That is in itself if the other
// adds nothing. The order of the unions makes no difference.
func (in *Incident) With(other *Incident) *Incident {
	var kept []Measurement
	for _, figure := range figures {
		kept = append(kept, firstOfEach(append(in.Measurements(), other.Measurements()...), figure)...)
	}
	same := func(x, y Measurement) bool { return compareMeasurements(x, y) == 0 }
	slices.SortFunc(kept, compareMeasurements)
	kept = slices.CompactFunc(kept, same)
	if slices.EqualFunc(kept, in.Measurements(), same) {
		return in
	}
	return &Incident{kept[0], kept[1:]}
}

// An Exhibit is proof of misbehaviour, made of other nodes' signed statements. The topic's cause says which fields are
// set. The replica that put it together signs it, but nothing rests on that signature.
type Exhibit struct {
	Topic
	Probes       []Probe
	NonInclusion *NonInclusionProof
	Fork         *wire.Fork
	Votes        []Vote
	wire.Signed
}

func (*Exhibit) Kind() string  { return "exhibit" }
func (e *Exhibit) Key() string { return "exhibit/" + e.Topic.String() }

func (e *Exhibit) Body(c *canon.Coder) {
	e.Topic.code(c)
	switch e.Cause {
	case Bypassed, BypassUnproven:
		canon.List(c, &e.Probes, wire.CodeSigned)
	case ReceiptMissing, ReceiptUnproven:
		canon.Optional(c, &e.NonInclusion, (*NonInclusionProof).code)
	case LaneForked:
		canon.Optional(c, &e.Fork, (*wire.Fork).Code)
	case Dissented, SkippedReplay:
		canon.ListUpTo(c, 2, &e.Votes, wire.CodeSigned)
	}
}

// Verify checks that the statements prove what the topic says.
func (e *Exhibit) Verify(a *wire.Accord) error {
	if err := e.checkProof(a); err != nil {
		return fmt.Errorf("%s: %w", e.Topic, err)
	}
	return a.CheckSigned(e)
}

func (e *Exhibit) checkProof(a *wire.Accord) error {
	lane := wire.LaneID{Tap: e.Subject, Number: e.Number}
	switch e.Cause {
	case Bypassed:
		return checkBypass(a, lane, e.Probes, ProbeBypass)
	case BypassUnproven:
		return checkBypass(a, lane, e.Probes, ProbeUnproven)
	case ReceiptMissing, ReceiptUnproven:
		if e.NonInclusion == nil || e.NonInclusion.Release.Lane != lane {
			return errors.New("a missing receipt needs a release from its lane")
		}
		if err := e.NonInclusion.Verify(a); err != nil {
			return err
		}
		if proved := e.NonInclusion.Cause(a); proved != e.Cause && e.Cause != ReceiptUnproven { // Replicas may have reasons to claim less.
			return fmt.Errorf("the evidence is for a finding of %s", proved)
		}
		return nil
	case LaneForked:
		if e.Fork == nil || e.Fork.Short.Lane != lane {
			return errors.New("a fork needs two heads of its lane")
		}
		return e.Fork.Verify(a)
	case Dissented, SkippedReplay:
		return e.checkTwoVotes(a)
	}
	return errors.New("no exhibit can prove that")
}

// Incidents is a set of verified incidents, exhibits and certificates of dates. Nothing ever leaves it. The zero value
// is empty, and a value is never changed, so copies can be shared.
type Incidents struct {
	byKey map[string]wire.Fact
	dates map[Topic]date
}

// A date is the finding as the measurements in a certificate give it.
type date struct {
	*Finding
	certificate *Certificate
}

// With returns the union of the set and some more verified facts. It passes over those of other kinds.
func (in Incidents) With(facts ...wire.Fact) Incidents {
	if len(facts) == 0 {
		return in
	}
	union := Incidents{make(map[string]wire.Fact, len(in.byKey)+len(facts)), map[Topic]date{}}
	maps.Copy(union.dates, in.dates)
	maps.Copy(union.byKey, in.byKey)
	for _, f := range facts {
		held := union.byKey[f.Key()]
		if more := IncidentOf(f); more != nil {
			union.byKey[f.Key()] = IncidentOf(held).With(more)
		} else if _, isExhibit := f.(*Exhibit); isExhibit && held == nil {
			union.byKey[f.Key()] = f
		} else if dating, ok := f.(*Certificate); ok && held == nil {
			union.byKey[f.Key()] = f
			for _, dated := range dating.Dated() {
				union.byKey[dated.Key()] = IncidentOf(union.byKey[dated.Key()]).With(&dated)
				union.dates[dated.Topic] = date{combine(dated.Measurements(), nil), dating}
			}
		}
	}
	return union
}

// Get returns the fact that has a key, or nil. It is the same value in any union that adds nothing to it.
func (in Incidents) Get(key string) wire.Fact { return in.byKey[key] }

// All returns every fact, in no order.
func (in Incidents) All() iter.Seq[wire.Fact] { return maps.Values(in.byKey) }

// Findings returns every finding that the incidents and the epochs give, oldest first. The epochs may be any
// that the reader has verified, and each brings its own [Summary.Findings].
//
// A topic becomes a finding once two replicas have measured it, it has an exhibit if it needs one, and a certificate
// has dated it. Each of its figures is the second highest that a replica has given. So one liar can neither make a
// finding, nor charge anybody more than an honest replica did, nor less than two did. More facts can raise its figures,
// and change nothing else.
func Findings(in Incidents, epochs []*Summary) []*Finding {
	found := in.findings(true)
	Settle(found)
	exhibited := map[uint64]bool{}
	for _, f := range in.byKey {
		if e, ok := f.(*Exhibit); ok {
			exhibited[e.Number] = true
		}
	}
	for _, e := range epochs {
		found = append(found, e.Findings...)
		if exhibited[e.Epoch] {
			found = append(found, in.twoVotesIn(e)...)
		}
	}
	slices.SortFunc(found, func(x, y *Finding) int {
		return cmp.Or(x.Time.Compare(y.Time), cmp.Compare(x.Number(), y.Number()), strings.Compare(x.Key(), y.Key()))
	})
	return slices.CompactFunc(found, func(x, y *Finding) bool { return x.Topic() == y.Topic() })
}

// Undated returns the findings that lack only the certificate of their date, which usually comes within a second or
// two. Their dates and epochs may yet move.
func (in Incidents) Undated() []*Finding { return in.findings(false) }

// findings returns, in the order of their keys, either those that have been dated or the others.
func (in Incidents) findings(dated bool) (found []*Finding) {
	for _, key := range slices.Sorted(maps.Keys(in.byKey)) {
		incident := IncidentOf(in.byKey[key])
		if incident == nil {
			continue
		}
		date, isDated := in.dates[incident.Topic]
		exhibit, _ := in.byKey[(&Exhibit{Topic: incident.Topic}).Key()].(*Exhibit)
		if isDated != dated || !incident.Corroborated() || exhibit == nil && incident.Cause.NeedsExhibit() {
			continue
		}
		f := combine(incident.Measurements(), exhibit)
		if isDated {
			f.Epoch, f.Time, f.Dating = date.Epoch, date.Time, date.certificate
		}
		found = append(found, f)
	}
	return found
}

// combine returns the finding that two or more replicas' measurements of one topic give. Its date and epoch are the
// second earliest, which of a majority's lie between two honest replicas'.
func combine(own []Measurement, exhibit *Exhibit) *Finding {
	var second [len(figures)]Measurement
	for i, figure := range figures {
		second[i] = firstOfEach(own, figure)[1]
	}
	f := &Finding{
		Cause: own[0].Cause, Subject: own[0].Subject, Measurements: own, Exhibit: exhibit,
		Length: second[0].Length, Count: second[1].Count, Epoch: second[2].Epoch, Time: second[3].Time,
	}
	if f.Cause.isAboutLane() {
		f.Lane = own[0].Number
	}
	return f
}
