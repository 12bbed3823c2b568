package retention

import (
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/link"
)

// ConnClosed passes on the tap's word that another connection of the lane is over. If that one's
// gateway died, its last segments have no end marks, and promise limits that an idle lane never
// reaches. So each of its tracks gets a last mark, at every vault, since nobody knows which have it.
func (w *Writer) ConnClosed(e link.ClosedConn) {
	r := w.client.ring.Load()
	for _, kind := range []shard.Kind{shard.Frames, shard.Requests} { // a large request's limit is exact
		stream := shard.Stream{Conn: link.ConnID{Lane: w.conn.Lane, Conn: e.Conn}, Kind: kind}
		mark := shard.Shard{Segment: shard.Segment{Stream: stream, Start: shard.AfterAll}, Block: shard.AfterAll, Limit: e.Limit, Shape: r.shape}
		marks := make([][]byte, len(r.vaults))
		for i := range marks {
			mark.Index = i % r.shape.Width()
			marks[i] = mark.Append(nil)
		}
		w.client.queue(placement{shape: r.shape, vaults: r.vaults}, marks, nil)
	}
}
