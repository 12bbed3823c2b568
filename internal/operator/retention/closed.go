package retention

import (
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

// ConnClosed tells the vaults that, according to the tap, another connection of the lane has ended.
//
// If that connection's gateway died, its last segments have no end marks. A segment is pruned only once every
// exchange numbered below its limit is no longer needed (see [shard.Shard]). Without an end mark, that limit is a
// generous guess. An idle lane may never reach it, so the segments would never be pruned. ConnClosed therefore writes
// a [shard.AfterAll] end mark with the exact limit. The mark goes to every vault, because this gateway does not know
// which vaults hold those segments.
func (w *Writer) ConnClosed(e link.ClosedConn) {
	r := w.client.currentRing()
	var streams []shard.Stream
	// Bulk and Copies segments need no mark, because their limits are exact from the start.
	for _, kind := range []shard.Kind{shard.Frames, shard.Requests} {
		stream := shard.Stream{Conn: link.ConnID{Lane: w.conn.Lane, Conn: e.Conn}, Kind: kind}
		streams = append(streams, stream)
		if everHedged(r.accord) {
			streams = append(streams, stream.Twin())
		}
	}
	for _, stream := range streams {
		mark := shard.Shard{Segment: shard.Segment{Stream: stream, Start: shard.AfterAll}, Block: shard.AfterAll, Limit: e.Limit, Shape: r.codes.Usual}
		marks := make([][]byte, len(r.vaults))
		for i := range marks {
			mark.Index = i % r.codes.Usual.Width()
			marks[i] = mark.Append(nil)
		}
		w.client.queue(placement{shape: r.codes.Usual, vaults: r.vaults}, marks, nil)
	}
}
