package retention

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/internal/operator/squeeze"
)

// Prompts are most of what is retained. They are compressed by the goroutine that receives them, so that little is left to
// do when a frame needs them.

// compressSize is how many bytes of requests gather before a busy gateway compresses them. Each time, it finds nothing of
// the encoder in the processor's caches.
const compressSize = 48 << 10

// A requestSegment is a [segment] of ordinary requests. Writer.requestsMu guards it.
type requestSegment struct {
	*segment
	first   int32 // Writer.first, at its start
	pending bool  // a request has been added since the last block was flushed

	gathered     []*link.Exchange // those that the encoder has yet to get, though they count in size
	gatheredSize int
	head         []byte // scratch
}

func (r *requestSegment) add(x *link.Exchange) {
	r.gathered, r.pending = append(r.gathered, x), true
	r.gatheredSize, r.size = r.gatheredSize+len(x.Prompt), r.size+len(x.Prompt)
}

// compress gives the encoder the requests that have gathered, each as a field.
func (r *requestSegment) compress() {
	fast, isFast := r.encoder.(*squeeze.Encoder)
	for _, x := range r.gathered {
		r.head = binary.BigEndian.AppendUint32(canon.Append(r.head[:0], x.CodeHead), uint32(len(x.Prompt)))
		r.head = slices.Insert(r.head, 0, binary.AppendUvarint(r.length[:0], uint64(len(r.head)+len(x.Prompt)))...)
		r.size += len(r.head)
		if isFast {
			fast.Kind = headsColumn
			fast.WriteBytes(r.head)
			fast.Kind = textColumn
			fast.WritePrompt(x.Prompt)
		} else {
			_, _ = r.encoder.Write(r.head)
			_, _ = r.encoder.Write(x.Prompt)
		}
	}
	clear(r.gathered)
	r.gathered, r.gatheredSize = r.gathered[:0], 0
}

// surges reports whether a quiet gateway's segment is filling so fast that it should end, and the next be a busy one's.
func (r *requestSegment) surges() bool {
	return r.pool == thoroughEncoders && r.size >= segmentSize/4 && float64(r.size) > quietRate*time.Since(r.began).Seconds()
}

// CompressRequests does work that the next frame would otherwise wait for. Call it after some requests, once the engine has them.
func (w *Writer) CompressRequests() {
	w.requestsMu.Lock()
	defer w.requestsMu.Unlock()
	if r := w.requests; r != nil && r.pool == thoroughEncoders {
		r.compress()
		r.flushEncoder()
	} else if r != nil && r.gatheredSize >= compressSize {
		r.compress()
	}
}

// flushRequests ends the current block of requests, unless it is empty. The caller holds requestsMu.
func (w *Writer) flushRequests() {
	if w.requests.pending {
		w.requests.compress()
		w.requests.flushBlock(w.sequence.addBlock(w.requested))
		w.requests.pending = false
		w.requestBlock++
	}
}

// endRequests ends the current segment of requests. The caller holds requestsMu.
func (w *Writer) endRequests() {
	w.flushRequests()
	w.requests.end(w.requested)
	w.requests = nil
}
