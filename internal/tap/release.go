package tap

import (
	"context"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/moment"
	"github.com/tapseal/tapseal/internal/openai"
)

// release waits until a majority of replicas has synced m's records, and only then hands its
// text to the clients. This is the one place where the operator's bytes leave the tap.
//
// A crash before the wait ends has released nothing, though the records may yet be sealed.
// After it, they are in some epoch's draw whatever becomes of the tap.
func (c *conn) release(ctx context.Context, m *commit) {
	if err := c.shift.writer.Wait(ctx, m.end); err != nil || len(m.frame.Pieces) == 0 {
		for _, x := range m.exchanges {
			x.fail()
		}
		return
	}
	moment.At("release")
	c.shift.committed(m.received)
	defer c.shift.released(time.Now())
	var receipt audit.Receipt
	var line []byte
	for i, x := range m.exchanges {
		p := &m.frame.Pieces[i]
		if x.failed {
			continue
		}
		if p.Ending == audit.Open && !x.call.EveryRelease {
			x.call.Release(p.Text, p.Steps.Len(), p.Ending, nil)
			continue
		}
		if receipt.Release.Pieces == 0 { // one signature serves the whole frame
			receipt.Release = audit.Release{Lane: c.shift.id, Index: m.index, Pieces: uint32(len(m.frame.Pieces)), Root: m.tree.Root()}
			c.shift.self.Sign(&receipt.Release)
		}
		receipt.Piece, receipt.Size, receipt.Path = uint32(i), uint32(len(p.Text)), m.tree.AppendPath(receipt.Path[:0], i)
		receipt.Salt, receipt.Metadata = x.salt, m.metadata[i]
		line = receipt.Append(line[:0])
		x.call.Release(p.Text, p.Steps.Len(), p.Ending, line)
	}
}

// fail refuses the rest of an exchange to its client.
func (x *exchange) fail() {
	if !x.failed {
		x.failed = true
		x.cancel(audit.Uncommitted)
		x.call.Fail(openai.ErrUnavailable)
	}
}
