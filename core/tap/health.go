package tap

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/tap/lanewriter"
	"github.com/tapseal/tapseal/core/tap/relay"
	"github.com/tapseal/tapseal/core/wire"
)

// This file says whether the tap can serve: to balancers and clients at /health, and with the reason at /readyz
// and to the operator's nodes.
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
	return s.anyModel(func(profiles []wire.Hash) bool {
		c := s.pick(profiles)
		return c != nil && !c.refusing.Load() && c.capacity > 0 && !c.lacksAll(profiles)
	})
}

// anyModel reports whether the gateways satisfy a test for the profiles of some model that the tap admits.
func (s *session) anyModel(test func(profiles []wire.Hash) bool) bool {
	admitted := s.models().profiles
	for _, profiles := range admitted {
		if test(profiles) {
			return true
		}
	}
	return len(admitted) == 0 && test(nil) // The gateways are not to blame for a lack of models.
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

// starting is [api.Options.Starting]. It ends when a lack of gateways becomes the operator's: see [session.dialling].
func (t *tap) starting() bool {
	s := t.session.Load()
	return s == nil || time.Since(s.started) < deadAfter && !t.serves()
}

// answersHealth answers the questions by which the operator's "tapseal status" finds out whom to call.
func (t *tap) answersHealth(question string) bool {
	if asked, ok := strings.CutPrefix(question, wire.RefusalQuestion); ok {
		cause, err := t.whyNotReady()
		return err != nil && string(cause) == asked
	}
	if name, ok := strings.CutPrefix(question, wire.AwaitsQuestion); ok {
		awaited, _ := t.relay.Extended()
		return name == "" && len(awaited) > 0 || slices.Contains(awaited, name)
	}
	return false
}

func (t *tap) ready() error {
	_, err := t.whyNotReady()
	return err
}

// whyNotReady returns a nil error if the tap is ready.
func (t *tap) whyNotReady() (wire.Refusal, error) {
	if err := t.relay.Memory.Lost(); err != nil {
		return wire.HistoryIsLost, err
	}
	if err := t.relay.Err(); errors.Is(err, relay.ErrUnfetched) {
		return wire.DrawIsUnfetched, err // It comes first, because the replicas soon stop the lane for the same cause.
	}
	s := t.session.Load()
	if s == nil {
		return t.whyNoLane()
	}
	if cause, err := s.whyRefusing(); err != nil {
		return cause, err
	}
	return wire.ModelsAreBarred, t.models().err
}

// whyNoLane says why there is no session. While the replicas refuse, they do so several times a second. So an old
// refusal means that the tap is waiting for them to answer at all.
func (t *tap) whyNoLane() (wire.Refusal, error) {
	r := t.noLane.Load()
	if r == nil || time.Since(r.at) >= 2*time.Second {
		return wire.ReplicasAreAway, errors.New("no lane is open: waiting for a majority of the replicas to answer")
	}
	cause := wire.LaneIsDenied
	if r.err == errNotBegun {
		cause = wire.LinkHasNotBegun
	}
	return cause, fmt.Errorf("no lane is open: %w", r.err)
}

// whyRefusing returns a nil error if the session would take a request now. Under a schedule it shows no more of the
// gateways than /health does, since a balancer may pass readiness on to clients too.
func (s *session) whyRefusing() (wire.Refusal, error) {
	if err := s.seals.err(); err != nil {
		return wire.SealIsMissing, err
	}
	if err := s.writer.Reason(); errors.Is(err, lanewriter.ErrRefused) {
		return wire.ReplicasRefuse, err
	} else if err != nil {
		return wire.ReplicasAreAway, err
	}
	if err := s.relay.Err(); err != nil {
		return wire.RelayFails, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	serving := s.health.serving
	if s.ticker == nil { // A gateway that only lacks engines has its own line in "tapseal status".
		c := s.pick(nil)
		serving = c != nil && !c.refusing.Load()
	}
	if !serving {
		return wire.GatewaysAreAway, errNoGateway
	}
	return "", nil
}
