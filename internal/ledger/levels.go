package ledger

import (
	"context"
	"fmt"
	"slices"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
)

// The operator proposes a higher level, but cannot ask the other parties' nodes whether they could follow. A tap must not ask for
// it either, or the operator could signal by its questions. All those nodes connect to the replicas, so each replica adds what
// it has seen to its status, which the taps pass on anyway. That is only advice: the office asks the nodes before it signs.

// outsiders returns the nodes of [quorum.Status.Upgraded], in the order of its bits.
func outsiders(a *wire.Accord) []string {
	return slices.Concat(a.Replicas(), a.Checkers(), a.Directory().StayingNames(wire.Office))
}

// Upgraded returns a replica's [quorum.Status.Upgraded].
func Upgraded(replica *node.Self) (bits uint64) {
	a := replica.Accord()
	next := a.Own().Level + 1
	ready := map[string]bool{replica.Name: build.This.Levels.Has(next)}
	for peer, b := range replica.RPC.Builds() {
		others, seen := ready[peer.Name] // A command may have its node's key, and a later release.
		ready[peer.Name] = b.Levels.Has(next) && (others || !seen)
	}
	for i, name := range outsiders(a) {
		if ready[name] {
			bits |= 1 << i
		}
	}
	return bits
}

// HeardReadyForNextLevel reports whether the replicas say that one of themselves, a checker or an office could follow the
// level after the accord's. It waits a few seconds for news of a node that has just started.
func HeardReadyForNextLevel(ctx context.Context, self *node.Self, name string) bool {
	ctx, cancel := context.WithTimeout(ctx, 5*quorum.PollHold)
	defer cancel()
	i := slices.Index(outsiders(self.Accord()), name)
	if i < 0 {
		return false
	}
	_, err := New(self).Await(ctx, func(s quorum.Status) bool { return s.Upgraded&(1<<i) != 0 })
	return err == nil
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
