package tap

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/tap/relay"
	"github.com/tapseal/tapseal/core/wire"
)

// This file says whether the tap can serve: to balancers and clients at /health, and with the reason at /readyz.
//
// Most reasons are the tap's own or the inspection's, and show at once. But the operator decides whether a gateway is
// serving, and any client can watch /health. So that reason shows at most one change in healthHold, and under a release
// schedule each change is counted as a refusal is.

// healthHold is the least time between two changes that the operator causes. Any longer, and a balancer would keep a
// tap that has recovered out of use.
const healthHold = 3 * time.Second

var errNoGateway = errors.New("no gateway is serving")

// gatewayHealth is what a session shows of its gateways. The zero value shows that none is serving yet.
type gatewayHealth struct {
	serving bool
	changed time.Time
}

// show takes the present truth, and reports whether that changed what is shown, other than for the first time.
func (h *gatewayHealth) show(serving bool, now time.Time) (counts bool) {
	first := h.changed.IsZero()
	if serving == h.serving || !first && now.Sub(h.changed) < healthHold {
		return false
	}
	h.serving, h.changed = serving, now
	return !first
}

// showGateways brings s.health up to date. Under a schedule it is called only at heartbeats, so that the operator
// cannot choose the moment more finely than the price of a change pays for. The caller holds s.mu.
func (s *session) showGateways() {
	if s.health.show(s.hasGateway(), time.Now()) && s.ticker != nil {
		s.counters.Choices.Errors++
	}
}

// hasGateway reports whether a gateway would take a request for some model. The caller holds s.mu.
func (s *session) hasGateway() bool {
	takes := func(profiles []wire.Hash) bool {
		c := s.pick(profiles)
		return c != nil && !c.refusing.Load() && c.capacity > 0 && !c.lacksAll(profiles)
	}
	admitted := s.models().profiles
	for _, profiles := range admitted {
		if takes(profiles) {
			return true
		}
	}
	return len(admitted) == 0 && takes(nil) // The gateways are not to blame for a lack of models.
}

// serves is [api.Options.Serves]. It has the checks of [tap.start] that refuse every client alike.
func (t *tap) serves() bool {
	s := t.session.Load()
	if s == nil || cmp.Or(s.writer.Err(), t.seals.err(), t.relay.Err()) != nil {
		return false
	}
	models, seen, now := t.models(), t.sightings.Load(), time.Now()
	served := func(m *wire.Model) bool {
		return models.admitted[m.Name] != nil && seen.vouchFor(models.terms, models.changes[m.Name], now)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ticker == nil {
		s.showGateways()
	}
	return s.health.serving && slices.ContainsFunc(models.declared, served)
}

// ready returns why the tap is not ready, or nil.
func (t *tap) ready() error {
	if err := t.relay.Memory.Lost(); err != nil {
		return err
	}
	if err := t.relay.Err(); errors.Is(err, relay.ErrUnfetched) {
		return err // It comes first, because the replicas soon stop the lane for the same cause.
	}
	s := t.session.Load()
	if s == nil {
		return t.whyNoLane()
	}
	return cmp.Or(s.ready(), t.models().err)
}

// ready returns why the session would refuse a new request now, or nil. Under a schedule it shows no more of the gateways
// than /health does, since a balancer may pass readiness on to clients too.
func (s *session) ready() error {
	if err := cmp.Or(s.seals.err(), s.writer.Reason(), s.relay.Err()); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ticker != nil && !s.health.serving || s.ticker == nil && !s.hasGateway() {
		return errNoGateway
	}
	return nil
}
