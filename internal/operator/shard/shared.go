package shard

import (
	"encoding/binary"
	"time"
)

// This file has the rules by which requests share text, which an agent sends again with each of its calls.
//
// A segment of the kind [Shared] has one block. It holds chunks of a prompt that were new, and perhaps a recipe, which
// says how to put the prompt together from those and from the chunks of other such segments, its sources. A source is
// born no later, and has the recipe's placement and shape, so the two always have the same homes. It may be of any lane, and may outlive its
// own exchange. Nobody counts references. Three rules keep a source for as long as a draw can need a recipe that uses
// it:
//
//  1. A vault's shard of a recipe counts towards the quorum only if the vault then holds its shard of every source.
//  2. A vault keeps each shared segment that was born at or above its floor, which is at most the [Horizon]. For each
//     recipe that it holds and that a draw may need, it also keeps those born from that one's Needs to its Born.
//  3. If a vault's floor falls, because it has got a recipe that it lacked, repair starts over, and rebuilds the
//     sources.
//
// So whatever a gateway believes, a confirmed recipe and all of its sources are on one quorum of vaults. Safety does
// not depend on nodes agreeing about the epoch. If they differ, recipes are refused, and prompts are stored whole.

const (
	// usefulLife is about sixty calls of an agent. With half of that, storing each chunk again when its time is up would
	// take more space than the new text does.
	usefulLife = 20 * time.Minute
	// MaxLife is the most epochs by which the horizon lies behind.
	MaxLife = 4
)

// Horizon returns the lowest Born of a source that a new recipe may use, given the oldest epoch that is not
// settled and the length of an epoch.
func Horizon(oldest uint64, epoch time.Duration) uint64 {
	life := min(uint64((usefulLife+epoch-1)/epoch), MaxLife)
	return max(oldest, life) - life
}

// Large reports whether a kind of stream holds large requests. Those have their own queues, connections and files, so
// that no frame waits behind one, and no chat stays on disk for as long as a chunk does.
func (k Kind) Large() bool { return k == Shared || k.Original() == Bulk }

// AppendSources appends a list of shared segments. Each is a varint of twice its start, plus one if its stream follows,
// and is not that of the segment before it.
func AppendSources(b []byte, sources []Segment) []byte {
	for i, s := range sources {
		if i > 0 && s.Stream == sources[i-1].Stream {
			b = binary.AppendUvarint(b, s.Start<<1)
		} else {
			b = s.Stream.Append(binary.AppendUvarint(b, s.Start<<1|1))
		}
	}
	return b
}

// ParseSources is the inverse of [AppendSources].
func ParseSources(b []byte) (sources []Segment, _ error) {
	var stream Stream
	for c := (Cursor{Rest: b}); len(c.Rest) > 0; {
		n := c.Number()
		if n&1 == 1 {
			stream = c.stream()
		}
		if c.Failed || stream.Kind != Shared {
			return nil, ErrDamaged
		}
		sources = append(sources, Segment{stream, n >> 1})
	}
	return sources, nil
}
