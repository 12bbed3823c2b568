package api

import (
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// A lateReader times out, but only so long after its deadline.
type lateReader struct {
	deadline time.Time
	late     time.Duration
}

func (r *lateReader) setDeadline(t time.Time) error {
	r.deadline = t
	return nil
}

func (r *lateReader) Read([]byte) (int, error) {
	time.Sleep(time.Until(r.deadline) + r.late)
	return 0, os.ErrDeadlineExceeded
}

func TestAServerThatWasStalledDoesNotBlameTheClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newServer(nil, Options{})
		for late, status := range map[time.Duration]int{0: 408, 2 * time.Second: 503} {
			r := &lateReader{late: late}
			if _, e := s.readBody(r, 100, r.setDeadline, &reservation{server: s}); e.Status != status || !closesConnection(e) {
				t.Errorf("%v after the deadline, the error is %+v", late, e)
			}
		}
	})
}
