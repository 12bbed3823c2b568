package lanewriter

import "time"

// lagMemory is how long a lag outlasts shorter ones, so that a replica which has just caught up still shows as late.
const lagMemory = 50 * time.Millisecond

// A lag times one replica. Like TCP, it follows one batch at a time, from when it is sent until the replica holds it.
type lag struct {
	awaited      uint64 // the lane's size at that batch's end, or 0
	since        time.Duration
	last, lastAt time.Duration
	peak         time.Duration // since TakePeakLags
}

// timeReplicas is called whenever batches may have been sent or acknowledged. The caller holds mu.
func (w *Writer) timeReplicas(now time.Duration) {
	for i := range w.lags {
		l, held := &w.lags[i], w.sender.replicas[i].held
		if l.awaited > 0 && held >= l.awaited {
			l.awaited, l.peak = 0, max(l.peak, now-l.since)
			if now-l.since > l.last || now-l.lastAt > lagMemory {
				l.last, l.lastAt = now-l.since, now
			}
		}
		if l.awaited == 0 && held < w.sender.signed() {
			l.awaited, l.since = w.sender.signed(), now
		}
	}
}

// Lags returns how long each replica lately took to acknowledge records, or has been taking, in the accord's order.
func (w *Writer) Lags() []time.Duration {
	return w.readLags(func(l *lag) time.Duration { return l.last })
}

// TakePeakLags is like Lags, with the longest since its last call.
func (w *Writer) TakePeakLags() []time.Duration {
	return w.readLags(func(l *lag) (peak time.Duration) { peak, l.peak = l.peak, 0; return peak })
}

func (w *Writer) readLags(ended func(*lag) time.Duration) []time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	lags := make([]time.Duration, len(w.lags))
	for i := range w.lags {
		l := &w.lags[i]
		lags[i] = ended(l)
		if l.awaited > 0 {
			lags[i] = max(lags[i], time.Since(w.start)-l.since)
		} else if w.streams[i].conn == nil { // It had every record when it was lost.
			lags[i] = max(lags[i], time.Since(w.start)-w.sender.replicas[i].answeredAt)
		}
	}
	return lags
}
