package tap

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
)

// This file decides which models a tap serves, and with which profiles. It serves those of the epoch that a verified seal
// last showed to have begun, if the checkers have attested that they can replay them. So an amendment that replaces a
// profile takes effect between one request and the next, and answers that are under way finish on the old profile.

var errUnattested = &openai.Error{
	Status: 503, Code: "model_not_attested", Param: "model", RetryAfter: "1",
	Message: "That model is declared, but the inspectors cannot replay it at present, so it may not be served. Try again later, or use another model.",
}

// provedTerms returns the terms of the epoch after the seal, which is the last that the tap has verified, or nil. If the seal
// does not prove them, it returns known, the terms that it returned last.
//
// A replica could hold seals back, to keep old weights in service. The tap then refuses the models that may have changed (see
// [sightings.vouchFor]). One that has just started believes no seal before the one that a majority calls published.
func provedTerms(a *wire.Accord, seal *wire.Seal, known *wire.Accord, published uint64, inTouch bool) *wire.Accord {
	sealed := uint64(0)
	if seal != nil {
		sealed = seal.Epoch
	}
	if known == nil && (!inTouch || sealed < published) || seal != nil && a.CheckVersion(seal) != nil {
		return known
	}
	return a.At(sealed + 1)
}

// A tap that is paused or cut off does not see an epoch begin. These limits keep it from serving by terms that have ended.
const (
	// changeLag is for how long a tap serves a model that an amendment changes, after it last saw that the change had not begun.
	// It allows for two checks of the seals.
	changeLag = 5 * sealCheckInterval / 2
	// longestRound is twice the time from the end of one check of the seals to that of the next. After a longer time, the tap's process has been paused.
	longestRound = 6 * sealCheckInterval
)

// A sighting says that at a time, the given epoch was the last that had been sealed.
type sighting struct {
	sealed uint64
	at     time.Time
}

// sightings is what the checks of the seals have seen of the epochs' pace.
type sightings struct {
	tried            time.Time // when the latest check ended, or should have
	latest, previous sighting  // the last sighting of each of the last two epochs
}

// with returns the sightings after a check that began at s.at, and took so long. seen is false if it got no answer.
func (all sightings) with(s sighting, took time.Duration, seen bool) sightings {
	if end := s.at.Add(min(took, sealCheckTimeout)); end.After(all.tried) { // If it took longer, a pause may have come.
		all.tried = end
	}
	if seen && s.sealed != all.latest.sealed {
		all.previous = all.latest
	}
	if seen {
		all.latest = s
	}
	return all
}

// vouchFor reports whether a model may be served now by the proved terms. changes is the epoch from which an amendment
// replaces or withdraws it, or 0.
func (all *sightings) vouchFor(a *wire.Accord, changes uint64, now time.Time) bool {
	if all == nil {
		return true // There are no proved terms yet.
	} else if now.Sub(all.tried) > longestRound {
		return false // It may have missed a whole amendment.
	}
	before := func(s sighting) bool {
		if s.sealed+2 > changes {
			return false
		}
		age := now.Sub(s.at)
		return age <= changeLag || uint64(age/a.InForce(s.sealed+2).Policy.Epoch.Duration) < changes-s.sealed-2 // the whole epochs between
	}
	return changes == 0 || before(all.latest) || before(all.previous)
}

// A catalogue says which models may be served. It is immutable.
type catalogue struct {
	accord, proved *wire.Accord
	attestations   *wire.Attestations

	terms    *wire.Accord // the proved terms, or else the latest
	policy   *wire.Policy // of those terms
	declared []*wire.Model
	profiles map[string][]wire.Hash // those with which each admitted model may answer
	admitted map[string]*wire.Model // those of the declared ones that may be served
	changes  map[string]uint64      // the epoch from which an amendment replaces or withdraws a model, if one does
	err      error                  // why the tap is not ready, if its models are the reason
}

// Models lists the declared models.
func (t *tap) Models() []*wire.Model { return t.models().declared }

// maxBody returns the most bytes that a request may have now.
func (t *tap) maxBody() int { return int(t.models().policy.MaxBody) }

// servable answers a [wire.ServableQuestion], by which the operator learns that it is the checkers who keep a model out of service.
func (t *tap) servable(question string) bool {
	var epoch uint64
	var digest []byte
	var profile wire.Hash
	_, err := fmt.Sscanf(question, wire.ServableQuestion, &epoch, &digest)
	err = errors.Join(err, profile.UnmarshalText(digest))
	known := t.attestations.Load()
	return err == nil && (known == nil || known.CheckProfile(t.self.Accord().At(epoch), "", profile) == nil)
}

// models returns the current catalogue. Every request needs it, so it is rebuilt only when one of its inputs changes.
func (t *tap) models() *catalogue {
	a, proved, attestations := t.self.Accord(), t.terms.Load(), t.attestations.Load()
	c := t.catalogue.Load()
	if c == nil || c.accord != a || c.proved != proved || c.attestations != attestations {
		c = newCatalogue(a, proved, attestations)
		t.catalogue.Store(c)
	}
	return c
}

// newCatalogue works out a catalogue. proved and attestations are nil if they have not been read yet. Until it has proved
// terms, a tap admits only the models on which all terms agree.
//
// In a new cluster, the tap is not ready until all the models that the accord began with are attested. After that, it is
// ready as long as it admits any model. Otherwise, one model that the checkers cannot replay would make a load balancer
// stop sending the tap requests for the others.
func newCatalogue(a, proved *wire.Accord, attestations *wire.Attestations) *catalogue {
	c := &catalogue{accord: a, proved: proved, attestations: attestations, terms: cmp.Or(proved, a), admitted: map[string]*wire.Model{}}
	c.profiles, c.policy = map[string][]wire.Hash{}, &c.terms.Own().Policy
	var known wire.Attestations
	if attestations != nil {
		known = *attestations
	}
	var stopped []error
	first := a.UpTo(0)
	changed := a.ModelChanges(cmp.Or(proved, first).AmendmentCount())
	if proved != nil {
		c.changes = changed
	}
	for profile, m := range c.terms.Models() {
		if _, leading := c.terms.Model(m.Name); profile == leading {
			c.declared = append(c.declared, m)
		}
		err := known.CheckProfile(c.terms, m.Name, profile)
		if proved == nil && (!first.Declares(m.Name, profile) || changed[m.Name] > 0) {
			err = fmt.Errorf("no published seal has shown yet which profile %s has now", m.Name)
			c.err = err // The tap has just started, and will soon have one.
		}
		if err == nil {
			c.admitted[m.Name], c.profiles[m.Name] = m, append(c.profiles[m.Name], profile)
		} else if !known.Attested(profile) && first.Declares(m.Name, profile) {
			c.err = cmp.Or(c.err, err)
		}
		stopped = append(stopped, err)
	}
	if proved == nil { // A withdrawal may not have begun, so clients must be told to try again, and not that the model is unknown.
		listed := map[string]bool{}
		c.declared = nil
		for _, m := range a.ModelsSince(0) {
			if !listed[m.Name] {
				c.declared, listed[m.Name] = append(c.declared, m), true
			}
		}
	}
	if len(c.admitted) == 0 {
		c.err = cmp.Or(c.err, errors.Join(stopped...))
	}
	return c
}
