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
	squares      [2]float64 // the sums of those of the keys' and the groups' first rows
}

// counts is a count-min sketch: a hash adds to one counter in each row, and holds no more than the least of those.
type counts [2][columns]int64

const columns = 1 << 11

func (c *counts) of(hash uint64) int64 { return min(c[0][hash>>8%columns], c[1][hash>>32%columns]) }

// add returns by how much the sum of the first row's squares has grown.
func (c *counts) add(hash uint64, bytes int64) float64 {
	first, second := &c[0][hash>>8%columns], &c[1][hash>>32%columns]
	was := *first
	*first, *second = max(was+bytes, 0), max(*second+bytes, 0)
	return float64(*first-was) * float64(*first+was)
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
	s.squares[0] += s.keys.add(c.Key, bytes)
	s.squares[1] += s.groups.add(c.Group, bytes)
	s.total = max(s.total+bytes, 0)
}

// Modesty says how far a client is favoured when there is not enough for all.
type Modesty int

// A group ranks above a key, since anybody can make up keys.
const (
	Ordinary Modesty = iota
	ModestKey
	ModestGroup
)

// Modesty finds a client modest if it holds under half as much as the holder of a typical unit. So nobody is modest among equals, and
// a small client is beside one flood or beside fifty.
func (s *Shares) Modesty(c Client) Modesty {
	switch total := float64(s.total); {
	case float64(2*s.groups.of(c.Group)+2)*total < s.squares[1]:
		return ModestGroup
	case float64(2*s.keys.of(c.Key)+2)*total < s.squares[0]:
		return ModestKey
	}
	return Ordinary
}

// Total returns what all clients hold together.
func (s *Shares) Total() int64 { return s.total }

// Age keeps only a part of every charge, because the store has freed the rest.
func (s *Shares) Age(keep float64) {
	s.squares = [2]float64{}
	for r, row := range [...]*[columns]int64{&s.keys[0], &s.groups[0], &s.keys[1], &s.groups[1]} {
		for i, n := range row {
			row[i] = int64(float64(n) * keep)
			if r < len(s.squares) {
				s.squares[r] += float64(row[i]) * float64(row[i])
			}
		}
	}
	s.total = int64(float64(s.total) * keep)
}
