package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/openai"
)

// stalledUpload returns the error for a body that never comes, if the server notices that so long after its deadline.
func stalledUpload(s *server, late time.Duration) *openai.Error {
	c, p := newScripted(s)
	st := &stream{conn: c, head: head{form: form{method: "POST"}, path: openai.CompletionsPath, length: 100}}
	c.closed = true // so that it sets no timer
	c.do(func() { _ = st.admit() && st.upload(nil, false) })
	time.Sleep(time.Until(st.deadline) + late)
	c.do(st.expire)
	return p.refusal
}

func TestAServerThatWasStalledDoesNotBlameTheClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newServer(nil, Options{})
		for late, status := range map[time.Duration]int{0: 408, 2 * time.Second: 503} {
			if e := stalledUpload(s, late); e.Status != status || !closesConnection(e) {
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
		"no stall": {func(t *testing.T, s *server) { s.stalls.run(t.Context(), &s.readers) }, 408},
		"a pause":  {func(_ *testing.T, s *server) { s.stalls.look(false) }, 503},
		"a backlog": {func(t *testing.T, s *server) {
			s.readers.add(new(conn), true, time.Now())
			s.readers.open()
			s.stalls.run(t.Context(), &s.readers)
		}, 503},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newServer(nil, Options{})
			s.stalls.stalled = time.Hour // An earlier one excuses nothing.
			go c.meanwhile(t, s)
			if e := stalledUpload(s, 0); e.Status != c.status {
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
