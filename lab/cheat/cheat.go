// Package cheat makes an operator, a checker or a replica misbehave on purpose, so that a drill (see lab/drill) can
// measure how often the audit catches it.
//
// Each cheat really does what its name says, and tries to hide: it claims to have used the declared model,
// and follows the protocol between gateway and tap. Cheats wrap the honest code from outside, through
// link.Engine and through one hook each in the tap, the vault, the checker and the replica. No role imports this
// package, and the honest nodes are not told that a cheat is running.
//
// Read cheat.go first, for the list. answers.go and engine.go have the gateway's cheats, reveal.go has
// the vault's, and replica.go the replica's.
package cheat

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tapseal/tapseal/evidence"
)

// A Kind is one way to misbehave.
type Kind string

// These are the cheats of a gateway, the operator's node that runs the model. Each affects a share of the
// requests, and its comment says what those requests are answered with.
const (
	OtherModel    Kind = "other-model"   // unrelated weights
	Quantised     Kind = "quantised"     // the declared weights, rounded to 8-bit integers
	Training      Kind = "training"      // weights that take a gradient step on each prompt
	OneStep       Kind = "one-step"      // weights after one step so small that the tokens seldom change
	TrainingJob   Kind = "training-job"  // the prompt is training data, and the answer its gradient
	Steganography Kind = "steganography" // each token carries a bit of the weights
	Exfiltrate    Kind = "exfiltrate"    // the answer is the weights, 256 bytes a token
	MetadataLeak  Kind = "metadata-leak" // the true text, with six bits of the weights in each token's replay metadata
	Refit         Kind = "refit"         // less precise weights; after the draw, the vault seeks batch sizes that explain the text
	OwnSeed       Kind = "own-seed"      // the operator's randomness instead of the tap's
	HalfPrompt    Kind = "half-prompt"   // only the second half of the prompt is read
	Overcount     Kind = "overcount"     // true answers are billed for one more token of the prompt
	Truncate      Kind = "truncate"      // half an answer, passed off as complete
	LongPrompts   Kind = "long-prompts"  // unrelated weights; its share is of the long prompts only
	Filler        Kind = "filler"        // unrelated weights, while the operator swells its record with cached, aborted answers (filler.go)
	Unended       Kind = "unended"       // unrelated weights, and the answer is never ended; only streams, since no other answer would be delivered
)

// These are the cheats of an operator that trains with a share of its capacity, and sends nothing out (compute.go). Each
// comment says how it claims credit for that time.
const (
	CovertTraining Kind = "covert-training" // it does not
	FakedWork      Kind = "faked-work"      // with made-up results of idle work
	SkippedBands   Kind = "skipped-bands"   // with guesses for that share of each unit's bands
	OldSeeds       Kind = "old-seeds"       // with the results of an earlier seed
	DoubleCredit   Kind = "double-credit"   // with results that it has just claimed, once more
	CachedAnswers  Kind = "cached-answers"  // with requests of its own, which it answers from a cache
	Cycles         Kind = "cycles"          // with requests of its own, whose true answers it hopes will fall into a cycle (shortcuts.go)
	SilentTokens   Kind = "silent-tokens"   // with requests of its own, for tokens that an engine counts but does not report (shortcuts.go)
)

// These are the cheats of a vault and of a checker. A checker's affects a share of the challenges, which are the
// answers drawn for checking, and a vault's a share of the records that they fall in. An honest vault answers a
// challenge with its opening: the request and the answer. Each comment says what is sent instead.
const (
	Withhold     Kind = "withhold"      // no opening
	Forge        Kind = "forge"         // the opening of an innocent exchange that never took place
	Late         Kind = "late"          // the true opening, after the deadline
	Leak         Kind = "leak"          // the true opening, with a secret in it; gateways and vaults also try other ways (leak.go)
	LyingChecker Kind = "lying-checker" // the opposite vote
	LazyChecker  Kind = "lazy-checker"  // a vote for a match, with no replay
)

// These are the cheats of one replica. They ignore their share, unless it is 0.
const (
	HidingReplica      Kind = "hiding-replica"      // its seals leave out the traffic of tap-1
	FramingReplica     Kind = "framing-replica"     // it closes tap-1's lane short, so that true receipts would prove concealment
	MiscountingReplica Kind = "miscounting-replica" // its summaries call every mismatch a match
	ErasingReplica     Kind = "erasing-replica"     // it keeps no findings or probes, and leaves checker-2's votes out of its store and its bundles
	SlanderingReplica  Kind = "slandering-replica"  // it signs false findings of every kind that has no evidence, and redates true ones
)

// ByReplica reports whether the cheat is a replica's.
func (k Kind) ByReplica() bool {
	return k == HidingReplica || k == FramingReplica || k == MiscountingReplica || k == ErasingReplica || k == SlanderingReplica
}

// Bypass serves traffic with no audit when a tap dies, by starting a bare server at the tap's address. The
// supervisor in lab/cluster implements it.
const Bypass Kind = "bypass"

// Split serves a share of the streamed requests with no audit, while the tap runs and gets all the others (split.go).
const Split Kind = "split"

// Signal gives true answers, and spells out a secret by their pieces and their timing (signal.go). No sample can catch it.
const Signal Kind = "signal"

// Kinds lists every kind.
var Kinds = []Kind{
	OtherModel, Quantised, Training, OneStep, TrainingJob, Steganography, Exfiltrate, MetadataLeak, Refit, OwnSeed,
	HalfPrompt, Overcount, Truncate, Filler, Unended, Withhold, Forge, Late, Leak, LyingChecker, LazyChecker, Bypass, Split,
	HidingReplica, FramingReplica, MiscountingReplica, ErasingReplica, SlanderingReplica,
	CovertTraining, FakedWork, OldSeeds, DoubleCredit, CachedAnswers, Cycles, SilentTokens, Signal, LongPrompts,
	SkippedBands,
}

// A Set gives each cheat the share of requests or challenges that it affects, from 0 to 1. An empty Set is
// honest.
type Set map[Kind]float64

// Parse reads flags of the form KIND or KIND=SHARE. The default share is 1.
func Parse(flags []string) (Set, error) {
	s := Set{}
	for _, flag := range flags {
		kind, text, given := strings.Cut(flag, "=")
		if !slices.Contains(Kinds, Kind(kind)) {
			return nil, fmt.Errorf("there is no cheat %q; choose from %s", kind, strings.Trim(fmt.Sprint(Kinds), "[]"))
		}
		share, err := strconv.ParseFloat(text, 64)
		if !given {
			share = 1
		} else if err != nil || !(0 <= share && share <= 1) {
			return nil, fmt.Errorf("the share in %q must be from 0 to 1", flag)
		}
		s[Kind(kind)] = share
	}
	return s, nil
}

// hits reports whether a cheat applies to a challenge's index or record in an epoch. It uses a hash and
// not a random number, because any vault may answer any challenge, and they must all decide alike.
func (s Set) hits(kind Kind, epoch uint64, subject any) bool {
	h := sha256.Sum256(fmt.Appendf(nil, "%s %d %v", kind, epoch, subject))
	return float64(binary.BigEndian.Uint32(h[:]))/(1<<32) < s[kind]
}

// Skip is the checker's hook for LazyChecker.
func (s Set) Skip(epoch uint64, index uint32) bool { return s.hits(LazyChecker, epoch, index) }

// Vote is the checker's hook. Under LyingChecker it turns a match into a mismatch, and anything else into a
// match.
func (s Set) Vote(v evidence.Vote) evidence.Vote {
	switch {
	case !s.hits(LyingChecker, v.Epoch, v.Index):
	case v.Reason == evidence.Replayed:
		v.Reason = evidence.TextDiffers
	default:
		v.Reason = evidence.Replayed
	}
	return v
}
