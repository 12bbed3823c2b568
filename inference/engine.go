// Package inference defines what runs a model: an [Engine] for the operator, and a [Replayer] for a checker. It also has
// the checker's half of the link's formats, which a tap never needs: decrypting an opening, and the [Job] that replays it.
package inference

import (
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// An Engine runs models for a gateway. Whatever it emits, a [Replayer] must be able to emit again.
type Engine interface {
	// Start begins an exchange and returns without blocking. The engine must not change x.
	//
	// The engine calls emit with each piece of the answer. It makes one call at a time, from any
	// goroutine, and perhaps before Start returns. The last piece has a finish reason, even if the
	// exchange was cancelled or refused. The pieces must satisfy a [link.Validator], or the tap hangs up. emit
	// must not block, and must not keep the piece or its slices.
	//
	// cancel asks the engine to end the exchange early. It must not block or call emit itself. It may
	// be called twice, or after the exchange has ended.
	Start(x *link.Exchange, emit func(*link.Piece)) (cancel func())
}

// PieceOverhead is the most that a piece's encoding takes beyond its text and metadata.
const PieceOverhead = 8 + 1 + 32 + 4 + 4 + 1 + wire.UsageSize

// AskIdleWorkFails is what "tapseal status" asks a gateway: whether it needs an idle worker that is absent or failing.
const AskIdleWorkFails = "idle-work-fails"

// AskEngine returns the question whether a gateway has an engine in service for a profile. See [node.Details].
func AskEngine(profile wire.Hash) string { return "engine " + profile.String() }
