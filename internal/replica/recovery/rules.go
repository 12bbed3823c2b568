package recovery

import (
	"math"
	"slices"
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
	MayRememberASlot
	MayHoldACopy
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

// A rule holds up some actions, at times that the notes tell, until it awaits nobody.
type rule struct {
	reason  Reason
	holdsUp []Action
	when    func(*Notes) bool
	awaited func(*View) []string
}

func (r *rule) applies(n *Notes, a Action) bool { return slices.Contains(r.holdsUp, a) && r.when(n) }

var rules = []rule{
	{MayKnowOfOldDisks, []Action{JoinWithoutAReplica}, always, (*View).twoCurrentParties},
	{KnowsMore, []Action{JoinWithoutAReplica}, always, (*View).betterInformed},
	{MayKnowAHistory, []Action{GiveBookmark}, founding, (*View).founders},
	{LacksAnOrigin, []Action{Answer, Audit, Seal}, founding, (*View).keepersOfTheOrigin},
	{MayKnowOfLaterEpochs, []Action{Answer, Audit, Seal}, restarting, (*View).twoCurrentParties},
	{MayKeepRecords, []Action{Answer, Audit, Seal}, halted, (*View).firstTap},
	{MayRememberASlot, []Action{Audit, Seal}, inDoubt, (*View).omittedReplicas},
	{MayHoldACopy, []Action{Audit, Seal}, inDoubt, (*View).inspectors},
	{MayRememberASeal, []Action{Seal}, inDoubt, (*View).tapsAndVaults},
	{MayKeepASeal, []Action{Seal}, inDoubt, (*View).mostVaults},
	{AsksWitnesses, []Action{Seal}, inDoubt, (*View).askingOffices},
	{WitnessIsAhead, []Action{Seal}, inDoubt, (*View).contradictedOffices},
	{MayKnowOfASnapshot, []Action{SealWithoutAReplica}, always, (*View).twoParties},
	{OfficeComesFirst, []Action{Extend}, always, (*View).offices},
	{LacksThePledge, []Action{Cosign}, pledging, (*View).holders},
	{LacksACopy, []Action{Accuse, Confirm}, always, (*View).copiers},
	{NobodyHasACopy, []Action{Show, Confirm}, always, (*View).firstCopier},
}

func always(*Notes) bool       { return true }
func halted(n *Notes) bool     { return n.Halted }
func founding(n *Notes) bool   { return n.Halted && n.Founding }
func restarting(n *Notes) bool { return n.Halted && !n.Founding }
func inDoubt(n *Notes) bool    { return n.InDoubt }
func pledging(n *Notes) bool   { return n.Pledging }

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
	if v.Waited >= ReminderWait && v.parties(done) >= 3 {
		return nil
	}
	return v.names(func(n *Node) bool { return n.inspects() && !done(n) })
}

// firstTap makes a replica wait briefly for the taps that were serving, and longer for one of them. Only they know what
// was committed since the last seal.
func (v *View) firstTap() []string {
	isTap := func(n *Node) bool { return n.Role == wire.Tap && n.Known && !n.Barred && !n.Retiring }
	heard := func(n *Node) bool { return isTap(n) && (n.Heard || n.Resumed) }
	if v.Waited >= TapWait || v.Waited >= ReminderWait && v.any(heard) {
		return nil
	}
	return v.names(func(n *Node) bool { return isTap(n) && !heard(n) && n.Serving })
}

// omittedReplicas makes every slot wait for the replicas without which this one has caught up. They may be the only
// nodes that remember its certificate. They are spared if no cosignature is forgotten, and no tap can have forgotten a record.
func (v *View) omittedReplicas() []string {
	if !v.Behind && v.heardEveryPledge() && v.everyTapRan() {
		return nil
	}
	return v.names(func(n *Node) bool { return n.Omitted })
}

// inspectors makes a replica wait for every office and checker, for ever. Any may be the only one that holds a pledge or a
// copy, since even those that kept running may have been cut off. One that has lost its disk is heard once it starts
// on an empty folder.
func (v *View) inspectors() []string {
	return v.names(func(n *Node) bool { return n.inspects() && n.isSilent() })
}

// tapsAndVaults makes a seal wait for those too, unless no seal is forgotten. Vaults hear only through taps, so they are
// also spared if every tap has kept running.
func (v *View) tapsAndVaults() []string {
	var awaited []string
	if !v.forgotNoSeal() {
		awaited = v.silentTaps()
	}
	if !v.sparesVaults() {
		awaited = append(awaited, v.silentVaults()...)
	}
	return awaited
}

func (v *View) silentTaps() []string {
	return v.names(func(n *Node) bool { return n.Role == wire.Tap && n.isSilent() && !n.Retiring })
}

// silentVaults names the taps instead while none is heard, since the vaults may then be running.
func (v *View) silentVaults() []string {
	vaults := v.names(func(n *Node) bool { return n.Role == wire.Vault && n.isSilent() })
	if taps := v.silentTaps(); len(vaults) > 0 && len(taps) > 0 && !v.any(func(n *Node) bool { return n.Role == wire.Tap && n.Heard }) {
		return taps
	}
	return vaults
}

// forgotNoSeal reports whether the replica is sure to remember each seal and amendment that it has cosigned.
func (v *View) forgotNoSeal() bool { return !v.ForgotChain && v.heardEveryPledge() }

// heardEveryPledge reports whether the latest pledge is sure to be in a bookmark that has come back. Each is held by an
// office or a checker, so it is if all of those kept running.
func (v *View) heardEveryPledge() bool {
	return !v.any(func(n *Node) bool { return n.inspects() && !n.Barred && (!n.KeptRunning || n.Epoch+1 < v.Sealed) })
}

func (v *View) everyTapRan() bool {
	return !v.any(func(n *Node) bool { return n.Role == wire.Tap && !n.KeptRunning })
}

func (v *View) sparesVaults() bool { return v.forgotNoSeal() || v.everyTapRan() }

// VaultsToHear returns for how many of so many vaults a seal waits: a majority, or as many as can confirm a write, if
// that is fewer. Six of nine confirm nothing, but they can open what was served before, so its audit must go on.
func VaultsToHear(vaults int) int { return min(vaults/2+1, max(2, min(vaults, 9)-2)) }

// mostVaults makes a seal wait for vaults that [View.tapsAndVaults] spares: briefly for all, and for a day for
// [VaultsToHear]. The operator can thereby put off the seal, but then serves nothing either.
func (v *View) mostVaults() []string {
	if !v.sparesVaults() || v.DoubtedFor >= evidence.LongestPutOff {
		return nil
	}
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
	return v.silentVaults()
}

// askingOffices makes a seal wait until the offices have asked their outside witnesses. A witness cannot prove what it
// says, so it does not hold up an accord's first start.
func (v *View) askingOffices() []string {
	return v.names(func(n *Node) bool { return v.HasPast && n.Witnessed == math.MaxUint64 })
}

// contradictedOffices makes a seal wait while an office's witness holds an epoch that the replicas lack.
func (v *View) contradictedOffices() []string {
	return v.names(func(n *Node) bool {
		return v.HasPast && n.Witnessed > v.Sealed && n.Witnessed != math.MaxUint64
	})
}

// twoParties makes a seal that lacks a replica's report wait until two of the office and the checkers have found nothing
// missing. No draw can be made without two of those anyway.
//
// Replicas that were restored together with their memory take that for a pause, and have no cold start. Two of them
// and one that was cut off would otherwise seal an epoch a second time, while the fourth is absent.
func (v *View) twoParties() []string {
	known := func(n *Node) bool { return n.Known && !n.Barred }
	if v.parties(known) < 2 || v.parties(func(n *Node) bool { return n.Known && n.Fresh }) >= 2 {
		return nil
	}
	return v.names(func(n *Node) bool { return n.inspects() && known(n) && !n.Fresh })
}

// offices gives the offices a moment after any start, even if the replica has never heard of them, since its disk may be
// a copy from before it had.
func (v *View) offices() []string {
	return v.names(func(n *Node) bool { return v.Waited < ReminderWait && n.Role == wire.Office && !n.Heard })
}

// holders makes a cosignature wait until an office or a checker holds the replica's pledge. A node that is cut off from
// the replicas cannot tell that from their outage. Without this it could therefore never say that they had decided nothing.
//
// If no office or checker was ever heard, none could vouch for this replica without first getting the pledge.
func (v *View) holders() []string {
	return v.oneInspector(func(n *Node) bool { return n.Holds >= v.Pledged })
}

// oneInspector returns every office and checker, unless one of them passes a test.
func (v *View) oneInspector(done test) []string {
	if v.any(func(n *Node) bool { return n.inspects() && done(n) }) {
		return nil
	}
	return v.names(func(n *Node) bool { return n.inspects() && n.Known && !n.Barred })
}

// copiers makes a fact that nobody would make again wait until it is on the disk of each office and checker that is in
// touch. Any one of them then brings it back after a restore. One that dies, or whose disk hangs, is soon out of touch.
func (v *View) copiers() []string {
	return v.names(func(n *Node) bool { return n.inspects() && n.InTouch && n.Synced < v.Revision })
}

// firstCopier makes a decision or a confirmation wait for at least one copy, which [View.inspectors] is then sure to get
// back. An exhibit does not, or their absence would hide a violation.
func (v *View) firstCopier() []string {
	return v.oneInspector(func(n *Node) bool { return n.Synced >= v.Revision })
}
