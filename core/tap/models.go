package tap

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
)

// This file decides which models a tap serves. A model must be declared, and the checkers must have attested that they
// can replay it.

var errUnattested = &openai.Error{
	Status: 503, Code: "model_not_attested", Param: "model",
	Message: "That model is declared, but the inspectors cannot replay it at present, so it may not be served. Try again later, or use another model.",
}

// A catalogue says which models may be served, given an accord, the open epoch, the last verified seal and the
// attestations. It is immutable.
type catalogue struct {
	accord       *wire.Accord
	epoch        uint64
	seal         *wire.Seal
	attestations *wire.Attestations

	declared []*wire.Model
	admitted map[string]*wire.Model // those of the declared ones that the checkers can replay
	err      error                  // why the tap is not ready, if its models are the reason
}

// Models lists the declared models. The tap cannot know in which epoch an answer will fall, so it lists only those that
// are declared both in the open epoch and under every later amendment.
func (t *tap) Models() []*wire.Model { return t.models().declared }

// models returns the current catalogue. Every request needs it, so it is rebuilt only when one of its inputs changes.
func (t *tap) models() *catalogue {
	a, epoch, seal, attestations := t.self.Accord(), t.self.Epoch(), t.lastSeal.Load(), t.attestations.Load()
	c := t.catalogue.Load()
	if c == nil || c.accord != a || c.epoch != epoch || c.seal != seal || c.attestations != attestations {
		c = newCatalogue(a, epoch, seal, attestations)
		t.catalogue.Store(c)
	}
	return c
}

// provedBegun returns the latest epoch that a verified seal proves to have begun under a's terms. That is epoch 1 if the seal
// is nil, or names other terms.
func provedBegun(a *wire.Accord, seal *wire.Seal) uint64 {
	if seal == nil || a.CheckVersion(seal) != nil {
		return 1
	}
	return seal.Epoch + 1
}

// newCatalogue works out a catalogue. seal and attestations are nil if they have not been read yet.
//
// The open epoch and the amendments are one replica's word. So a model that an amendment declares is admitted only once a
// published seal shows that the ledger took the amendment, and that its first epoch has begun.
//
// In a new cluster, the tap is not ready until all the models that the accord began with are attested. After that, it is
// ready as long as it admits any model. Otherwise, one model that the checkers cannot replay would make a load balancer
// stop sending the tap requests for the others.
func newCatalogue(a *wire.Accord, epoch uint64, seal *wire.Seal, attestations *wire.Attestations) *catalogue {
	c := &catalogue{accord: a, epoch: epoch, seal: seal, attestations: attestations, admitted: map[string]*wire.Model{}}
	var known wire.Attestations
	if attestations != nil {
		known = *attestations
	}
	begun := provedBegun(a, seal)
	var stopped []error
	for i := range a.Models {
		m, profile := a.Model(a.Models[i].Name)
		if !a.Serves(m.Name, epoch) {
			continue
		}
		c.declared = append(c.declared, m)
		err := known.CheckServable(a, m.Name)
		if err == nil && !a.Serves(m.Name, begun) {
			err = fmt.Errorf("no published seal shows yet that %s is declared", m.Name)
			if seal == nil {
				c.err = err // The tap has just started, and will soon have one.
			}
		}
		if err == nil {
			c.admitted[m.Name] = m
		} else if !known.Attested(profile) && a.At(1).Declares(m.Name, profile) {
			c.err = cmp.Or(c.err, err)
		}
		stopped = append(stopped, err)
	}
	if len(c.admitted) == 0 {
		c.err = cmp.Or(c.err, errors.Join(stopped...))
	}
	return c
}
