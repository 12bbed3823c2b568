package retention

import (
	"sync"

	"github.com/tapseal/tapseal/internal/operator/shard"
)

// This file has what a writer and the vaults tell each other about what is stored. The writer says how far the vaults have
// confirmed each of its streams (see [shard.Extent]), and a vault says if some of that is lost.

// extents holds the latest extent of each of a connection's streams. It is safe for concurrent use.
type extents struct {
	mu     sync.Mutex
	latest map[shard.Kind]shard.Extent
	breaks uint64 // Client.breaks, at the last call of Writer.Stored
}

// add takes the extent of a block that has been confirmed, as have the earlier blocks of its segment.
func (x *extents) add(e shard.Extent) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if kind := e.Header.Segment.Stream.Kind; e.Header.Block >= x.latest[kind].Header.Block { // Large requests overtake each other.
		x.latest[kind] = e
	}
}

// Stored returns the note to send to the tap with a frame that has been confirmed. It covers all that the frame needs.
//
// The tap keeps only a connection's latest note, since older segments have end marks. But every vault may have gone back
// to an old or empty disk, and lost those too. So if a vault's stream has broken, checkpoint asks it to keep the last note as well.
func (w *Writer) Stored() (note []byte, checkpoint bool) {
	x, breaks := &w.extents, w.client.breaks.Load()
	x.mu.Lock()
	defer x.mu.Unlock()
	const usual = 64
	note = make([]byte, 0, usual*len(x.latest))
	for _, e := range x.latest {
		e.Key = w.client.key
		note = e.Append(note)
	}
	checkpoint, x.breaks = breaks != x.breaks, breaks
	return note, checkpoint
}

// Lost is closed once a vault has said that some of the connection's confirmed blocks are lost. The gateway must then drop
// the connection, because whatever its open answers go on to say could not be revealed either.
func (w *Writer) Lost() <-chan struct{} { return w.lost }

// noteLost takes a vault's list of the streams that have lost blocks.
func (c *Client) noteLost(streams [][]byte) {
	for _, encoded := range streams {
		stream, _ := shard.ParseStream(encoded)
		if w, open := c.writers.LoadAndDelete(stream.Conn); open {
			close(w.(*Writer).lost)
		}
	}
}

// shaken reports whether more of a placement's vaults than a confirmed block can spare have had their streams broken since
// [Client.breaks] had the given value. They may have come back without their disks.
func (p placement) shaken(since uint64) bool {
	broken := countFunc(p.vaults, func(v *vaultQueue) bool { return v.brokeAt.Load() > since })
	return broken > p.shape.Quorum()-p.shape.Data
}
