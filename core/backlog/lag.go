package backlog

import "time"

// This file tells a server that has become slow from the link's others, so that requests can go to those.
//
// A request is late if it has yet to begin after twice the link's usual wait, and lagSlack more. Its server is then avoided for
// a while. After that it gets one request at a time, until enough in a row have been in time. One that is late again is
// avoided for four times as long. So a server that stays sick costs only a few requests, and a hiccup costs it only a moment.

const (
	lagSlack                  = spanLength / 2
	firstAvoided, mostAvoided = 2 * spanLength, 160 * spanLength
	trials                    = 8
	// fewLate requests must be waiting. On a quiet link, the news that one has begun may wait for a heartbeat.
	fewLate = 4
)

// lag is a queue's state for this file.
type lag struct {
	until   time.Time     // it is avoided
	avoided time.Duration // for so long, the last time
	trials  int           // how many more must be in time
	late    bool          // the oldest request has been found late already
}

// Lags reports whether a new request should go to another server, if there is one.
func (q *Queue) Lags(now time.Time) bool {
	q.checkLag(now)
	return q.lag.late || now.Before(q.lag.until) || q.lag.trials > 0 && len(q.joined) > 0
}

func (q *Queue) checkLag(now time.Time) {
	l := &q.lag
	if l.late || len(q.joined) == 0 || l.trials == 0 && len(q.joined) < fewLate || now.Sub(q.joined[0]) <= 2*q.Link.wait+lagSlack+q.Gather {
		return
	}
	l.late, l.trials = true, trials
	if !now.Before(l.until) {
		l.avoided = min(max(4*l.avoided, firstAvoided), mostAvoided)
		l.until = now.Add(l.avoided)
	}
}

// noteWait is called just before the oldest request leaves the queue.
func (q *Queue) noteWait(now time.Time) {
	q.checkLag(now)
	l := &q.lag
	q.Link.wait += (now.Sub(q.joined[0]) - q.Link.wait) / 32
	if !l.late && !now.Before(l.until) {
		l.trials = max(l.trials-1, 0)
	}
	if l.trials == 0 {
		l.avoided = 0
	}
	l.late = false
}
