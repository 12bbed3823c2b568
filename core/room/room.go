// Package room shares out a store's free space, so that no one client can take it all.
//
// There is one rule: nobody may hold more than a few times what it leaves free. An empty store therefore refuses nobody.
// As it fills, it refuses whoever holds most, and their largest requests first. It never fills up, however many are
// greedy, and those who apply the rule need not talk to each other, since all see the same free space shrink.
//
// For example, one key can take 80 of a store's 100 GB. The other keys can then each have up to 80 GB, less five times
// what they add together. If a second key is greedy too, the two settle at 44 GB each, and leave 11.
//
// Taps apply the rule to the replicas (core/tap/openings.go), and gateways to the vaults (retention/room.go).
package room

// A Client says who is charged. Each field is a hash, which a client must not be able to choose.
type Client struct {
	Key uint64
	// Group is what the client cannot change by making up another key, such as its address or its link.
	Group uint64
}

// How many times the free space a key and a group may hold. So a group has room for three greedy keys, and for others too.
const (
	keyFactor   = 4
	groupFactor = 16
)

// Shares counts what each client holds. Its size is fixed, and its zero value is ready. It is not safe for concurrent use.
type Shares struct {
	keys, groups counts
	total        int64
}

// counts is a count-min sketch: a hash adds to one counter in each row, and holds no more than the least of those.
type counts [2][columns]int64

const columns = 1 << 11

func (c *counts) of(hash uint64) int64 { return min(c[0][hash>>8%columns], c[1][hash>>32%columns]) }

func (c *counts) add(hash uint64, bytes int64) {
	for _, n := range [...]*int64{&c[0][hash>>8%columns], &c[1][hash>>32%columns]} {
		*n = max(*n+bytes, 0)
	}
}

// Fits reports whether a client may add so many bytes, while so many are free. Nobody is taken to hold more than most,
// which corrects charges that were only estimates.
//
// A client that has been charged nothing, and asks for nothing, fits whatever its group holds.
func (s *Shares) Fits(c Client, bytes, free, most int64) bool {
	left := max(free, 0) - bytes
	return min(s.keys.of(c.Key), most)/keyFactor <= left &&
		(bytes == 0 || min(s.groups.of(c.Group), most)/groupFactor <= left)
}

// Add charges a client. A negative number gives an earlier charge back.
func (s *Shares) Add(c Client, bytes int64) {
	s.keys.add(c.Key, bytes)
	s.groups.add(c.Group, bytes)
	s.total = max(s.total+bytes, 0)
}

// Total returns what all clients hold together.
func (s *Shares) Total() int64 { return s.total }

// Age keeps only a part of every charge, because the store has freed the rest.
func (s *Shares) Age(keep float64) {
	for _, row := range [...]*[columns]int64{&s.keys[0], &s.keys[1], &s.groups[0], &s.groups[1]} {
		for i, n := range row {
			row[i] = int64(float64(n) * keep)
		}
	}
	s.total = int64(float64(s.total) * keep)
}
