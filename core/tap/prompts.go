package tap

import (
	"math/rand/v2"

	"github.com/tapseal/tapseal/core/wire"
)

// This file keeps prompts' sizes out of the counters, which the office can subtract from each other.

// shownInput returns the size that the counters may show of the exchange's prompt: no more than its record does.
func (x *exchange) shownInput() uint64 {
	if x.isSeed() {
		return 0
	}
	return wire.PowerOfTwo(uint64(max(x.input, wire.ShortPrompt)))
}

// countUnanswered counts the prompt of an exchange that has ended with no output. The caller holds s.mu.
//
// The operator's count has a budget, so it must stay near the true sum. It grows only when it would fall behind that.
// The sum has noise, or the moment at which it next grew would give the size away.
func (s *session) countUnanswered(x *exchange, by wire.Party) {
	if by == wire.ByOperator {
		noise := uint64(min(x.input, wire.ShortPrompt) / 2)
		s.unanswered += uint64(x.input) - noise + rand.Uint64N(2*noise+1)
		if s.counters.Unanswered[by] >= s.unanswered {
			return
		}
	}
	s.counters.Unanswered[by] += x.shownInput()
}
