package console

import (
	"slices"
	"strconv"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/standing"
)

// This file has the views of epochs and their challenges. A challenge is one sample that was drawn, with
// the operator's reveal and the checkers' votes. The exported types are the API's JSON forms of types in
// package standing, and the pages' templates use them too.

// Totals are the sums of some epochs' traffic and verdicts.
type Totals struct {
	Exchanges    uint64 `json:"exchanges"`
	Bytes        uint64 `json:"bytes"`
	Challenges   uint64 `json:"challenges"`
	Match        uint64 `json:"match"`
	Mismatch     uint64 `json:"mismatch"`
	RevealMissed uint64 `json:"reveal_missed"`
	Unreplayed   uint64 `json:"not_replayable,omitempty"` // those of RevealMissed that accuse nobody
	Pending      uint64 `json:"pending"`
	Unread       int    `json:"unread_epochs,omitempty"` // whose evidence cannot be read, so that the sums may be too low
}

// Unanswered returns how many of the missed reveals count against the operator.
func (t Totals) Unanswered() uint64 { return t.RevealMissed - t.Unreplayed }

func total(epochs ...*evidence.Summary) (t Totals) {
	for _, e := range epochs {
		v := e.Verdicts()
		t.Exchanges += e.Totals.Exchanges
		t.Bytes += e.Totals.Bytes
		t.Challenges += uint64(v.Challenges)
		t.Match += uint64(v.Match)
		t.Mismatch += uint64(v.Mismatch)
		t.RevealMissed += uint64(v.Missed + v.Unreplayed)
		t.Unreplayed += uint64(v.Unreplayed)
		t.Pending += uint64(v.Pending())
		if e.Unverified {
			t.Unread++
		}
	}
	return t
}

// totalsOf returns those of a period, or nil if the ledger has never been read. Zeros would say that nothing was served.
func (s *snapshot) totalsOf(p standing.Period) *Totals {
	if s.Read.IsZero() {
		return nil
	}
	return new(total(p.Of(s.Epochs)...))
}

// An Epoch is one line of the list of epochs.
type Epoch struct {
	Epoch   uint64    `json:"epoch"`
	Root    wire.Hash `json:"root"`
	State   string    `json:"state"`
	Ended   time.Time `json:"ended"`
	Seconds float64   `json:"seconds"`
	Totals
}

func newEpoch(e *evidence.Summary) Epoch {
	return Epoch{e.Epoch, e.Root, e.State(), e.Time.UTC(), e.Length.Seconds(), total(e)}
}

// EpochList is a page of epochs, newest first.
type EpochList struct {
	Epochs []Epoch `json:"epochs"`
	Total  int     `json:"total"`
	Next   string  `json:"next,omitempty"`
}

func (q *query) epochs() (any, error) {
	s := q.snapshot
	if s.Last() == 0 && s.Complete.IsZero() {
		return nil, errUnread
	}
	to := max(min(q.number("to", s.Last()), s.Last()), s.Range.Skip)
	var epochs []Epoch
	for _, e := range slices.Backward(s.Epochs[:to-s.Range.Skip]) {
		epochs = append(epochs, newEpoch(e))
	}
	page, next := paginate(q, epochs)
	return EpochList{append([]Epoch{}, page...), int(s.Last()), next}, nil
}

// EpochDetail is an epoch with a page of its challenges.
type EpochDetail struct {
	Epoch
	Began     time.Time                `json:"began"`
	Compute   *standing.ComputeAccount `json:"compute"`   // nil if the epoch has no account
	ByCredit  uint64                   `json:"by_credit"` // how many of the challenges were drawn by credit
	List      []Challenge              `json:"challenge_list"`
	Next      string                   `json:"next,omitempty"`
	Listed    int                      `json:"listed"` // how many challenges pass the filter
	Filter    string                   `json:"-"`      // the only verdict that is listed, or ""
	Reserve   Reserve                  `json:"-"`      // the only follow-up that is listed, if it has a link
	Following uint64                   `json:"-"`      // the next epoch, or 0 if it is not published
}

// A Reserve names one link's further samples of an earlier epoch.
type Reserve struct {
	Link  string
	Epoch uint64
}

// Preceding returns the epoch before, or 0.
func (d EpochDetail) Preceding() uint64 { return d.Epoch.Epoch - 1 }

func (q *query) epoch() (any, error) {
	summary, err := q.snapshot.epoch(q.pathNumber("epoch"))
	if err != nil {
		return nil, err
	}
	d := EpochDetail{Epoch: newEpoch(summary), List: []Challenge{}, Began: q.snapshot.began(summary)}
	d.Filter, d.Reserve = q.FormValue("verdict"), Reserve{q.FormValue("link"), q.number("follows_up", 0)}
	if summary.Epoch < q.snapshot.Last() {
		d.Following = summary.Epoch + 1
	}
	d.Compute, d.ByCredit = q.snapshot.account(q.accord, summary.Epoch), uint64(summary.ByCredit.Challenges)
	if !summary.Drawn {
		return d, nil
	}
	e, err := q.evidence(summary.Epoch)
	if err != nil {
		return nil, err
	}
	var indexes []int
	for i := range e.Challenges {
		if s := e.samples[i]; d.Reserve.Link != "" && d.Reserve != (Reserve{s.Lane.Tap, s.FollowsUp}) {
			continue
		}
		if d.Filter == "" || d.Filter == e.Challenges[i].Verdict().Outcome().String() {
			indexes = append(indexes, i)
		}
	}
	d.Listed = len(indexes)
	indexes, d.Next = paginate(q, indexes)
	for _, i := range indexes {
		d.List = append(d.List, e.challenge(i))
	}
	return d, nil
}

// A Challenge is one sample, with its votes. Its proof and their signatures are in the epoch's bundle.
type Challenge struct {
	Epoch uint64 `json:"epoch"`
	Index int    `json:"index"`
	By    string `json:"by"`
	// The sample was recorded between the seal before its epoch and its epoch's own. A record has no time of its own.
	After   time.Time `json:"recorded_after"`
	Before  time.Time `json:"recorded_before"`
	Model   string    `json:"model"` // the one that two checkers name, or ""
	Idle    bool      `json:"idle"`  // the sample is of idle work, which has no model
	Verdict string    `json:"verdict"`
	Reason  string    `json:"reason"`
	Tap     string    `json:"tap"`
	Votes   []Vote    `json:"votes"`

	FollowsUp  uint64 `json:"follows_up,omitempty"`  // the earlier epoch that a follow-up was recorded in
	FirstVotes []Vote `json:"first_votes,omitempty"` // of checkers that later gave the challenge up
}

// A Vote is one checker's vote on a challenge.
type Vote struct {
	Verdict string `json:"verdict"`
	Reason  string `json:"reason"`
	Dissent bool   `json:"dissent"`
	Signer  string `json:"signer"`
}

// dissents reports whether a vote contradicts its challenge's verdict.
func dissents(ch *evidence.Challenge, v evidence.Vote) bool {
	return v.Reason.Contradicts(ch.Verdict())
}

// A drawnEpoch is a verified bundle, with the samples that its draw expands to.
type drawnEpoch struct {
	*evidence.Bundle
	samples      []wire.Sample
	accord       *wire.Accord
	began, ended time.Time
	snapshot     *snapshot
}

// evidence returns an epoch's verified bundle, from the cache or from the replicas.
func (q *query) evidence(epoch uint64) (*drawnEpoch, error) {
	summary, err := q.snapshot.epoch(epoch)
	if err != nil {
		return nil, err
	}
	b, err := q.console.bundles.get(q.Context(), q.console.ledger, summary)
	if err != nil {
		return nil, err
	}
	a := q.console.self.Accord() // Fetching the bundle may have brought amendments that q.accord lacks.
	samples, err := b.Draw.Samples(a, &b.Published.Seal)
	sealed := evidence.SummaryOf(&b.Published)
	began := sealed.Time.Add(-sealed.Length)
	if b.Previous != nil {
		began = evidence.SummaryOf(b.Previous).Time
	}
	return &drawnEpoch{b, samples, a, began, sealed.Time, q.snapshot}, err
}

func (e *drawnEpoch) challenge(i int) Challenge {
	ch, sample := &e.Challenges[i], e.samples[i]
	c := Challenge{
		Epoch: sample.Epoch, Index: i, By: evidence.DrawnBy(sample).String(), Tap: sample.Lane.Tap,
		After: e.began, Before: e.ended, Model: ch.Model(e.accord), Idle: ch.Idle(),
		Verdict: ch.Verdict().Outcome().String(), Reason: ch.Verdict().String(), Votes: []Vote{},
	}
	c.FollowsUp = sample.FollowsUp
	if c.FollowsUp > 0 {
		c.After, c.Before = time.Time{}, e.began
		if earlier := e.snapshot.Epoch(c.FollowsUp); earlier != nil {
			c.After, c.Before = e.snapshot.began(earlier), earlier.Time.UTC()
		}
	}
	for _, v := range ch.Votes {
		c.Votes = append(c.Votes, Vote{v.Reason.Outcome().String(), v.Reason.String(), dissents(ch, v), v.Signer})
	}
	for _, v := range ch.FirstVotes {
		c.FirstVotes = append(c.FirstVotes, Vote{v.Reason.Outcome().String(), v.Reason.String(), false, v.Signer})
	}
	return c
}

func (q *query) challenge() (any, error) {
	e, err := q.evidence(q.pathNumber("epoch"))
	if err != nil {
		return nil, err
	}
	i, err := strconv.Atoi(q.PathValue("index"))
	if err != nil || i < 0 || i >= len(e.Challenges) {
		return nil, notFound("The epoch has no such challenge.")
	}
	return e.challenge(i), nil
}

// bundle returns a closed epoch's evidence, for "tapseal verify".
func (q *query) bundle() (any, error) {
	b, counted, err := q.latestBundle(q.pathNumber("epoch"))
	if err != nil {
		return nil, err
	}
	if !counted.Closed() {
		return nil, notFound("The evidence is complete once every challenge has a verdict.")
	}
	return q.bundleFile(b)
}

// latestBundle returns an epoch's verified bundle, with its count. Unless the snapshot has the epoch closed, it asks the
// replicas: whoever has just seen it close must not be told, from a reading of a second ago, that there is none.
func (q *query) latestBundle(epoch uint64) (b *evidence.Bundle, _ *evidence.Summary, _ error) {
	e, err := q.snapshot.epoch(epoch)
	switch {
	case err == nil && e.Closed():
		b, err = q.console.bundles.get(q.Context(), q.console.ledger, e)
	case err == nil || epoch > q.snapshot.Last() && !q.snapshot.Complete.IsZero():
		b, err = fetchBundle(q.Context(), q.console.ledger, epoch)
	}
	if err != nil {
		return nil, nil, err
	}
	return b, b.Count(q.console.self.Accord()), nil
}
