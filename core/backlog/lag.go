package backlog

import "time"

// This file tells a server that has become slow from the link's others, so that requests can go to those.
//
// A request is late if it has yet to begin after twice the link's usual wait, and lagSlack more. Its server is then avoided for
// a while. After that it gets one request at a time, until enough in a row have been in time. One that is late again is
// avoided for four times as long. So a server that stays sick costs only a few requests, and a hiccup costs it only a moment.

const (
	lagSlack                  = 25 * time.Millisecond
	firstAvoided, mostAvoided = 100 * time.Millisecond, 8 * time.Second
	trials                    = 8
	// fewLate requests must be waiting. On a quiet link, the news that one has begun may wait for a heartbeat.
	fewLate = 4
)

// A Server is the queue of one of a link's servers, which says only how many requests it has begun.
type Server struct {
	Queue
	Usual  *time.Duration // shared by the link: a moving average of how long the oldest has waited when it leaves
	Gather time.Duration  // for how long the server has asked that requests be kept from it, to come in batches

	until   time.Time     // it is avoided
	avoided time.Duration // for so long, the last time
	trials  int           // how many more must be in time
	late    bool          // the oldest request has been found late already
}

// Lags reports whether a new request should go to another server, if there is one.
func (s *Server) Lags(now time.Time) bool {
	s.checkLag(now)
	return s.late || now.Before(s.until) || s.trials > 0 && s.length > 0
}

func (s *Server) checkLag(now time.Time) {
	if s.late || s.length == 0 || s.trials == 0 && s.length < fewLate || s.Waited(now) <= 2**s.Usual+lagSlack+s.Gather {
		return
	}
	s.late, s.trials = true, trials
	if !now.Before(s.until) {
		s.avoided = min(max(4*s.avoided, firstAvoided), mostAvoided)
		s.until = now.Add(s.avoided)
	}
}

// Advance notes that so many requests have begun or ended, of all that ever joined. Any number is safe.
func (s *Server) Advance(now time.Time, total uint64) {
	if s.length == 0 || Ticket(total) <= s.first {
		return
	}
	s.checkLag(now)
	*s.Usual += (s.Waited(now) - *s.Usual) / 32
	if !s.late && !now.Before(s.until) {
		s.trials = max(s.trials-1, 0)
	}
	if s.trials == 0 {
		s.avoided = 0
	}
	for s.late = false; s.length > 0 && s.first < Ticket(total); {
		s.Begin(now, s.first)
	}
}
