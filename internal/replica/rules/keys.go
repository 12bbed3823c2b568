package rules

import (
	"fmt"

	"github.com/tapseal/tapseal/audit"
)

// This file lists the ledger's whole key space, and saved.go has that of the saved evidence. Each declaration fixes a key's name, the type of its
// value and that value's encoding; keytypes.go has the machinery. Names and encodings are a stored
// format, so they must not change. testdata/keys.txt shows a whole ledger.
//
// EPOCH and LANE are numbers padded with zeros, so that keys sort in numerical order. TAP, REPLICA and CHECKER are
// nodes' names, and INDEX is a challenge's number within its epoch. Every time that an entry holds as a time.Duration
// is a moment in ledger time (see clock.go).
//
// There are two kinds of entry. A fact is a signed statement, which anybody can verify, and whose Key
// method in package audit says where it is stored. The other entries are the replicas' own unsigned
// bookkeeping. An entry is written once unless its comment says that it is overwritten.

// Format is the version of the key space.
const Format = "2"

// The ledger as a whole.
var (
	// format holds the [Format] that the ledger was created with.
	formatKey = key[string]{"format", text}

	// time holds ledger time and the coordinator's name. Each tick overwrites it.
	clockKey = key[tick]{"time", record((*tick).code)}

	// lost exists only if the ledger was found to be an old copy, and says how. It stops every replica for good.
	lostKey = key[string]{"lost", text}

	// amendment/NUMBER holds each change to the accord, for ever.
	amendments = prefix[*audit.Amendment]{"amendment/", statement[audit.Amendment]()}

	// attestation/PROFILE/CHECKER holds whether the checker can replay a model's profile. Each version overwrites the last.
	attestations = prefix[*audit.Attestation]{"attestation/", statement[audit.Attestation]()}
)

// Lanes.
var (
	// lane/TAP/LANE holds a tap's claim to a new lane, for ever.
	laneClaims = byLane("lane/", statement[audit.LaneClaim]())

	// open/TAP/LANE holds the time of the claim, until a seal closes the lane.
	openLanes = byLane("open/", timestamp)

	// closed/TAP/LANE replaces open/TAP/LANE in the transaction of the closing seal, and stays for ever.
	closedLanes = byLane("closed/", record((*ClosedLane).code))

	// gap/TAP/LANE exists from when the lane is fenced until the gap after it is explained and counted.
	gaps = byLane("gap/", record((*gap).code))
)

// Epochs, by stage (see the package's comment). Epochs pass each stage in order, so the highest key of a stage's table
// says how far that stage has come.
var (
	// seal/EPOCH holds the seal, until the epoch is forgotten. Its cosignatures are under seal/EPOCH/.
	seals = byEpoch("seal/", statement[audit.Seal]())

	// sealed/EPOCH holds the time of the seal, until the epoch is forgotten.
	sealTimes = byEpoch("sealed/", timestamp)

	// epoch/EPOCH/ is the prefix of everything about the epoch's challenges, which is listed further down.
	// The draw writes the first keys under it, and archiving deletes them all.
	drawnEpochs = byEpoch("epoch/", raw)

	// full/EPOCH holds the last time at which the replicas had no room for the epoch's blobs, if that
	// ever happened. It is overwritten, and archiving deletes it.
	noRoomTimes = byEpoch("full/", timestamp)

	// frozen/EPOCH is an empty marker that shuts out new facts, until archive/EPOCH takes over that job.
	frozenEpochs = byEpoch("frozen/", raw)

	// archive/EPOCH holds the summary of an archived epoch, for ever.
	summaries = byEpoch("archive/", statement[audit.Summary]())

	// bundle/EPOCH names the blobs of an archived epoch's evidence bundle, for ever.
	archives = byEpoch("bundle/", record((*Chunks).code))
)

// cosignatures returns the keys seal/EPOCH/REPLICA, which are deleted with the seal.
func cosignatures(epoch uint64) prefix[*audit.Cosignature] {
	return prefix[*audit.Cosignature]{seals.at(epoch).name + "/", statement[audit.Cosignature]()}
}

// drawKey returns epoch/EPOCH/draw.
func drawKey(epoch uint64) key[*audit.Draw] { return keyOf(&audit.Draw{Epoch: epoch}) }

// samplesKey returns epoch/EPOCH/samples, which is written with the draw.
func samplesKey(epoch uint64) key[samples] {
	return key[samples]{audit.EpochPrefix(epoch) + "samples", record((*samples).code)}
}

// progressKey returns epoch/EPOCH/pace, which is overwritten as openings come. Its name is an earlier word for reveal progress.
func progressKey(epoch uint64) key[revealProgress] {
	return key[revealProgress]{audit.EpochPrefix(epoch) + "pace", record((*revealProgress).code)}
}

// reveals returns the keys epoch/EPOCH/reveal/INDEX, one for each challenge that is settled.
func reveals(epoch uint64) prefix[*audit.Reveal] {
	return prefix[*audit.Reveal]{audit.EpochPrefix(epoch) + "reveal/", statement[audit.Reveal]()}
}

// lapses returns the keys epoch/EPOCH/lapse/INDEX/REPLICA of one challenge, from which its miss is put together.
func lapses(epoch uint64, index uint32) prefix[*audit.Lapse] {
	return prefix[*audit.Lapse]{fmt.Sprintf("%slapse/%08d/", audit.EpochPrefix(epoch), index), statement[audit.Lapse]()}
}

// votes returns the keys epoch/EPOCH/vote/INDEX/CHECKER.
func votes(epoch uint64) prefix[*audit.Vote] {
	return prefix[*audit.Vote]{audit.EpochPrefix(epoch) + "vote/", statement[audit.Vote]()}
}

// saltKey returns epoch/EPOCH/salt, which exists only if the epoch has been swept, that is, if full replicas have
// deleted some of its blobs early (see sweep.go). Each sweep overwrites it.
func saltKey(epoch uint64) key[[]byte] { return key[[]byte]{audit.EpochPrefix(epoch) + "salt", raw} }

// saltedKey returns epoch/EPOCH/salted/INDEX, which holds the hash of the blob that stores a
// reveal's opening. It exists only if the opening was stored after a sweep, and so with a salt.
func saltedKey(r *audit.Reveal) key[audit.Hash] {
	return key[audit.Hash]{fmt.Sprintf("%ssalted/%06d", audit.EpochPrefix(r.Epoch), r.Index), record(codeHash)}
}
