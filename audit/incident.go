package audit

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// This file has the facts that replicas sign when something goes wrong, and [Findings], by which each reader works out
// what they amount to. The replicas do not agree on these facts, and one replica's word shows nothing.

// A Measurement is what one replica saw of a topic by its own clocks: when it began, and for how long the next move was
// the subject's. The replica replaces it with a fuller version while the wait goes on. A measurement of a topic that
// needs an [Exhibit] only says when the replica first held that exhibit.
type Measurement struct {
	Topic
	Epoch  uint64    // the topic's own epoch, or for a lane, the epoch that was open when the replica first signed
	Time   time.Time // by the replica's wall clock; no verdict depends on it
	Length time.Duration
	Count  uint64
	Signed
}

func (*Measurement) Kind() string  { return "measurement" }
func (m *Measurement) Key() string { return "measurement/" + m.Topic.String() + "/" + m.Signer }

func (m *Measurement) Body(c *canon.Coder) {
	m.Topic.code(c)
	c.U64(&m.Epoch)
	codeTime(c, &m.Time)
	wire.CodeDuration(c, &m.Length)
	c.U64(&m.Count)
}

func (m *Measurement) Verify(a *Accord) error {
	if causes[m.Cause].basis == fromEpoch || strings.Contains(m.Subject, "/") || m.Epoch == 0 || !m.Cause.isAboutLane() && m.Epoch != m.Number {
		return fmt.Errorf("%s cannot be measured in epoch %d", m.Topic, m.Epoch)
	}
	return a.CheckSigned(m, m.Epoch, Replica)
}

// Replaces reports whether m is fuller than other, a version of the same measurement. The order is total, so that every
// reader keeps the same version. A replica cannot shorten what it has said, though a longer version may have any count and date.
func (m *Measurement) Replaces(other *Measurement) bool {
	return cmp.Or(cmp.Compare(m.Length, other.Length), cmp.Compare(m.Count, other.Count), cmp.Compare(other.Epoch, m.Epoch), other.Time.Compare(m.Time)) > 0
}

// An Exhibit is proof of misbehaviour, made of other nodes' signed statements. The topic's cause says which fields are
// set. The replica that put it together signs it, but nothing rests on that signature.
type Exhibit struct {
	Topic
	Probes       []Probe
	NonInclusion *NonInclusionProof
	Fork         *Fork
	Seals        []Seal
	Summary      *Summary
	Votes        []Vote
	Signed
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
		canon.Optional(c, &e.Fork, (*Fork).Code)
	case FalseSeal:
		canon.List(c, &e.Seals, wire.CodeSigned)
	case Miscounted:
		canon.Optional(c, &e.Summary, wire.CodeSigned)
		canon.List(c, &e.Votes, wire.CodeSigned)
	}
}

// Verify checks that the statements prove what the topic says.
func (e *Exhibit) Verify(a *Accord) error {
	if err := e.checkProof(a); err != nil {
		return fmt.Errorf("%s: %w", e.Topic, err)
	}
	return a.CheckSigned(e, wire.AnyEpoch, Replica)
}

func (e *Exhibit) checkProof(a *Accord) error {
	lane := LaneID{Tap: e.Subject, Number: e.Number}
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
		if proved := e.NonInclusion.Cause(a); proved != e.Cause {
			return fmt.Errorf("the evidence is for a finding of %s", proved)
		}
		return nil
	case LaneForked:
		if e.Fork == nil || e.Fork.Short.Lane != lane {
			return errors.New("a fork needs two heads of its lane")
		}
		return e.Fork.Verify(a)
	case FalseSeal:
		return checkFalseSeal(a, e.Subject, e.Number, e.Seals)
	case Miscounted:
		return checkMiscount(a, e.Subject, e.Number, e.Summary, e.Votes)
	}
	return errors.New("no exhibit can prove that")
}

// Incidents is a set of verified measurements and exhibits. Nothing ever leaves it. The zero value is empty, and a
// value is never changed, so copies can be shared.
type Incidents struct{ byKey map[string]Fact }

// With returns the union of the set and some more verified facts, of which it takes only measurements and exhibits.
func (in Incidents) With(facts ...Fact) Incidents {
	if len(facts) == 0 {
		return in
	}
	union := Incidents{make(map[string]Fact, len(in.byKey)+len(facts))}
	maps.Copy(union.byKey, in.byKey)
	for _, f := range facts {
		held := union.byKey[f.Key()]
		switch f := f.(type) {
		case *Measurement:
			if held == nil || f.Replaces(held.(*Measurement)) {
				union.byKey[f.Key()] = f
			}
		case *Exhibit:
			if held == nil {
				union.byKey[f.Key()] = f
			}
		}
	}
	return union
}

// Findings returns every finding that the incidents and the epochs give, oldest first. The epochs may be any
// that the reader has verified, and each brings its own [Summary.Findings].
//
// A topic becomes a finding once two replicas have measured it, and it has an exhibit if it needs one. Each of the finding's
// figures is the second highest that was measured, and its date the second earliest. So one liar can neither make a
// finding, nor charge anybody more than an honest replica did, nor less than two did. More facts never remove a finding,
// but they can raise its figures and make its date earlier.
func Findings(in Incidents, epochs []*Summary) (found []*Finding) {
	measured := map[Topic][]Measurement{}
	for _, key := range slices.Sorted(maps.Keys(in.byKey)) {
		if m, ok := in.byKey[key].(*Measurement); ok {
			measured[m.Topic] = append(measured[m.Topic], *m)
		}
	}
	for topic, own := range measured {
		exhibit, _ := in.byKey[(&Exhibit{Topic: topic}).Key()].(*Exhibit)
		if len(own) >= 2 && (exhibit != nil || causes[topic.Cause].basis != fromExhibit) {
			found = append(found, combine(own, exhibit))
		}
	}
	for _, e := range epochs {
		found = append(found, e.Findings...)
	}
	slices.SortFunc(found, func(x, y *Finding) int {
		return cmp.Or(x.Time.Compare(y.Time), cmp.Compare(x.Number(), y.Number()), strings.Compare(x.Key(), y.Key()))
	})
	return slices.CompactFunc(found, func(x, y *Finding) bool { return x.Topic() == y.Topic() })
}

// combine returns the finding that two or more replicas' measurements of one topic give.
func combine(own []Measurement, exhibit *Exhibit) *Finding {
	second := func(order func(x, y Measurement) int) Measurement {
		return slices.SortedFunc(slices.Values(own), order)[1]
	}
	f := &Finding{
		Cause: own[0].Cause, Subject: own[0].Subject, Measurements: own, Exhibit: exhibit,
		Epoch:  second(func(x, y Measurement) int { return cmp.Compare(x.Epoch, y.Epoch) }).Epoch,
		Time:   second(func(x, y Measurement) int { return x.Time.Compare(y.Time) }).Time,
		Length: second(func(x, y Measurement) int { return cmp.Compare(y.Length, x.Length) }).Length,
		Count:  second(func(x, y Measurement) int { return cmp.Compare(y.Count, x.Count) }).Count,
	}
	if f.Cause.isAboutLane() {
		f.Lane = own[0].Number
	}
	return f
}
