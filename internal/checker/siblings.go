package checker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/receipt"
	"github.com/tapseal/tapseal/receipt/bodies"
)

// This file keeps a link that has failed over to another site of the roster from being taken for a bypass. The checker
// has no key at that site, so it checks the receipt as any user would, through the office's public API.

// newSiblings returns a verifier of the receipts of every site in a roster's file, or nil if path is empty.
func newSiblings(self *node.Self, path string) (*receipt.Verifier, error) {
	if path == "" {
		return nil, nil
	}
	roster, err := accord.LoadRoster(path)
	if err != nil {
		return nil, err
	}
	if !listsSite(roster, self.Accord()) {
		self.Log.Warn("until the roster lists this site, receipts from its sites count as a bypass", "file", path)
	}
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, DialContext: rpc.DialFunc(self.Machine)}
	transport.DisableKeepAlives = true
	v, err := receipt.NewVerifier(context.Background(), receipt.Config{
		Roster: roster, Console: roster.Latest().Register, HTTPClient: &http.Client{Transport: transport},
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return v, nil
}

func listsSite(roster evidence.Roster, a *wire.Accord) bool {
	return slices.ContainsFunc(roster.Latest().Sites, func(s evidence.Site) bool { return s.Accord == a.ID() })
}

// atSibling judges again a probe that has no valid receipt from this site, and was found to be as given. The result is
// rerouted if another site has it on record. It is odd, which accuses nobody, if the office does not say within
// lookUpFor.
func (p *prober) atSibling(ctx context.Context, x probeResult, sent time.Time, found sighting) sighting {
	_, ended, streamed := readLeniently(x.response)
	reached := func(site *receipt.Verifier) bool { return site.Accord() != nil && x.reachedTap(site.Accord()) }
	if found != unreceipted && listsSite(p.siblings.Roster(), p.self.Accord()) &&
		slices.ContainsFunc(p.siblings.Sites(), reached) {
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
		case err == nil, !sleep.For(ctx, time.Second):
			p.self.Log.Warn("a probe got another site's receipt, which is not borne out", "state", state, "error", err)
			return odd
		}
	}
}

// askSibling has the site that gave a receipt look it up. If it is missing, that site gets a finding.
func (p *prober) askSibling(ctx context.Context, e *receipt.Exchange) (receipt.State, error) {
	if !listsSite(p.siblings.Roster(), p.self.Accord()) { // A later edition may.
		if err := p.siblings.Refresh(ctx); err != nil || !listsSite(p.siblings.Roster(), p.self.Accord()) {
			return "", cmp.Or(err, receipt.ErrInvalid)
		}
	}
	site, err := p.siblings.Site(ctx, e)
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
