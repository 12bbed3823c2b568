package intake

import (
	"bytes"
	"cmp"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
)

// woken is a set of streams, for which wake has been called. It is safe for concurrent use.
type woken struct {
	mu  sync.Mutex
	ids []int32
}

func (w *woken) put(id int32) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !slices.Contains(w.ids, id) {
		w.ids = append(w.ids, id)
	}
}

// swap returns the set, and empties it. The set reuses the memory of reused.
func (w *woken) swap(reused []int32) (ids []int32) {
	w.mu.Lock()
	defer w.mu.Unlock()
	ids, w.ids = w.ids, reused[:0]
	return ids
}

// A portablePoller works on any connection, such as a simulated one. It reads ahead on a goroutine for each.
type portablePoller struct {
	woken woken
	bell  chan struct{}
	ready []int32
}

func newPortablePoller() poller { return &portablePoller{bell: make(chan struct{}, 1)} }

func (p *portablePoller) wake(id int32) {
	p.woken.put(id)
	sleep.Wake(p.bell)
}

func (p *portablePoller) wait(limit time.Duration) []int32 {
	if limit > 0 { // Go's own timers would be milliseconds late. If the bell rings sooner, this only ends another wait.
		go func() {
			sleep.Precisely(limit)
			sleep.Wake(p.bell)
		}()
	}
	if limit != 0 {
		<-p.bell
	}
	p.ready = p.woken.swap(p.ready)
	return p.ready
}

func (p *portablePoller) close() {}

func (p *portablePoller) add(id int32, s *rpc.Stream) (source, error) {
	r := &readAhead{room: make(chan struct{}, 1)}
	go func() {
		for chunk := make([]byte, 16<<10); ; {
			n, err := s.Socket().Read(chunk)
			full := r.put(chunk[:n], err)
			p.wake(id)
			if err != nil {
				return
			}
			if full {
				select {
				case <-r.room:
				case <-s.Context().Done():
					return
				}
			}
		}
	}()
	return r, nil
}

// A readAhead stands in for the kernel's buffer of a connection.
type readAhead struct {
	room chan struct{} // rung when unread is short of Share

	mu     sync.Mutex
	unread bytes.Buffer
	err    error // follows unread
}

func (r *readAhead) put(b []byte, err error) (full bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unread.Write(b)
	r.err = err
	return r.unread.Len() >= Share
}

func (r *readAhead) expect()   {}
func (r *readAhead) mute(bool) {}

func (r *readAhead) Read(b []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.unread.Len() == 0 {
		return 0, cmp.Or(r.err, os.ErrDeadlineExceeded)
	}
	if r.unread.Len()-len(b) < Share {
		sleep.Wake(r.room)
	}
	return r.unread.Read(b)
}
