package vault

import (
	"math/rand/v2"
	"slices"
	"time"
)

// revealSchedule decides which vault reveals a share, with no coordination: the ledger
// takes the first reveal, so two vaults doing the same work only waste it.
//
// Each share has its own order of the vaults. The first goes at once. A later
// one steps in when all before it have gone quiet, so that a dead vault's shares are
// spread over the rest within a step or two, while vaults that are merely busy do
// not pile onto each other's work. Whatever they seem to be doing, the second in
// line starts when a third of the time is gone, the third at half, and so on.
type revealSchedule struct {
	vaults []string
	self   string
	window time.Duration // from the draw to the deadline
}

// step is how often a vault looks at what the others have revealed.
func (t revealSchedule) step() time.Duration { return min(t.window/16, 2*time.Second) }

// take returns those of some shares at which it is this vault's turn. quiet tells whether a vault revealed
// nothing during the last step.
//
// They keep their order, except that those for which it is earlier in line come first. Vaults that are
// all slow take each other for quiet, and must not then all set about the same samples.
func (t revealSchedule) take(shares []*share, elapsed time.Duration, quiet func(vault string) bool) []*share {
	byRank := make([][]*share, len(t.vaults))
	for _, s := range shares {
		line := t.order(s)
		rank := slices.Index(line, t.self)
		if rank < 0 {
			return nil // an amendment has removed this vault
		}
		allQuiet := !slices.ContainsFunc(line[:rank], func(vault string) bool { return !quiet(vault) })
		if n := time.Duration(rank); allQuiet && elapsed >= n*t.step() || elapsed >= t.window/(n+2)*n {
			byRank[rank] = append(byRank[rank], s)
		}
	}
	return slices.Concat(byRank...)
}

// order returns the order of the vaults for a share.
func (t revealSchedule) order(s *share) []string {
	first := int((s.epoch + uint64(s.number)) % uint64(len(t.vaults)))
	line := slices.Concat(t.vaults[first:], t.vaults[:first])
	rand.New(rand.NewPCG(s.epoch, uint64(s.number))).Shuffle(len(line)-1, func(i, j int) {
		line[1+i], line[1+j] = line[1+j], line[1+i]
	})
	return line
}
