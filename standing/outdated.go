package standing

import (
	"cmp"
	"fmt"
	"net/netip"
	"net/url"
	"slices"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file has the terms that earlier releases accepted, and that cannot support a claim. From level 2, such a claim is
// unconfirmed, and names the amendment that it needs. Epochs of level 1 keep the standing that they had.

// outdatedEngines are the values of [wire.Profile.Engine] under which a cheat can hide behind a large grammar or a chat
// template, and text or counts can be wrong without a mismatch. Their rules cannot change, since past answers must replay.
var outdatedEngines = []string{"llama.cpp", "llama.cpp/2", "vllm", "vllm/2", "sglang", "sglang/2"}

// askForAmendments leaves each claim unconfirmed that the terms of one of the period's epochs cannot support.
func (c *Claims) askForAmendments(a *wire.Accord, period []*evidence.Summary) {
	var volume, profile, credit, share string
	var last *wire.Terms
	for _, e := range period {
		t := a.At(e.Epoch).Latest()
		if t.Level < 2 || t == last {
			continue
		}
		last = t
		if !t.Policy.DeclaresVolume() && !isTrial(t) {
			volume = cmp.Or(volume, fmt.Sprintf("The terms of epoch %d declare no volume of traffic, so cheap answers "+
				"could thin out the samples: amend them with volume_requests, volume_bytes and max_samples.", e.Epoch))
		}
		for _, m := range t.Models {
			if !slices.Contains(outdatedEngines, m.Engine) {
				continue
			}
			why := fmt.Sprintf("In epoch %d the model %s has a profile from an earlier release, under which "+
				"a cheat could pass: amend the accord to declare the model again.", e.Epoch, m.Name)
			profile = cmp.Or(profile, why)
			if m.TokenWork > 0 && t.Policy.Compute.Declared() {
				credit = cmp.Or(credit, why)
			}
		}
		if p := t.Policy.Compute; p.Declared() && p.EnginePercent == 0 && c.Compute.State == Unconfirmed && c.Compute.Unearned > 0 {
			share = "Nothing limits how much of the capacity clients can take, so their requests can hide any " +
				"training: amend the accord with compute.engine_percent."
		}
	}
	c.Answers.lacks(volume, profile)
	c.Compute.lacks(credit, share)
}

// lacks adds the sentences that are not empty to a claim that is checked and not violated, and leaves it unconfirmed.
func (c *Claim) lacks(sentences ...string) {
	for _, why := range sentences {
		if why != "" && c.State == Holds {
			*c = Claim{Unconfirmed, why}
		} else if why != "" && c.State == Unconfirmed {
			c.Because += " " + why
		}
	}
}

// isTrial reports whether no customer could get a real model's answer under some terms: they have only the lab's
// stand-ins, or only links on loopback. A trial may have a fixed number of samples, so that any load can be tried on it.
func isTrial(t *wire.Terms) bool {
	isReal := func(m wire.Model) bool { return m.Engine != "stand-in" }
	isRemote := func(n wire.Node) bool {
		link, err := url.Parse(n.Public)
		if n.Role != wire.Tap || err != nil {
			return n.Role == wire.Tap
		}
		ip, _ := netip.ParseAddr(link.Hostname())
		return !ip.IsLoopback() && link.Hostname() != "localhost"
	}
	return !slices.ContainsFunc(t.Models, isReal) || !slices.ContainsFunc(t.Nodes, isRemote)
}
