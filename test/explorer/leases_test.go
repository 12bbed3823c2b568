//go:build linux

package explorer

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/receipt"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// Users' packages check every answer's leases during a storm, in which one replica's clock is far off. A thief meanwhile
// asks for leases of the keys that amendments have replaced.
func TestNoFaultSpoilsATrueLeaseOrRenewsAStolenOne(t *testing.T) {
	longtest.Only(t)
	eachSeed(t, exploreLeases)
}

func exploreLeases(t *testing.T, seed uint64) {
	rng := rand.New(rand.NewPCG(seed, 5))
	r := startRun(t, rng)
	defer r.checker.Close()
	defer r.report(seed)
	(&action{run: r}).take(clocks)
	if len(r.Names("replica")) > 3 { // Two of three could not do without it.
		r.Skew(oneOf(rng, r.Names("replica")...), oneOf(rng, 2*time.Hour, -2*time.Hour, 400*24*time.Hour))
	}
	defer r.repeat(fork(rng), 200*time.Millisecond, r.askWithLeases)()
	r.weather(rng, seed, []func(*action){(*action).stealTapsKey})
}

// askWithLeases sends a request as a user's package does. It may be refused, or be under a key that the user's copy of the
// accord has replaced or lacks. But a true answer's leases must never be out of date.
func (r *run) askWithLeases(ctx context.Context, rng *rand.Rand) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	a, link := r.Accord(), r.Node(oneOf(rng, r.Names("tap")...)).Public
	verifier, err := receipt.NewVerifier(ctx, receipt.Config{Accord: a})
	if err != nil {
		r.violate("a user's package refuses the accord: %v", err)
		return
	}
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, link+"/v1/chat/completions", strings.NewReader(bubble.Request("Hello", 3, true)))
	request.Header.Set("Content-Type", "application/json")
	response, err := (&receipt.Transport{Verifier: verifier, Base: r.HTTP.Transport}).RoundTrip(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	_, err = io.ReadAll(response.Body)
	if errors.Is(err, receipt.ErrOutOfDate) || errors.Is(err, receipt.ErrInvalid) && a.AmendmentCount() == 0 && r.Accord() == a {
		r.violate("VIOLATION: a true answer of %s is refused: %v", link, err)
	}
}

// stealTapsKey replaces a tap's key, and then asks for leases with the old one.
func (a *action) stealTapsKey() {
	tap := oneOf(a.rng, a.Names("tap")...)
	if !a.take(tap) {
		return
	}
	thief, stolen := quorum.New(a.As(tap)), a.Node(tap).Key
	if !a.amend("replace the key of "+tap, []string{tap}, a.NewKey(tap)) {
		return
	}
	ctx, cancel := context.WithTimeout(a.storm, 2*time.Second)
	defer cancel()
	_ = thief.Leases(ctx, func(leases wire.Leases) bool {
		if leases[0].TapKey == stolen {
			a.violate("VIOLATION: %d replicas lease %s a key that has been replaced", len(leases), tap)
		}
		return true
	})
}
