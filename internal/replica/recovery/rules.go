package recovery

import (
	"math"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// A Reason says which rule makes a replica wait for a node.
type Reason uint8

// Each is described at the method that applies its rule.
const (
	MayKnowOfOldDisks Reason = iota + 1
	KnowsMore
	MayKnowAHistory
	LacksAnOrigin
	MayKnowOfLaterEpochs
	MayKeepRecords
	HasWhatIsMissing
	MayKnowOfASealedLane
	MayRememberASlot
	MayKeepVerdicts
	MayRememberASeal
	MayKeepASeal
	AsksWitnesses
	WitnessIsAhead
	MayKnowOfASnapshot
	OfficeComesFirst
	LacksThePledge
	LacksACopy
	NobodyHasACopy
)

// IsAbsence reports whether the wait would end if the node merely ran, and could reach the replica.
func (r Reason) IsAbsence() bool { return r != KnowsMore && r != AsksWitnesses && r != WitnessIsAhead }

type rule struct {
	reason  Reason
	holdsUp []Action
	awaited func(*View) []string
}

var rules = []rule{
	{MayKnowOfOldDisks, []Action{JoinWithoutAReplica}, (*View).twoCurrentParties},
	{KnowsMore, []Action{JoinWithoutAReplica}, (*View).betterInformed},
	{MayKnowAHistory, []Action{GiveBookmark}, (*View).founders},
	{LacksAnOrigin, []Action{Serve}, (*View).keepersOfTheOrigin},
	{MayKnowOfLaterEpochs, []Action{Serve}, (*View).inspectors},
	{MayKeepRecords, []Action{Serve}, (*View).firstTap},
	{HasWhatIsMissing, []Action{Commit}, (*View).neededReplicas},
	{MayKnowOfASealedLane, []Action{Commit}, (*View).vaultsFirst},
	{MayRememberASlot, []Action{Decide, Reveal, Seal}, (*View).omittedReplicas},
	{MayKeepVerdicts, []Action{Reveal}, (*View).voters},
	{MayRememberASeal, []Action{Seal}, (*View).everybody},
	{MayKeepASeal, []Action{Seal}, (*View).mostVaults},
	{AsksWitnesses, []Action{Seal}, (*View).askingOffices},
	{WitnessIsAhead, []Action{Seal}, (*View).contradictedOffices},
	{MayKnowOfASnapshot, []Action{SealWithoutAReplica}, (*View).twoParties},
	{OfficeComesFirst, []Action{Extend}, (*View).offices},
	{LacksThePledge, []Action{Cosign}, (*View).holders},
	{LacksACopy, []Action{Show, Confirm}, (*View).copiers},
	{NobodyHasACopy, []Action{Confirm}, (*View).firstCopier},
}

const (
	// ReminderWait is how long a replica waits for nodes that it can do without. A running node is heard within that.
	ReminderWait = 2 * time.Second
	// TapWait is how long it waits for the first tap. Nothing is served without one.
	TapWait = 10 * time.Second
)

// twoCurrentParties makes a replica wait briefly for every office and checker. It then goes on without some, but only on the
// word of two parties that remember something, since a node that has lost its disk finds nothing missing from any copy.
// Nor does one that was off when the copy was made. So if only two answer, neither may lack more than the last seal,
// which may have come just before the stop.
func (v *View) twoCurrentParties() []string {
	remembers := func(n *Node) bool { return n.Known && n.Heard && n.Remembers }
	current := func(n *Node) bool { return remembers(n) && n.Epoch+1 >= v.Sealed }
	if v.Waited >= ReminderWait && (v.parties(current) >= 2 || v.parties(remembers) > 2) {
		return nil
	}
	return v.names(func(n *Node) bool { return n.inspects() && n.isSilent() })
}

// betterInformed keeps a replica from doing without another if the disks are known to be old. The absent one may have
// all that they lack, and then nothing is lost.
func (v *View) betterInformed() []string { return v.names(func(n *Node) bool { return n.KnowsMore }) }

// founders makes a genesis wait for the office and the checkers, of whom it has never heard. If the accord has a history
// already, no node may be given a bookmark of a second before they can say so. It would later stop the first one's disks.
func (v *View) founders() []string { return v.threeParties(func(n *Node) bool { return n.Heard }) }

// keepersOfTheOrigin makes a genesis serve only once they hold its bookmarks, so that any later genesis is noticed.
func (v *View) keepersOfTheOrigin() []string {
	return v.threeParties(func(n *Node) bool { return n.Holds > 0 })
}

// threeParties makes a genesis wait for every office and checker. After a while three parties will do, as for an audit.
func (v *View) threeParties(done test) []string {
	if !v.Halted || !v.Founding || v.Waited >= ReminderWait && v.parties(done) >= 3 {
		return nil
	}
	return v.names(func(n *Node) bool { return n.inspects() && !done(n) })
}

// inspectors makes any other replica serve only on the word of [View.twoCurrentParties], after a cold start.
func (v *View) inspectors() []string {
	if !v.Halted || v.Founding {
		return nil
	}
	return v.twoCurrentParties()
}

// firstTap makes a replica wait briefly for the taps that were serving, and longer for one of them. Only they know what
// was committed since the last seal.
func (v *View) firstTap() []string {
	isTap := func(n *Node) bool { return n.Role == wire.Tap && n.Known && !n.Retiring }
	heard := func(n *Node) bool { return isTap(n) && (n.Heard || n.Resumed) }
	if !v.Halted || v.Waited >= TapWait || v.Waited >= ReminderWait && v.any(heard) {
		return nil
	}
	return v.names(func(n *Node) bool { return isTap(n) && !heard(n) && n.Serving })
}

// neededReplicas makes a replica that knows its disk to be old take no records, until it has copied from those without which it
// caught up. They may have sealed another history of the lane, and the new records would then be lost.
func (v *View) neededReplicas() []string {
	return v.names(func(n *Node) bool { return v.Behind && n.Omitted })
}

// vaultsFirst lets the vaults say so first, unless a rollback is ruled out. They are heard only once a tap is, and nothing can be
// served without them anyway.
func (v *View) vaultsFirst() []string {
	if len(v.omittedReplicas()) == 0 {
		return nil
	}
	return v.silentVaults()
}

// omittedReplicas makes every slot wait for the replicas without which this one has caught up. They may be the only
// nodes that remember its certificate. They are spared if no cosignature is forgotten, and no tap can have forgotten a record.
func (v *View) omittedReplicas() []string {
	if !v.Behind && v.heardEveryPledge() && v.everyTapRan() {
		return nil
	}
	return v.names(func(n *Node) bool { return n.Omitted })
}

// MayHaveMissedASeal reports whether a replica that is awaited may have a seal of which a tap knows nothing, or another history
// of its lane. The tap must then write to a new lane, so this holds up no action.
func (v *View) MayHaveMissedASeal(tap string) bool {
	ran := func(n *Node) bool { return n.Name == tap && n.KeptRunning }
	return len(v.omittedReplicas()) > 0 && !(v.heardEveryPledge() && v.any(ran))
}

// voters makes reveals wait for every checker, or for two that kept running. Any verdict that the replicas have forgotten
// has the vote of one of those, which brings its copy.
func (v *View) voters() []string {
	unsure := func(n *Node) bool { return n.Role == wire.Checker && n.Known && !n.KeptRunning }
	if !v.InDoubt || v.parties(unsure) < 2 {
		return nil
	}
	return v.names(func(n *Node) bool { return unsure(n) && !n.Heard })
}

// everybody makes a seal wait for every node, for ever. Any may be the only one that remembers a seal, since even those
// that kept running may have been cut off from it. One that has lost its disk is heard once it starts on an empty folder.
//
// Taps and vaults are spared if no seal is forgotten. Vaults hear only through taps, so they are also spared if
// every tap has kept running.
func (v *View) everybody() []string {
	if !v.InDoubt {
		return nil
	}
	sparesTaps, sparesVaults := v.forgotNoSeal(), v.sparesVaults()
	return v.names(func(n *Node) bool {
		spared := n.Role == wire.Tap && sparesTaps || n.Role == wire.Vault && sparesVaults
		return n.isSilent() && !n.Retiring && !spared
	})
}

// forgotNoSeal reports whether the replica is sure to remember each seal and amendment that it has cosigned.
func (v *View) forgotNoSeal() bool { return !v.ForgotChain && v.heardEveryPledge() }

// heardEveryPledge reports whether the latest pledge is sure to be in a bookmark that has come back. Each is held by an
// office or a checker, or else by every tap. So all offices and checkers and one tap know of each, if they kept running.
func (v *View) heardEveryPledge() bool {
	unsure := func(n *Node) bool { return n.inspects() && (!n.KeptRunning || n.Epoch+1 < v.Sealed) }
	tapRan := func(n *Node) bool { return n.Role == wire.Tap && !n.Retiring && n.KeptRunning }
	return v.any(tapRan) && !v.any(unsure)
}

func (v *View) everyTapRan() bool {
	return !v.any(func(n *Node) bool { return n.Role == wire.Tap && !n.KeptRunning })
}

func (v *View) sparesVaults() bool { return v.forgotNoSeal() || v.everyTapRan() }

// VaultsToHear returns for how many of so many vaults a seal waits: a majority, or as many as can confirm a write, if
// that is fewer. Six of nine confirm nothing, but they can open what was served before, so its audit must go on.
func VaultsToHear(vaults int) int { return min(vaults/2+1, max(2, min(vaults, 9)-2)) }

// mostVaults makes a seal wait for vaults that [View.everybody] spares: briefly for all, and for a day for
// [VaultsToHear]. The operator can thereby put off the seal, but then serves nothing either.
func (v *View) mostVaults() []string {
	if !v.InDoubt || !v.sparesVaults() || v.DoubtedFor >= evidence.LongestPutOff {
		return nil
	}
	return v.silentVaults()
}

// silentVaults returns those that are silent, or none once a brief wait is over and [VaultsToHear] are heard.
func (v *View) silentVaults() []string {
	vaults, heard, places, inRack := 0, 0, 0, map[string]int{}
	for _, n := range v.Nodes {
		if n.Role != wire.Vault {
			continue
		}
		vaults++
		if n.Heard {
			heard++
		}
		if n.Heard && n.Rack != "" && inRack[n.Rack] < wire.RackShards {
			inRack[n.Rack]++
			places++
		}
	}
	enough := heard >= VaultsToHear(vaults)
	if places > 0 { // With racks, five vaults can confirm a write, however many there are, but not those of one rack.
		enough = 2*heard > vaults || places >= VaultsToHear(wire.WidestStripe)
	}
	if enough && v.Waited >= ReminderWait {
		return nil
	}
	return v.names(func(n *Node) bool { return n.Role == wire.Vault && n.isSilent() })
}

// askingOffices makes a seal wait until the offices have asked their outside witnesses. A witness cannot prove what it
// says, so it does not hold up an accord's first start.
func (v *View) askingOffices() []string {
	return v.names(func(n *Node) bool { return v.InDoubt && v.HasPast && n.Witnessed == math.MaxUint64 })
}

// contradictedOffices makes a seal wait while an office's witness holds an epoch that the replicas lack.
func (v *View) contradictedOffices() []string {
	return v.names(func(n *Node) bool {
		return v.InDoubt && v.HasPast && n.Witnessed > v.Sealed && n.Witnessed != math.MaxUint64
	})
}

// twoParties makes a seal that lacks a replica's report wait until two of the office and the checkers have found nothing
// missing. No draw can be made without two of those anyway.
//
// Replicas that were restored together with their memory take that for a pause, and have no cold start. Two of them
// and one that was cut off would otherwise seal an epoch a second time, while the fourth is absent.
func (v *View) twoParties() []string {
	known := func(n *Node) bool { return n.Known }
	if v.parties(known) < 2 || v.parties(func(n *Node) bool { return n.Known && n.Fresh }) >= 2 {
		return nil
	}
	return v.names(func(n *Node) bool { return n.inspects() && n.Known && !n.Fresh })
}

// offices gives the offices a moment after any start, even if the replica has never heard of them, since its disk may be
// a copy from before it had.
func (v *View) offices() []string {
	return v.names(func(n *Node) bool { return v.Waited < ReminderWait && n.Role == wire.Office && !n.Heard })
}

// holders makes a cosignature wait until an office or a checker holds the replica's pledge, or else every tap does. A node
// that is cut off from the replicas cannot tell that from their outage. Without this it could therefore never say that
// they had decided nothing.
//
// If no office or checker was ever heard, none could vouch for this replica without first getting the pledge.
func (v *View) holders() []string {
	lacks := func(n *Node) bool { return n.Known && n.Holds < v.Pledged }
	holds := func(n *Node) bool { return n.inspects() && n.Holds >= v.Pledged }
	if v.any(holds) || !v.any(func(n *Node) bool { return n.Role == wire.Tap && lacks(n) }) ||
		!v.any(func(n *Node) bool { return n.inspects() && n.Known }) {
		return nil
	}
	return v.names(func(n *Node) bool { return (n.inspects() || n.Role == wire.Tap) && lacks(n) })
}

// copiers makes a fact that nobody would make again wait until it is on the disk of each office and checker that is in
// touch. Any one of them then brings it back after a restore. One that dies, or whose disk hangs, is soon out of touch.
func (v *View) copiers() []string {
	return v.names(func(n *Node) bool { return n.inspects() && n.InTouch && n.Synced < v.Revision })
}

// firstCopier makes a confirmation wait for at least one copy. An exhibit does not, or their absence would hide a violation.
func (v *View) firstCopier() []string {
	if v.any(func(n *Node) bool { return n.inspects() && n.Synced >= v.Revision }) {
		return nil
	}
	return v.names(func(n *Node) bool { return n.inspects() && n.Known })
}
