package receipt

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/receipt/bodies"
)

// This file lets a [Verifier] trust a roster, which lists the accords of all an operator's sites. It then holds a
// verifier for each site, and passes each exchange on to one. A receipt does not name its site, but its leaf has the
// accord's identity, so it covers its exchange under only one.

var errNoSite = fmt.Errorf("%w: %w; or else it is from a site that the roster lacks",
	ErrInvalid, evidence.ErrNotCovered)

// Roster returns the roster with all the editions that the verifier has seen. It is nil if the verifier is for one
// accord.
func (v *Verifier) Roster() evidence.Roster {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.roster
}

// Sites returns a verifier for each site in the roster's latest edition, in its order.
func (v *Verifier) Sites() []*Verifier {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.Clone(v.sites)
}

// learnRoster adopts an encoded roster, from a source that need not be trusted. accords may have one for each site.
func (v *Verifier) learnRoster(encoded []byte, accords [][]byte) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	roster, err := v.roster.MergeEncoded(encoded)
	if err != nil {
		return fmt.Errorf("the roster: %w", err)
	}
	if v.id != (wire.Hash{}) && roster.ID() != v.id {
		return fmt.Errorf("expected %s, but got the roster %s: check the register's address, and whose identity you pinned",
			v.id, roster.ID())
	}
	if len(roster) > len(v.roster) {
		v.id, v.roster, v.sites = roster.ID(), roster, v.verifiersOf(roster.Latest().Sites)
	}
	for i, accord := range accords[:min(len(accords), len(v.sites))] {
		_ = v.sites[i].Learn(accord) // If it is missing or wrong, the site's own console is asked when it is needed.
	}
	return nil
}

// verifiersOf returns a verifier for each site, with the accord that v has of it. The caller holds mu.
func (v *Verifier) verifiersOf(sites []evidence.Site) (verifiers []*Verifier) {
	for i, s := range sites {
		if i < len(v.sites) && v.sites[i].site == s {
			verifiers = append(verifiers, v.sites[i])
			continue
		}
		own := &Verifier{id: s.Accord, site: s, legacy: v.legacy, rechecking: make(chan struct{}, 1)}
		if v.console != nil {
			own.console, _ = NewConsole(s.Console, &v.console.client) // With no valid address, it works offline.
		}
		if own.console != nil {
			own.console.moved = func(ctx context.Context) *Console {
				v.recheck(ctx, time.Second, recheckWithin)
				return v.Sites()[i].console
			}
		}
		if i < len(v.sites) && v.sites[i].Accord() != nil {
			_ = own.adopt(v.sites[i].Accord()) // No edition can change a site's accord.
		}
		verifiers = append(verifiers, own)
	}
	return verifiers
}

// knownSite returns the verifier of the site under whose accord a test holds, or v itself if it has no roster.
func (v *Verifier) knownSite(covers func(*wire.Accord) bool) (*Verifier, error) {
	sites := v.Sites()
	if sites == nil {
		return v, nil
	}
	i := slices.IndexFunc(sites, func(s *Verifier) bool { // Only a legacy receipt needs more than the identity.
		return covers(cmp.Or(s.Accord(), new(wire.Accord).Before(s.site.Accord)))
	})
	if i < 0 {
		return nil, errNoSite
	}
	return sites[i], nil
}

// findSite is like knownSite, but fetches new editions and the site's accord if need be.
func (v *Verifier) findSite(ctx context.Context, covers func(*wire.Accord) bool) (*Verifier, error) {
	site, err := v.knownSite(covers)
	if err != nil {
		if err := v.Refresh(ctx); err != nil {
			return nil, fmt.Errorf("the receipt fits no site that is known, and the roster may have a new one: %w", err)
		}
		site, err = v.knownSite(covers)
	}
	if err == nil && site != v && site.Accord() == nil {
		err = site.Refresh(ctx)
	}
	return site, err
}

// coveredBy returns the test for the site of a saved exchange. It first adopts any roster and accord saved with that.
func (v *Verifier) coveredBy(e *Exchange) func(*wire.Accord) bool {
	if len(e.Roster) > 0 {
		_ = v.learnRoster(e.Roster, nil) // The verifier may be for the site's own accord.
	}
	hasIt := func(s *Verifier) bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return bytes.Equal(s.learned, e.Accord)
	}
	if sites := v.Sites(); len(e.Accord) > 0 && len(sites) > 0 && !slices.ContainsFunc(sites, hasIt) {
		saved, err := evidence.ParseAccord(e.Accord)
		for _, s := range sites {
			if err == nil && s.site.Accord == saved.ID() {
				_ = s.Learn(e.Accord) // The check of the exchange reports a failure.
			}
		}
	}
	response := sync.OnceValue(func() []byte { return bodies.RestoreLineEnds(e.Response) })
	return func(a *wire.Accord) bool { return v.isHashedUnder(a, e, response()) }
}

// HasLeft reports whether the verifier is of a site that has left its roster.
func (v *Verifier) HasLeft() bool { return v.site.HasLeft() }

// Site returns the verifier of the site that gave an exchange's receipt, which it does not check. That is v itself,
// unless v is for a roster. The error wraps [ErrInvalid] if the roster has no such site.
func (v *Verifier) Site(ctx context.Context, e *Exchange) (*Verifier, error) {
	if e.Receipt == "" {
		return nil, ErrMissing
	}
	return v.findSite(ctx, v.coveredBy(e))
}

// KnownSite is like [Verifier.Site], but uses no network.
func (v *Verifier) KnownSite(e *Exchange) (*Verifier, error) { return v.knownSite(v.coveredBy(e)) }
