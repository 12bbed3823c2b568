package rules

import (
	"fmt"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file lists all that a replica keeps in its store of facts. Each declaration fixes a key's name, the type of its
// value and that value's encoding; keytypes.go has the machinery. Names and encodings are a stored format, so they must not
// change. testdata/keys.txt shows a whole store.
//
// EPOCH, LANE and NUMBER are padded with zeros, so that keys sort in numerical order. TAP, REPLICA and CHECKER are
// nodes' names, and INDEX is a challenge's number within its epoch.

// These hold facts, which are verified before they go in, and which replicas copy from each other. incidents.go has some more.
// chapters.go says where those of old epochs go.
var (
	// lane/TAP/LANE holds the first claim to a lane, and rival/TAP/LANE a different one, if there is any. After those,
	// rival/TAP/LANE/HASH holds one claim of each further key. Replicas can have them in different orders.
	laneClaims  = byLane("lane/", statement[wire.LaneClaim]())
	rivalClaims = byLane("rival/", statement[wire.LaneClaim]())

	// attestation/PROFILE/CHECKER holds the latest version of whether the checker can replay a model's profile.
	attestations = prefix[*wire.Attestation]{"attestation/", statement[wire.Attestation]()}

	// chain/EPOCH/NUMBER holds the certificate of each amendment.
	amendments = prefix[*evidence.Certificate]{"chain/", statement[evidence.Certificate]()}

	// seal/EPOCH/REPLICA/ROOT holds a cosignature, until the epoch is published.
	cosignatures = byEpoch("seal/", statement[wire.Cosignature]())

	// published/EPOCH holds a seal with a majority's cosignatures, until the epoch's records have expired.
	publishedSeals = byEpoch("published/", statement[wire.Published]())

	// order/EPOCH/TAP holds the office's order for a reserve, while that epoch is held.
	orders = byEpoch("order/", statement[wire.Order]())

	// reveals/EPOCH/NUMBER holds the certificate of each batch of reveals, until the epoch is archived.
	batches = byEpoch("reveals/", statement[evidence.Certificate]())

	// endings/EPOCH/NUMBER holds the certificate of each list of endings, until the epoch is archived.
	endingLists = byEpoch("endings/", statement[evidence.Certificate]())

	// epoch/EPOCH/ is the prefix of the epoch's draw, lapses and votes, until it is archived.
	drawnEpochs = byEpoch("epoch/", raw)

	// archive/EPOCH/0 holds the certificate of an epoch's final bundle.
	archives = byEpoch("archive/", statement[evidence.Certificate]())

	// timesheet/EPOCH holds the certificate of an epoch's timesheet, and time/EPOCH/NUMBER each that dates some findings.
	timesheets = byEpoch("timesheet/", statement[evidence.Certificate]())
	datings    = byEpoch("time/", statement[evidence.Certificate]())

	// backlog/EPOCH holds the certificate of the backlog that ends with the epoch, until that has its timesheet.
	backlogs = byEpoch("backlog/", statement[evidence.Certificate]())

	// probes/CHECKER/EPOCH/RUN holds the latest version of a checker's counts of its probes. RUN tells apart the checker's
	// processes, which matters if it restarts.
	probeReports = prefix[*evidence.ProbeReport]{"probes/", statement[evidence.ProbeReport]()}

	// roster holds the office's latest notice of the roster, which no rule looks at.
	rosterKey = keyOf(new(evidence.RosterNotice))

	// note/HASH holds an inspector's note, which no rule looks at.
	notes = prefix[*evidence.Note]{"note/", statement[evidence.Note]()}

	// case/HASH holds a question, a reply, an opinion or a closure. No rule looks at those either.
	caseFacts = prefix[[]byte]{"case/", raw}
)

// watches returns the keys watched/REPLICA/EPOCH, which hold the latest version of each watch until its epoch has a
// timesheet.
func watches(replica string) epochTable[*evidence.Watch] {
	return byEpoch("watched/"+replica+"/", statement[evidence.Watch]())
}

// probes returns the keys OUTCOME/TAP/LANE/CHECKER, which each hold one probe that may have got output without a valid receipt.
func probes(outcome evidence.ProbeOutcome) laneTable[*evidence.Probe] {
	return byLane(outcome.String()+"/", statement[evidence.Probe]())
}

// drawKey returns epoch/EPOCH/draw.
func drawKey(epoch uint64) key[*wire.Draw] { return keyOf(&wire.Draw{Epoch: epoch}) }

// lapses returns the keys epoch/EPOCH/lapse/INDEX/REPLICA of one challenge, from which its miss is put together.
func lapses(epoch uint64, index uint32) prefix[*wire.Lapse] {
	return prefix[*wire.Lapse]{fmt.Sprintf("%slapse/%08d/", wire.EpochPrefix(epoch), index), statement[wire.Lapse]()}
}

// votes returns the keys epoch/EPOCH/vote/INDEX/CHECKER/REASON. Only a checker that lies, or that had given up, has
// two reasons for one challenge.
func votes(epoch uint64) prefix[*evidence.Vote] {
	return prefix[*evidence.Vote]{wire.EpochPrefix(epoch) + "vote/", statement[evidence.Vote]()}
}

// own begins the keys of a replica's own notes, which it never passes on. Most are an index of its facts.
const own = "own/"

var (
	// whole is there unless the store has been lost or damaged, and has not caught up since.
	wholeKey = key[string]{own + "whole", text}

	// owner names the replica whose store this is.
	ownerKey = key[string]{own + "owner", text}

	// lost is there if the replicas' disks were found to be old copies, and says how. It stops this replica for good.
	lostKey = key[string]{own + "lost", text}

	// founding is empty from a genesis until the first wait for reminders is over, and then says so.
	foundingKey = key[string]{own + "founding", text}

	// began holds the date, in Unix milliseconds, by which a tap had claimed a lane in the first epoch.
	beganKey = key[uint64]{own + "began", expiredKey.codec}

	// waiting is "yes" from a cold start until other nodes have had their chance to show that the disks are old copies.
	waitingKey = key[string]{own + "waiting", text}

	// reminder/NODE is there if the node has ever sent this replica a reminder, or for a vault, shown a tap one.
	reminders = prefix[string]{own + "reminder/", text}

	// cold/TAP/LANE holds the size that the lane had at the latest cold start at which it was open, or its tap's last. That is lane 0 if the tap had none.
	coldSizes = byLane(own+"cold/", expiredKey.codec)

	// found/TAP/LANE holds the size that the lane had at a cold start, before its tap sent any records again.
	foundSizes = byLane(own+"found/", expiredKey.codec)

	// live-end/TAP/LANE holds where a tap that had kept running said that the lane ended.
	liveEnds = byLane(own+"live-end/", record((*liveEnd).code))

	// cold-epoch/TAP/LANE holds the epoch that was open at that cold start, or a later one.
	coldEpochs = byLane(own+"cold-epoch/", expiredKey.codec)

	// origin, count and pledged are for bookmarks: see [recovery.Bookmark] and [State.Pledged].
	originKey  = key[uint64]{own + "origin", expiredKey.codec}
	countKey   = key[uint64]{own + "count", expiredKey.codec}
	pledgedKey = key[uint64]{own + "pledged", expiredKey.codec}

	// unchecked/NODE holds the first count that the disk had not reached at a cold start, until the node has handed its
	// bookmark back, and then 0. behind is "yes" if some node's had reached it. forgot holds the most that one had of the chain, if the disk had less.
	unchecked = prefix[uint64]{own + "unchecked/", expiredKey.codec}
	behindKey = key[string]{own + "behind", text}
	forgotKey = key[uint64]{own + "forgot", expiredKey.codec}

	// least holds the count of the first bookmark that has all that earlier ones have shown to be missing.
	leastKey = key[uint64]{own + "least", expiredKey.codec}

	// owed/TAP/LANE says what a bookmark had of a lane that now has less. It stays once that is settled.
	owed = byLane(own+"owed/", record((*debt).code))

	// absent/REPLICA is "yes" while that replica is awaited.
	absent = prefix[string]{own + "absent/", text}

	// reopened/TAP/LANE is there if the lane was claimed during such a wait: see oldwaits.go.
	reopened = byLane(own+"reopened/", text)

	// decided is written as "yes" with each decision that needs a spare, and is emptied once that has one.
	decidedKey = key[string]{own + "decided", text}

	// cosigned/SLOT says what this replica has cosigned, until the slot is decided.
	cosigned = prefix[*evidence.Endorsement]{own + "cosigned/", statement[evidence.Endorsement]()}

	// carried/SLOT holds a copy of that note, if it is from an earlier data format, until its value is known to be here.
	carried = prefix[*evidence.Endorsement]{own + "carried/", statement[evidence.Endorsement]()}

	// proposal/SLOT holds the first proposal that this replica was shown, and stance/SLOT what it has signed and
	// promised in ballots, until the slot is decided.
	proposals = prefix[*evidence.Certificate]{own + "proposal/", statement[evidence.Certificate]()}
	stances   = prefix[stance]{own + "stance/", record((*stance).code)}
	// dated/CAUSE/SUBJECT/NUMBER is there if a certificate has dated that finding.
	datedTopics = prefix[string]{own + "dated/", text}

	// closed/TAP/LANE says where a seal closed the lane.
	closedLanes = byLane(own+"closed/", record((*ClosedLane).code))

	// binding/EPOCH/TAP holds the first epoch whose seal may not leave out the order for that reserve.
	bindingFrom = byEpoch(own+"binding/", expiredKey.codec)

	// opened/EPOCH/TAP is there if a seal has opened that reserve, while that epoch is held.
	openedReserves = byEpoch(own+"opened/", text)

	// complaint/TAP/LANE holds a tap's signed release whose record the lane lacks, until that is proved or disproved.
	complaints = byLane(own+"complaint/", statement[wire.Release]())

	// length/EPOCH holds the length in the epoch's seal, and expired the last epoch whose records have expired.
	lengths    = byEpoch(own+"length/", timestamp)
	expiredKey = key[uint64]{own + "expired", record(func(epoch *uint64, c *canon.Coder) { c.U64(epoch) })}

	// extended/EPOCH holds the age up to which a wait for absent nodes has kept the epoch in service: see oldwaits.go.
	extendedTo = byEpoch(own+"extended/", timestamp)

	// age holds for how long the epoch after some seal had been open, at this replica's last bookmark.
	ageKey = key[epochAge]{own + "age", record((*epochAge).code)}

	// attended/EPOCH holds for how much of that length this replica knows an office to have been up.
	attended = byEpoch(own+"attended/", timestamp)

	// bundled is the last epoch up to which this replica has had its own copy of every archived bundle.
	bundledKey = key[uint64]{own + "bundled", expiredKey.codec}

	// endorsed is the last epoch for which this replica has endorsed a seal.
	endorsedKey = key[uint64]{own + "endorsed", expiredKey.codec}

	// chapter/EPOCH notes the chapter that ends with the epoch, and filled how far the chapters have their bundles.
	chapters  = byEpoch(own+"chapter/", record((*Chapter).code))
	filledKey = key[uint64]{own + "filled", expiredKey.codec}

	// passed is there if this replica has gone past an epoch whose closing facts no replica had.
	passedKey = key[string]{own + "passed", text}

	// review/EPOCH says how far a drawn epoch's reveals have come, and reveal/EPOCH/INDEX holds each.
	reviews        = byEpoch(own+"review/", record((*review).code))
	indexedReveals = byEpoch(own+"reveal/", statement[wire.Reveal]())

	// ending/EPOCH/INDEX holds the verdict that a slot has given the challenge.
	endings = byEpoch(own+"ending/", record(func(r *evidence.Reason, c *canon.Coder) {
		canon.Enum(c, r, evidence.LastReason)
	}))
)

// These notes each hold a moment in ledger time: see [State.mark].
var (
	times = prefix[time.Duration]{own + "time/", timestamp}

	sealedAt  = key[time.Duration]{times.name + "sealed", timestamp} // when the last seal came
	coldAt    = key[time.Duration]{times.name + "cold", timestamp}   // of a cold start, until a rollback is ruled out
	coldTaps  = times.under("unheard")                               // TAP/: of a cold start, until the tap is heard
	claimedAt = times.under("claimed")                               // TAP: when its latest claim came
	gaps      = byLane(times.name+"gap/", timestamp)                 // when a fenced lane fell silent, until that is measured

	proposedAt = times.under("proposed") // SLOT: when its first proposal came

	drawTimes    = byEpoch(times.name+"drawn/", timestamp)   // when the draw came
	openingTimes = byEpoch(times.name+"opening/", timestamp) // when an opening of this epoch or an earlier one last came
	noRoomTimes  = byEpoch(times.name+"full/", timestamp)    // when there was last no room for the epoch's openings
	queuedTimes  = byEpoch(times.name+"queued/", timestamp)  // when the epoch last waited behind an earlier one
	verdictTimes = byEpoch(times.name+"verdict/", timestamp) // when the last challenge got its verdict
)
