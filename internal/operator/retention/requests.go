package retention

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/internal/operator/squeeze"
)

// Prompts are most of what is retained. An ordinary request first only gathers with others, so that the next can be taken at
// once. It gets its place in a segment when it is compressed, by CompressRequests or else by the next frame.

// compressSize is how many bytes of requests gather before a busy gateway compresses them. Each time, it finds nothing of
// the encoder in the processor's caches.
const compressSize = 128 << 10

// A requestSegment is a [segment] of ordinary requests. Writer.requestsMu guards it.
type requestSegment struct {
	*segment
	first   int32  // Writer.first, at its start
	pending bool   // a request has been added since the last block was flushed
	head    []byte // scratch
}

// add writes a request as a field.
func (r *requestSegment) add(x *link.Exchange) {
	r.head = binary.BigEndian.AppendUint32(canon.Append(r.head[:0], x.CodeHead), uint32(len(x.Prompt)))
	r.head = slices.Insert(r.head, 0, binary.AppendUvarint(r.length[:0], uint64(len(r.head)+len(x.Prompt)))...)
	r.pending = true
	fast, isFast := r.encoder.(*squeeze.Encoder)
	if !isFast {
		r.write(r.head)
		r.write(x.Prompt)
		return
	}
	fast.Kind = headsColumn
	fast.WriteBytes(r.head)
	fast.Kind = textColumn
	fast.WritePrompt(x.Prompt)
	r.size += len(r.head) + len(x.Prompt)
}

// surges reports whether a quiet gateway's segment is filling so fast that it should end, and the next be a busy one's.
func (r *requestSegment) surges() bool {
	return r.pool == thoroughEncoders && r.size >= segmentSize/4 && float64(r.size) > quietRate*time.Since(r.began).Seconds()
}

// RequestsDue reports whether enough requests have gathered for CompressRequests.
func (w *Writer) RequestsDue() bool {
	w.arrivalsMu.Lock()
	defer w.arrivalsMu.Unlock()
	return w.gatheredSize >= compressSize || len(w.gathered) > 0 && !w.client.busy.Load()
}

// CompressRequests does work that the next frame would otherwise wait for, unless another goroutine is doing it.
func (w *Writer) CompressRequests() {
	if !w.requestsMu.TryLock() {
		return
	}
	defer w.requestsMu.Unlock()
	w.addGathered()
	if r := w.requests; r != nil && r.pool == thoroughEncoders {
		r.flushEncoder()
	}
}

// addGathered adds the requests that have gathered to segments. The caller holds requestsMu.
func (w *Writer) addGathered() {
	w.arrivalsMu.Lock()
	w.adding, w.gathered, w.gatheredSize = w.gathered, w.adding[:0], 0
	w.arrivalsMu.Unlock()
	defer clear(w.adding)
	for _, x := range w.adding {
		first := w.first.Load()
		if s := w.requests; s != nil {
			beyondLimit, betweenBlocks := x.number >= s.limit, !s.pending
			// Requests follow the frames, or each frame would need a quorum of two sets of vaults.
			if beyondLimit || betweenBlocks && (s.first != first || s.shouldEnd(w.client, 0)) {
				w.endRequests()
			}
		}
		if w.requests == nil {
			name, limit := w.segmentName(shard.Requests, w.requestBlock), w.requestLimits.next(w.bound.Load())
			w.requests = &requestSegment{segment: w.client.beginSegmentAt(w.client.placeFrom(int(first)), name, limit), first: first}
		}
		x.at, x.requestSegment = origin{Kind: shard.Requests, Block: w.requestBlock}, w.requests.header.Segment.Start
		w.requests.add(x.request)
		w.requested = max(w.requested, x.number+1)
		surges := w.requests.surges()
		if surges { // It cannot wait for the client's next tick to notice that.
			w.client.CompressFast()
		}
		if surges || w.requests.full() {
			w.endRequests()
		}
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
	w.requests.end(w.requested)
	w.requests = nil
}
