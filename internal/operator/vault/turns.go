package vault

import (
	"math/rand/v2"
	"time"

	"github.com/tapseal/tapseal/audit"
)

// turns decides which vault reveals a challenge, with no coordination: the ledger
// takes the first reveal, so two vaults doing the same work only waste it.
//
// Each challenge has its own order of the vaults. The first goes at once. A later
// one steps in when all before it have gone quiet, so that a dead vault's share is
// spread over the rest within a step or two, while vaults that are merely busy do
// not pile onto each other's work. Whatever they seem to be doing, the second in
// line starts when a third of the time is gone, the third at half, and so on.
type turns struct {
	vaults []string
	self   string
	window time.Duration // from the draw to the deadline
}

// step is how often a vault looks at what the others have revealed.
func (t turns) step() time.Duration { return min(t.window/16, 2*time.Second) }

// mine reports whether it is this vault's turn at a sample. quiet tells whether a
// vault revealed nothing during the last step.
func (t turns) mine(s audit.Sample, elapsed time.Duration, quiet func(vault string) bool) bool {
	n := len(t.vaults)
	first := int((s.Epoch + uint64(s.Index/2)) % uint64(n)) // in pairs, as samples by byte cost more
	order := append(append(make([]string, 0, n), t.vaults[first:]...), t.vaults[:first]...)
	rand.New(rand.NewPCG(s.Epoch, uint64(s.Index))).Shuffle(n-1, func(i, j int) {
		order[1+i], order[1+j] = order[1+j], order[1+i]
	})
	allQuiet := true
	for i, vault := range order {
		if rank := time.Duration(i); vault == t.self {
			return allQuiet && elapsed >= rank*t.step() || elapsed >= t.window/(rank+2)*rank
		}
		allQuiet = allQuiet && quiet(vault)
	}
	return false
}
