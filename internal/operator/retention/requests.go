package retention

import (
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/internal/operator/squeeze"
)

// Prompts are most of what is retained. They are compressed by the goroutine that receives them, so that little is left to
// do when a frame needs them.

// compressSize is how many bytes of requests gather before a busy gateway compresses them. Each time costs it some Huffman
// tables, and finds nothing of the encoder in the processor's caches.
const compressSize = 32 << 10

// A requestSegment is a [segment] of ordinary requests. Writer.requestsMu guards it.
type requestSegment struct {
	*segment
	first   int32 // Writer.first, at its start
	pending bool  // a request has been added since the last block was flushed
}

func (r *requestSegment) add(x *link.Exchange) {
	r.encoded = canon.Append(r.encoded[:0], x.Code)
	r.field(r.encoded)
	r.pending = true
}

// CompressRequests does work that the next frame would otherwise wait for. Call it after some requests, once the engine has them.
func (w *Writer) CompressRequests() {
	w.requestsMu.Lock()
	defer w.requestsMu.Unlock()
	if w.requests == nil {
		return
	}
	if fast, ok := w.requests.encoder.(*squeeze.Encoder); !ok || fast.Pending() >= compressSize {
		w.requests.flushEncoder()
	}
}

// flushRequests ends the current block of requests, unless it is empty. The caller holds requestsMu.
func (w *Writer) flushRequests() {
	if w.requests.pending {
		w.requests.flushBlock(w.sequence.addBlock(w.requested))
		w.requests.pending = false
		w.requestBlock++
	}
}

// endRequests ends the current segment of requests. The caller holds requestsMu.
func (w *Writer) endRequests() {
	w.flushRequests()
	if r := w.requests; r.full() && float64(r.size) > quietRate*time.Since(r.began).Seconds() {
		w.client.CompressFast() // A surge cannot wait for the client's next tick to notice it.
	}
	w.requests.end(w.requested)
	w.requests = nil
}
