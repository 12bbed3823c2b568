package ledger

import (
	"context"
	"fmt"
	"slices"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
)

// The operator proposes a higher level, but cannot ask the other parties' nodes whether they could follow. A tap must not ask for
// it either, or the operator could signal by its questions. All those nodes connect to the replicas, so each replica adds what
// it has seen to its status, which the taps pass on anyway. That is only advice: the office asks the nodes before it signs.
//
// Checkers are always said to be ready. If the operator could see that one is away, the API keys that fell silent meanwhile would
// be those of its probes.

// outsiders returns the nodes of [quorum.Status.Upgraded], in the order of its bits.
func outsiders(a *wire.Accord) []string {
	return slices.Concat(a.Replicas(), a.Checkers(), a.Directory().StayingNames(wire.Office))
}

// tapBits is where the bits for the next tap level begin. Those for the next level come first.
const tapBits = 32

// Upgraded returns a replica's [quorum.Status.Upgraded].
func Upgraded(replica *node.Self) (bits uint64) {
	a := replica.Accord()
	follows := func(b *build.Info) (bits uint64) {
		if b.Levels.Has(a.Own().Level + 1) {
			bits |= 1
		}
		if b.TapLevels.Has(a.Own().TapLevel + 1) {
			bits |= 1 << tapBits
		}
		return bits
	}
	ready := map[string]uint64{replica.Name: follows(&build.This)}
	for peer, b := range replica.RPC.Builds() {
		if _, seen := ready[peer.Name]; !seen {
			ready[peer.Name] = follows(b)
		}
		ready[peer.Name] &= follows(b) // A command may have its node's key, and a later release.
	}
	for _, checker := range a.Checkers() {
		ready[checker] = 1 | 1<<tapBits
	}
	for i, name := range outsiders(a) {
		bits |= ready[name] << i
	}
	return bits
}

// HeardReadyFor reports whether the replicas say that one of themselves or an office could follow terms that raise
// one of the accord's levels, or both. It waits a few seconds for news of a node that has just started.
func HeardReadyFor(ctx context.Context, self *node.Self, name string, raised *wire.Version) bool {
	ctx, cancel := context.WithTimeout(ctx, 5*quorum.PollHold)
	defer cancel()
	i, now := slices.Index(outsiders(self.Accord()), name), self.Accord().Own()
	if i < 0 {
		return false
	}
	wanted := (uint64(raised.Level-now.Level) | uint64(raised.TapLevel-now.TapLevel)<<tapBits) << i
	_, err := New(self).Await(ctx, func(s quorum.Status) bool { return s.Upgraded&wanted == wanted })
	return err == nil
}

// CheckNotTooNew returns an error if the audit of some epoch is unfinished, and is of a level that this build no longer speaks.
// That is so until a while after the raise has been signed. If the node has that amendment, and the ledger does not answer, it
// returns nil: the node may be needed to bring the ledger back.
func CheckNotTooNew(ctx context.Context, self *node.Self) error {
	role := self.Node().Role
	check := func(v *wire.Version) error { return v.CheckSpokenBy(build.This, role) }
	if check(self.Accord().InForce(1)) == nil {
		return nil
	}
	defer quorum.AmendmentSaver(self)()                             // Following saves only what comes later.
	if check(self.Accord().Own()) != nil && role == wire.Replayer { // An empty folder has no amendments.
		self.RPC.GossipWith(ctx, self.Node().Addr, true)
	} else if check(self.Accord().Own()) != nil {
		self.RPC.LearnAmendments(ctx)
	}
	if err := check(self.Accord().Own()); err != nil {
		return fmt.Errorf(`this release is too new, or else accord.toml needs "tapseal accord fetch": %w`, err)
	} else if role == wire.Replayer { // It cannot ask the ledger.
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, rpc.AnswerTimeout)
	defer cancel()
	ask := New(self).AgreedStatus
	if role.Inside() { // Its tap has asked a majority.
		ask = New(self).Status
	}
	status, err := ask(ctx)
	if err != nil || status.Sealed == 0 { // A tap that has just started knows nothing yet.
		return nil
	}
	if err := check(self.Accord().InForce(status.Frozen + 1)); err != nil {
		return fmt.Errorf("this release is too new until the epochs before the last raise are closed: in epoch %d, %w", status.Frozen+1, err)
	}
	return nil
}

// BuildHeader states an office's build, in its console's answer to /readyz. Other nodes state theirs in their certificates.
const BuildHeader = "Tapseal-Build"

const replayersQuestion = "replayers-speak %d %d"

// AskReplayersSpeak returns the question to a checker whether all its replayers could follow some terms. The accord lists no
// replayers, so only their checker knows them.
func AskReplayersSpeak(v *wire.Version) string {
	return fmt.Sprintf(replayersQuestion, v.Level, v.TapLevel)
}

// AnswerAboutReplayers reports whether a question is from [AskReplayersSpeak], and a checker's answer is yes.
func AnswerAboutReplayers(checker *node.Self, question string) bool {
	var level, tapLevel build.Level
	if _, err := fmt.Sscanf(question, replayersQuestion, &level, &tapLevel); err != nil {
		return false
	}
	for peer, b := range checker.RPC.Builds() {
		if peer.Role == wire.Replayer && !(b.Levels.Has(level) && b.TapLevels.Has(tapLevel)) {
			return false
		}
	}
	return true
}
