package gateway

import "github.com/tapseal/tapseal/core/link"

// An arena lays the small buffers of one frame's pieces end to end. The engine's threads fill them, and another reads
// them, for which each buffer that lay by itself would be a cache miss.
type arena []byte

const (
	// largestInArena is the largest buffer. One that outgrows it moves to the heap.
	largestInArena = 16 << 10
	// largestArena bounds what a connection keeps after a burst.
	largestArena = 1 << 20
)

// extend is [link.Piece.Extend] for a piece whose buffers are the arena's.
func (a *arena) extend(p, next *link.Piece) {
	p.Text, p.Metadata = a.grow(p.Text, len(next.Text)), a.grow(p.Metadata, len(next.Metadata))
	p.Extend(next)
}

// grow returns b with room for n more bytes, unless it is too large for the arena.
func (a *arena) grow(b []byte, n int) []byte {
	size := max(len(b)+n, 4*cap(b))
	if len(b)+n <= cap(b) || size > largestInArena {
		return b
	}
	return append(a.take(size), b...)
}

// adopt returns the bytes of a buffer from another arena, such that they outlast it.
func (a *arena) adopt(b []byte) []byte {
	if cap(b) > largestInArena {
		return b
	}
	return append(a.take(len(b)), b...)
}

// take returns an empty buffer of that capacity.
func (a *arena) take(size int) []byte {
	if len(*a)+size > cap(*a) { // Earlier buffers stay where they are.
		*a = make(arena, 0, min(max(2*cap(*a), largestInArena), largestArena))
	}
	at := len(*a)
	*a = (*a)[:at+size]
	return (*a)[at : at : at+size]
}
