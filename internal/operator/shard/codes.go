package shard

import "github.com/tapseal/tapseal/core/wire"

// This file says which erasure code a write gets, and how many of its shards confirm it.
//
// No timer ever lowers a quorum. A gateway cannot tell a lost vault from a slow one, and the next to fail may be one of
// those that answered. So when vaults fall silent it changes the code instead, to one whose quorum the rest can meet:
//
//	vaults that answer   9      8      7      6      5
//	code                 6+3    5+4    4+5    3+6    2+7
//	shards that confirm  8      8      7      6      5
//	stored for a byte    1.5    1.8    2.25   3      4.5
//
// A ring without racks uses the first three codes, and one with racks the last four. A wrong guess therefore costs
// space, and never data. Blocks that were already waiting get a twin (see twin.go). See journal/two-lost-disks.md.

// A Shape is a Reed-Solomon code. A stripe has Data+Parity shards, and any Data of them rebuild the block.
type Shape struct{ Data, Parity int }

const (
	// Widest is the most vaults that a stripe is spread over.
	Widest = wire.WidestStripe
	// spare is how many more of a stripe's vaults should answer than are needed to read it.
	spare = wire.RackShards
	// mayBeDown is how many of a stripe's vaults a write can do without, on a ring that has no racks.
	mayBeDown = 2
)

// ShapeFor returns the usual erasure code for an accord with that many vaults and no racks.
func ShapeFor(vaults int) Shape {
	width := min(vaults, Widest)
	return shapeOf(width, width-spare)
}

func shapeOf(width, data int) Shape {
	data = max(1, data)
	return Shape{Data: data, Parity: width - data}
}

// Width is the number of shards in a stripe.
func (s Shape) Width() int { return s.Data + s.Parity }

// Quorum returns how many shards must be on disk before a block is confirmed. That is at least two more than are
// needed to read it, unless the stripe is too narrow for that while two vaults are down.
func (s Shape) Quorum() int {
	switch {
	case s.Width() <= 5:
		return min(s.Data+1, s.Width())
	case s.Parity > spare && s.Width() > 6: // Of six vaults, two may be down.
		return s.Data + spare
	}
	return min(s.Data+2, s.Width())
}

// LeastQuorum returns how few shards may have confirmed a stored block. Data formats up to 4 were content with one
// more than are needed to read it.
func (s Shape) LeastQuorum() int {
	if s.Parity > spare {
		return s.Quorum()
	}
	return min(s.Data+1, s.Width())
}

// Codes are the erasure codes of one ring: these two, and all between them.
type Codes struct {
	Usual     Shape // takes least space, and needs most shards to be read
	Sturdiest Shape // needs fewest vaults
}

// CodesFor returns the codes of a ring of so many vaults.
func CodesFor(vaults int, racks bool) Codes {
	if racks { // The sturdiest one's quorum is met with a rack and one more vault missing.
		return Codes{Usual: Shape{Data: 5, Parity: 4}, Sturdiest: Shape{Data: 2, Parity: 7}}
	}
	usual := ShapeFor(vaults)
	// If one shard were enough, no sample could be given up, and no new vault be caught up, while any vault was silent.
	fewest := max(usual.Data-mayBeDown, min(usual.Data, 2))
	return Codes{Usual: usual, Sturdiest: shapeOf(usual.Width(), fewest)}
}

// On returns the code for a placement of which so many vaults answer. If they are too few for any, it returns the
// usual one.
func (c Codes) On(answering int) Shape {
	if answering < c.Sturdiest.Quorum() {
		return c.Usual
	}
	return shapeOf(c.Usual.Width(), min(max(answering-spare, c.Sturdiest.Data), c.Usual.Data))
}
