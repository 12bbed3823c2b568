package daemon

import (
	"fmt"
	"io"
	"sync"
	"time"
)

// A logWriter keeps a log that blocks, such as a full pipe or a file on a hung disk, from stopping the code that writes to it.
// Ordinarily a line has been written when Write returns, so a crash loses none. Once the log has kept one writer waiting for
// logPatience, the others do not wait, until it has caught up. Their lines are kept up to a limit, and the rest are counted.
type logWriter struct {
	out io.Writer

	mu      sync.Mutex
	waiting []byte
	dropped int
	stuck   bool
	written chan struct{} // closed once nothing is waiting; nil if nothing is
}

const logPatience, mostWaitingLog = 50 * time.Millisecond, 1 << 20

func (w *logWriter) Write(line []byte) (int, error) {
	w.mu.Lock()
	if len(w.waiting) < mostWaitingLog {
		w.waiting = append(w.waiting, line...)
	} else {
		w.dropped++
	}
	if w.written == nil {
		w.written = make(chan struct{})
		go w.drain()
	}
	written, stuck := w.written, w.stuck
	w.mu.Unlock()
	if !stuck {
		select {
		case <-written:
		case <-time.After(logPatience):
			w.mu.Lock()
			w.stuck = w.written != nil
			w.mu.Unlock()
		}
	}
	return len(line), nil
}

func (w *logWriter) drain() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.waiting) > 0 {
		lines := w.waiting
		if w.dropped > 0 {
			lines = fmt.Appendf(lines, `{"time":%q,"level":"WARN","msg":"the log was blocked, so lines were dropped","lines":%d}`+"\n",
				time.Now().Format(time.RFC3339Nano), w.dropped)
		}
		w.waiting, w.dropped = nil, 0
		w.mu.Unlock()
		_, _ = w.out.Write(lines) // There is nowhere to report a failure.
		w.mu.Lock()
	}
	close(w.written)
	w.written, w.stuck = nil, false
}
