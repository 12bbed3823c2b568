package vault

import (
	"math/rand/v2"
	"slices"
	"time"
)

// A revealSchedule decides which vault reveals each [share], which is a part of an epoch's challenges. It needs no
// coordination. That is safe because the ledger keeps the first reveal of each challenge: two vaults that do the same
// work only waste effort.
//
// Each share has its own order of the vaults, and the first vault starts at once. A later one takes over in either
// of two cases:
//
//   - Every vault before it is quiet, which means that it handed in nothing during the last step (at most 2 s). The
//     second vault waits for at least one step after the draw, the third for two, and so on. A dead vault's shares
//     are thus spread over the others within a step or two, while vaults that are merely busy are left alone.
//   - Much of the time has gone, whatever the others seem to be doing. Of the time that the spread leaves, the second
//     vault waits for a third, the third for half, the fourth for three fifths, and so on. If they did not allow for the
//     spread, they would all begin on the last openings of each other's shares at once, with nothing cached.
//
// In neither case does a vault take over while it is behind with its own work: see [revealer.behind].
type revealSchedule struct {
	vaults []string
	self   string        // one of vaults
	window time.Duration // from the draw to the deadline
	spread time.Duration // from the draw to when the first vault of each share means to start its last opening
}

// spreadFor returns the time over which to spread a fresh draw's openings. Otherwise they would load the vaults, replicas
// and checkers all at once, and delay users' requests.
//
// They should be in before they are due, and before the next draw, and available is the time until the sooner of those. The
// spread leaves enough of it to notice that a vault or a tap has died, and to do its work again. Noticing takes about
// two seconds however short the deadline is, so a short one is spread over only a third.
func spreadFor(samples int, available time.Duration) time.Duration {
	const perSample, least, most = 25 * time.Millisecond, 3 * time.Second, 18 * time.Second
	wanted := min(max(perSample*time.Duration(samples), least), most)
	return min(wanted, max(available/3, (available-2*time.Second)*3/5))
}

// firstStart returns how long after the draw this vault starts. A share's first opening is its dearest, since nothing is
// cached yet, so the vaults begin one after another. They have all begun within an eighth of the spread.
func (r revealSchedule) firstStart() time.Duration {
	return r.spread / 8 * time.Duration(slices.Index(r.vaults, r.self)) / time.Duration(len(r.vaults))
}

// step returns how often a vault asks whether the others are revealing.
func (r revealSchedule) step() time.Duration { return min(r.window/16, 2*time.Second) }

// take returns the shares that this vault should start on, given the time that has elapsed since the draw.
//
// It sets each share's rank to this vault's position in the share's order, and returns the lowest ranks first. That
// order matters when all the vaults are slow: each then sees the others as quiet and takes every share, and they must
// not all begin with the same one.
func (r revealSchedule) take(shares []*share, elapsed time.Duration, quiet func(vault string) bool) []*share {
	byRank := make([][]*share, len(r.vaults))
	for _, s := range shares {
		order := r.order(s)
		rank := slices.Index(order, r.self)
		allQuiet := !slices.ContainsFunc(order[:rank], func(vault string) bool { return !quiet(vault) })
		n := time.Duration(rank)
		othersStopped := allQuiet && elapsed >= n*r.step()
		timeIsShort := elapsed >= r.spread+(r.window-r.spread)/(n+2)*n
		if othersStopped || timeIsShort {
			s.rank = rank
			byRank[rank] = append(byRank[rank], s)
		}
	}
	return slices.Concat(byRank...)
}

// order returns the order of the vaults for a share. First places are dealt out round-robin. The rest are shuffled,
// with a seed that every vault knows, so that no single vault inherits all the shares of a dead one.
func (r revealSchedule) order(s *share) []string {
	first := int((s.epoch + uint64(s.number)) % uint64(len(r.vaults)))
	order := slices.Concat(r.vaults[first:], r.vaults[:first])
	rand.New(rand.NewPCG(s.epoch, uint64(s.number))).Shuffle(len(order)-1, func(i, j int) {
		order[1+i], order[1+j] = order[1+j], order[1+i]
	})
	return order
}
