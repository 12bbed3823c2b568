package rules

import (
	"slices"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// If every disk of the inspection goes back to an old copy, only the vaults know better. So after a cold start a
// replica publishes no seal until the taps have heard the vaults. Nothing is served without those anyway. The operator
// can thereby put off a seal for [evidence.LongestPutOff], as it can any reveal.

// AwaitsVaults reports whether this replica may not yet publish a seal for that reason.
func (s State) AwaitsVaults() bool { return coldAt.exists(s) }

// awaitVaults returns the note that begins the wait. Another cold start does not prolong one.
func (s State) awaitVaults() []kv.Entry {
	if s.AwaitsVaults() {
		return nil
	}
	return []kv.Entry{s.stamp(coldAt)}
}

// EndWaitForVaults returns the change that ends it.
func EndWaitForVaults() kv.Txn { return kv.Txn{DeletePrefix: []string{coldAt.name}} }

// VaultsToHear returns for how many of so many vaults a seal waits: a majority, or as many as can confirm a write, if
// that is fewer. Six of nine confirm nothing, but they can open what was served before, so its audit must go on.
func VaultsToHear(vaults int) int { return min(vaults/2+1, max(2, min(vaults, 9)-2)) }

// AwaitedVaults returns the vaults that this replica still waits for, or none if it may go on. It wants all that were
// ever heard, but once it has timed out, [VaultsToHear] will do.
func (s State) AwaitedVaults(timedOut bool, heard func(vault string) bool) []string {
	vaults := s.Accord.Names(wire.Vault)
	silent := slices.DeleteFunc(slices.Clone(vaults), heard)
	enough := len(vaults)-len(silent) >= VaultsToHear(len(vaults))
	if s.Accord.HasRacks() { // Five vaults can then confirm a write, however many there are, but not those of one rack.
		inRack, places := map[string]int{}, 0
		for _, n := range s.Accord.Nodes {
			if n.Role == wire.Vault && heard(n.Name) && inRack[n.Rack] < wire.RackShards {
				inRack[n.Rack]++
				places++
			}
		}
		enough = 2*len(silent) < len(vaults) || places >= VaultsToHear(wire.WidestStripe)
	}
	if timedOut && enough || s.Now()-s.timeOf(coldAt) >= evidence.LongestPutOff {
		return nil
	}
	return slices.DeleteFunc(silent, func(vault string) bool { return !s.HasReminded(vault) })
}

// AwaitedForSeal returns the nodes that this replica must hear before it publishes a seal, or none if it may go on.
//
// Two parties' processes that have kept running know of every seal. Without those, any node may have the only disk that
// was not restored, and that looks just like a power cut after which the node stays dead. So all are awaited: the
// operator's for [evidence.LongestPutOff], and the others for ever. One that has lost its disk is heard once it starts
// on an empty folder.
func (s State) AwaitedForSeal(timedOut bool, said func(name string) Memory) []string {
	var running, silent []string
	for _, n := range s.Accord.Nodes {
		m, inspects := said(n.Name), n.Role == wire.Office || n.Role == wire.Checker
		operates := (n.Role == wire.Tap || n.Role == wire.Vault) && s.Now()-s.timeOf(coldAt) < evidence.LongestPutOff
		if inspects && m.KeptRunning && m.Epoch+1 >= s.LastSealed() {
			running = append(running, n.Name)
		} else if (inspects || operates) && !m.Heard && s.HasReminded(n.Name) {
			silent = append(silent, n.Name)
		}
	}
	if s.Parties(running) < 2 {
		return silent
	}
	return s.AwaitedVaults(timedOut, func(vault string) bool { return said(vault).Heard })
}
