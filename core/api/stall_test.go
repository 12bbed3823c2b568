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

// Here the server notices the deadline promptly, as it does after a pause that ends just then.
func TestAStallDuringAnUploadIsNotTheClientsFault(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*testing.T, *server)
		status    int
	}{
		"no stall": {func(t *testing.T, s *server) { s.stalls.run(t.Context(), &s.turns) }, 408},
		"a pause":  {func(_ *testing.T, s *server) { s.stalls.look(false) }, 503},
		"a backlog": {func(t *testing.T, s *server) {
			s.turns.waiting = 1
			s.stalls.run(t.Context(), &s.turns)
		}, 503},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, r := newServer(nil, Options{}), new(lateReader)
			s.stalls.stalled = time.Hour // An earlier one excuses nothing.
			go c.meanwhile(t, s)
			if _, e := s.readBody(r, 100, r.setDeadline, &reservation{server: s}); e.Status != c.status {
				t.Errorf("with %s, the error is %+v", name, e)
			}
		})
	}
}

func TestSlowReadersCannotKeepMemoryShortForLong(t *testing.T) {
	s, since := newServer(nil, Options{}), time.Now().Add(-2*time.Minute)
	for used, want := range map[int64]bool{s.MaxBytes / 2: true, s.MaxBytes/2 + 1: false} {
		s.answerBytes.Store(used)
		if s.mayWait(since, since) != want {
			t.Errorf("with %d bytes used, it waits: %t", used, !want)
		}
	}
}
