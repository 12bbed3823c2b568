package rules

import (
	"fmt"
	"math"
	"slices"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// If every disk of the inspection goes back to an old copy, only the vaults know better. So after a cold start a
// replica publishes no seal until the taps have heard the vaults. The operator can thereby put off that seal, but
// then serves nothing either.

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
	vaults := s.Accord.LatestNames(wire.Vault)
	silent := slices.DeleteFunc(slices.Clone(vaults), heard)
	enough := len(vaults)-len(silent) >= VaultsToHear(len(vaults))
	if s.Accord.HasRacks() { // Five vaults can then confirm a write, however many there are, but not those of one rack.
		inRack, places := map[string]int{}, 0
		for _, n := range s.Accord.LatestNodes {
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
// Any node may be the only one that remembers a seal, since even those that kept running may have been cut off from it.
// So all are awaited, for ever. One that has lost its disk is heard once it starts on an empty folder.
//
// Vaults hear only through taps, so if every tap has kept running, [State.AwaitedVaults] will do for them. If the
// pledges show that no seal is forgotten (pledge.go), it will do for the taps too.
//
// An outside witness cannot prove what it says, so it does not hold up an accord's first start. Its conflict still shows.
func (s State) AwaitedForSeal(timedOut bool, said func(name string) Memory) (awaited []string) {
	tapsRan := !slices.ContainsFunc(s.tapsInService(), func(tap string) bool { return !said(tap).KeptRunning })
	current := s.forgotNoSeal(said)
	spared := map[wire.Role]bool{wire.Tap: current, wire.Vault: current || tapsRan}
	hasPast := s.LastSealed() > 0 || len(coldSizes.lanes(s)) > 0
	for _, n := range s.Accord.LatestNodes {
		switch m := said(n.Name); {
		case hasPast && m.Witnessed == math.MaxUint64:
			awaited = append(awaited, "the witnesses of "+n.Name)
		case hasPast && m.Witnessed > s.LastSealed():
			awaited = append(awaited, fmt.Sprintf("%s (whose witness holds epoch %d, which the replicas lack; "+
				"if that is false, restart the office without it)", n.Name, m.Witnessed))
		case !m.Heard && s.HasReminded(n.Name) && !spared[n.Role]:
			awaited = append(awaited, n.Name)
		}
	}
	if spared[wire.Vault] {
		awaited = append(awaited, s.AwaitedVaults(timedOut, func(vault string) bool { return said(vault).Heard })...)
	}
	return awaited
}
