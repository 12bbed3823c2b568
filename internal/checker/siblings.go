package checker

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/receipt"
	"github.com/tapseal/tapseal/receipt/bodies"
)

// This file keeps a link that has failed over to another site of the roster from being taken for a bypass. The checker
// has no key at that site, so it checks the receipt as any user would, through the office's public API.

// loadRoster takes the sites of a roster's file as siblings, unless path is empty.
func (p *prober) loadRoster(path string) error {
	if path == "" {
		return nil
	}
	roster, err := accord.LoadRoster(path)
	if err != nil {
		return err
	}
	if !roster.Lists(p.self.Accord()) {
		p.self.Log.Warn("until the roster lists this site, receipts from its sites count as a bypass", "file", path)
	}
	return p.adoptRoster(roster)
}

// learnRoster takes the roster of which the office has given notice, if that knows more than the checker's own.
func (p *prober) learnRoster(ctx context.Context) error {
	roster, err := p.ledger.Roster(ctx)
	known := p.siblings.Load()
	if roster == nil || known != nil && known.Roster().Lists(p.self.Accord()) && len(known.Roster()) >= len(roster) {
		return err
	}
	if err := p.adoptRoster(roster); err != nil {
		p.self.Log.Warn("cannot use the roster that the office has given", "error", err)
	}
	return nil
}

func (p *prober) adoptRoster(roster evidence.Roster) error {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, DialContext: rpc.DialFunc(p.self.Machine)}
	transport.DisableKeepAlives = true
	v, err := receipt.NewVerifier(context.Background(), receipt.Config{
		Roster: roster, Console: roster.Latest().Register, HTTPClient: &http.Client{Transport: transport},
	})
	if err == nil {
		p.siblings.Store(v)
	}
	return err
}

// atSibling judges again a probe that has no valid receipt from this site, and was found to be as given. The result is
// rerouted if another site has it on record. It is odd, which accuses nobody, if the office does not say within
// lookUpFor.
func (p *prober) atSibling(ctx context.Context, x probeResult, sent time.Time, found sighting) sighting {
	siblings := p.siblings.Load()
	if siblings == nil {
		return found
	}
	_, ended, streamed := readLeniently(x.response)
	reached := func(site *receipt.Verifier) bool { return site.Accord() != nil && x.reachedTap(site.Accord()) }
	if found != unreceipted && siblings.Roster().Lists(p.self.Accord()) &&
		slices.ContainsFunc(siblings.Sites(), reached) {
		return dark
	}
	e := &receipt.Exchange{Request: x.request, Response: x.response, Receipt: cmp.Or(streamed, x.receipt), Sent: sent}
	r, err := evidence.ParseReceipt(e.Receipt)
	if err != nil || x.garbled() || x.abandoned() || r.Release.Verify(p.self.Accord()) == nil {
		return found
	}
	ctx, cancel := context.WithTimeout(ctx, lookUpFor)
	defer cancel()
	for {
		state, err := p.askSibling(ctx, e)
		recorded := state == receipt.Committed || state == receipt.Sealed
		switch {
		case errors.Is(err, receipt.ErrInvalid), errors.Is(err, receipt.ErrExpiredEarly):
			return found
		case recorded && ended:
			return rerouted
		case recorded:
			return dark
		case err == nil && state != receipt.Awaited, !sleep.For(ctx, time.Second):
			p.self.Log.Warn("a probe got another site's receipt, which is not borne out", "state", state, "error", err)
			return odd
		}
	}
}

// askSibling has the site that gave a receipt look it up. If it is missing, that site gets a finding.
func (p *prober) askSibling(ctx context.Context, e *receipt.Exchange) (receipt.State, error) {
	siblings := p.siblings.Load()
	if !siblings.Roster().Lists(p.self.Accord()) { // A later edition may.
		if err := siblings.Refresh(ctx); err != nil || !siblings.Roster().Lists(p.self.Accord()) {
			return "", cmp.Or(err, receipt.ErrInvalid)
		}
	}
	site, err := siblings.Site(ctx, e)
	if err != nil {
		return "", err
	}
	// Unlike a user's saved copy, the response must be the very bytes that the tap wrote.
	if site.AccordID() == p.self.Accord().ID() || !bodies.Covers(site.Accord(), e.Request, e.Response, e.Receipt) {
		return "", receipt.ErrInvalid
	}
	if site.SignerIsUnknown(e.Receipt) {
		if err := site.CatchUp(ctx); err != nil {
			return "", err
		}
	}
	result, err := site.CheckUnderAnyKey(e)
	if err != nil {
		return "", err
	}
	if site.KeyIsReplaced(&result.Release) { // The replicas take no complaint about such a key.
		status, err := site.Prove(ctx, e)
		return status.State, err
	}
	status, err := site.Console().Complain(ctx, &result.Release)
	if err == nil && status.State == receipt.Expired {
		err = site.CheckExpired(e.Sent)
	}
	return status.State, err
}
