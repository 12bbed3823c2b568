package console

import (
	"encoding/hex"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/tapseal/tapseal/audit"
)

// This file has the views of epochs and their challenges. A challenge is one sample that was drawn, with
// the operator's reveal and the checkers' votes. The exported types are the API's JSON forms of types in
// package audit, and the pages' templates use them too.

// Totals are the sums of some epochs' traffic and verdicts.
type Totals struct {
	Exchanges uint64 `json:"exchanges"`
	Bytes     uint64 `json:"bytes"`
	Verdicts
}

// Verdicts counts some challenges by how they ended.
type Verdicts struct {
	Challenges   uint64 `json:"challenges"`
	Match        uint64 `json:"match"`
	Mismatch     uint64 `json:"mismatch"`
	RevealMissed uint64 `json:"reveal_missed"`
	Pending      uint64 `json:"pending"`
}

func (sum *Verdicts) add(v audit.Verdicts) {
	sum.Challenges += uint64(v.Challenges)
	sum.Match += uint64(v.Match)
	sum.Mismatch += uint64(v.Mismatch)
	sum.RevealMissed += uint64(v.Missed)
	sum.Pending += uint64(v.Pending())
}

func (t *Totals) add(traffic audit.Totals, v audit.Verdicts) {
	t.Exchanges += traffic.Exchanges
	t.Bytes += traffic.Bytes
	t.Verdicts.add(v)
}

func total(epochs ...*audit.Summary) (t Totals) {
	for _, e := range epochs {
		t.add(e.Totals, e.Verdicts())
	}
	return t
}

// bounds returns the bounds on bad output in some epochs, at each of the confidences.
func bounds(epochs []*audit.Summary, confidences ...float64) []audit.Bounds {
	all := make([]audit.Bounds, len(confidences))
	for i, c := range confidences {
		all[i] = audit.Bound(c, epochs...)
	}
	return all
}

// Assurance is the bound on bad output in a range of epochs, at several levels of confidence.
type Assurance struct {
	From uint64 `json:"from"` // 0 if the range is empty
	To   uint64 `json:"to"`
	Totals
	Curve []audit.Bounds `json:"curve"`
}

func assurance(epochs []*audit.Summary) Assurance {
	a := Assurance{Totals: total(epochs...), Curve: bounds(epochs, 0.5, 0.6, 0.7, 0.8, 0.85, 0.9, 0.95, 0.975, 0.99, 0.999)}
	if len(epochs) > 0 {
		a.From, a.To = epochs[0].Epoch, epochs[len(epochs)-1].Epoch
	}
	return a
}

// At returns the point of the curve that has the given confidence. It panics if there is none.
func (a Assurance) At(confidence float64) audit.Bounds {
	return a.Curve[slices.IndexFunc(a.Curve, func(b audit.Bounds) bool { return b.Confidence == confidence })]
}

func (q *query) assurance() (any, error) {
	s, skipped := q.snapshot, q.snapshot.Range.Skip
	from, to := q.number("from", 1), q.number("to", skipped+uint64(len(audit.Due(q.accord, s.Epochs, s.Read))))
	if from < 1 || to < from-1 || to > s.Last() {
		return nil, badRequest("from and to must be a range of published epochs.")
	}
	if from <= skipped {
		return nil, s.notReadYet()
	}
	return assurance(s.Epochs[from-1-skipped : to-skipped]), nil
}

// An Epoch is one line of the list of epochs.
type Epoch struct {
	Epoch   uint64     `json:"epoch"`
	Root    audit.Hash `json:"root"`
	State   string     `json:"state"`
	Ended   time.Time  `json:"ended"`
	Seconds float64    `json:"seconds"`
	Totals
	Assurance []audit.Bounds `json:"assurance"` // at 95% and 99%
}

func newEpoch(e *audit.Summary) Epoch {
	return Epoch{e.Epoch, e.Root, e.State(), e.Time.UTC(), e.Length.Seconds(), total(e), bounds([]*audit.Summary{e}, 0.95, 0.99)}
}

func newEpochs(summaries []*audit.Summary) []Epoch {
	epochs := make([]Epoch, len(summaries))
	for i, e := range summaries {
		epochs[i] = newEpoch(e)
	}
	return epochs
}

func newestFirst[T any](oldestFirst []T) []T {
	list := slices.Clone(oldestFirst)
	slices.Reverse(list)
	return list
}

// EpochList is a page of epochs, newest first.
type EpochList struct {
	Epochs []Epoch `json:"epochs"`
	Total  int     `json:"total"`
	Next   string  `json:"next,omitempty"`
}

func (q *query) epochs() (any, error) {
	s := q.snapshot
	to := max(min(q.number("to", s.Last()), s.Last()), s.Range.Skip)
	page, next := paginate(q, newestFirst(s.Epochs[:to-s.Range.Skip]))
	return EpochList{newEpochs(page), int(s.Last()), next}, nil
}

// A Signature is a node's name and its signature in hexadecimal. It has been verified against the
// accord.
type Signature struct {
	Signer    string `json:"signer"`
	Signature string `json:"signature"`
}

func signature(s audit.Signed) Signature {
	return Signature{s.Signer, hex.EncodeToString(s.Signature[:])}
}

// EpochDetail is an epoch with a page of its challenges.
type EpochDetail struct {
	Epoch
	Began        time.Time             `json:"began"`
	Compute      *audit.ComputeAccount `json:"compute"`   // nil if the epoch has no account
	ByCredit     uint64                `json:"by_credit"` // how many of the challenges were drawn by credit
	Previous     audit.Hash            `json:"previous"`
	Cosignatures []Signature           `json:"cosignatures"`
	DrawProof    string                `json:"draw_proof,omitempty"`
	List         []Challenge           `json:"challenge_list"`
	Next         string                `json:"next,omitempty"`
	Listed       int                   `json:"listed"` // how many challenges pass the filter
	Filter       Filter                `json:"-"`
	Following    uint64                `json:"-"` // the next epoch, or 0 if it is not published
}

// Preceding returns the epoch before, or 0.
func (d EpochDetail) Preceding() uint64 { return d.Epoch.Epoch - 1 }

// A Filter picks some of an epoch's challenges. A field that is empty lets all pass.
type Filter struct{ Verdict, Link, Model string }

func (f Filter) passes(e *drawnEpoch, i int) bool {
	ch := &e.Challenges[i]
	return (f.Verdict == "" || f.Verdict == ch.Verdict().Outcome().String()) &&
		(f.Link == "" || f.Link == e.samples[i].Lane.Tap) && (f.Model == "" || f.Model == ch.Model(e.accord))
}

// With returns the query string of the same filter, but with the given verdict.
func (f Filter) With(verdict string) string {
	values := url.Values{"verdict": {verdict}, "link": {f.Link}, "model": {f.Model}}
	maps.DeleteFunc(values, func(_ string, v []string) bool { return v[0] == "" })
	return "?" + values.Encode()
}

func (q *query) epoch() (any, error) {
	summary, err := q.snapshot.epoch(q.pathNumber("epoch"))
	if err != nil {
		return nil, err
	}
	d := EpochDetail{Epoch: newEpoch(summary), Previous: summary.Previous, List: []Challenge{}, Began: q.snapshot.began(summary)}
	d.Filter = Filter{q.FormValue("verdict"), q.FormValue("link"), q.FormValue("model")}
	if summary.Epoch < q.snapshot.Last() {
		d.Following = summary.Epoch + 1
	}
	d.Compute, d.ByCredit = q.snapshot.account(summary.Epoch), uint64(summary.ByCredit.Challenges)
	for _, co := range summary.Cosignatures {
		d.Cosignatures = append(d.Cosignatures, signature(co.Signed))
	}
	if !summary.Drawn {
		return d, nil
	}
	e, err := q.evidence(summary.Epoch)
	if err != nil {
		return nil, err
	}
	d.DrawProof = hex.EncodeToString(e.Draw.Office[:]) + hex.EncodeToString(e.Draw.Checkers[:])
	var indexes []int
	for i := range e.Challenges {
		if d.Filter.passes(e, i) {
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

// A Challenge is one sample, with its proof, reveal and votes.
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
	Proof   Proof     `json:"proof"`
	Reveal  *Reveal   `json:"reveal"`
	Votes   []Vote    `json:"votes"`
}

// A Proof shows that the drawn record is in its epoch. Path leads from the record to LaneRoot, which
// the tap signed in Head. That head is part of the seal whose root is EpochRoot.
type Proof struct {
	Tap       string       `json:"tap"`
	Lane      uint64       `json:"lane"`
	Index     uint64       `json:"index"`
	Record    string       `json:"record"`
	Digest    audit.Hash   `json:"digest"`
	Bytes     uint32       `json:"bytes"`
	Path      []audit.Hash `json:"path"`
	LaneSize  uint64       `json:"lane_size"`
	LaneRoot  audit.Hash   `json:"lane_root"`
	Head      Signature    `json:"head"`
	EpochRoot audit.Hash   `json:"epoch_root"`
}

// A Reveal names the encrypted opening that a vault posted, or says that the deadline passed.
type Reveal struct {
	Missed bool       `json:"missed"`
	Blob   audit.Hash `json:"blob"`
	Signature
}

// A Vote is one checker's vote on a challenge.
type Vote struct {
	Verdict string `json:"verdict"`
	Reason  string `json:"reason"`
	Dissent bool   `json:"dissent"`
	Signature
}

// dissents reports whether a vote differs from its challenge's verdict.
func dissents(ch *audit.Challenge, v audit.Vote) bool {
	return ch.Verdict() != audit.Undecided && v.Reason != ch.Verdict()
}

// A drawnEpoch is a verified bundle, with the samples that its draw expands to.
type drawnEpoch struct {
	*audit.Bundle
	samples      []audit.Sample
	accord       *audit.Accord
	began, ended time.Time
}

// evidence returns an epoch's verified bundle, from the cache or from the replicas.
func (q *query) evidence(epoch uint64) (*drawnEpoch, error) {
	summary, err := q.snapshot.epoch(epoch)
	if err != nil {
		return nil, err
	}
	bundle, err := q.console.bundles.get(q.Context(), q.console.ledger, summary)
	if err != nil {
		return nil, err
	}
	return q.expand(bundle)
}

// evidenceOfFailure is like evidence. But if a lying replica has erased an epoch's failed verdicts from the ledger, it
// returns the bundle that the other replicas saved.
func (q *query) evidenceOfFailure(epoch uint64) (*drawnEpoch, error) {
	e, err := q.evidence(epoch)
	if q.snapshot.Salvaged[epoch] == nil || err == nil && e.Count(e.accord).Failures() > 0 {
		return e, err
	}
	bundle, err := q.console.ledger.Failure(q.Context(), epoch)
	if err != nil {
		return nil, err
	}
	return q.expand(bundle)
}

func (q *query) expand(b *audit.Bundle) (*drawnEpoch, error) {
	a := q.console.self.Accord() // Fetching the bundle may have brought amendments that q.accord lacks.
	samples, err := b.Draw.Samples(a, &b.Published.Seal)
	sealed := audit.SummaryOf(&b.Published)
	began := sealed.Time.Add(-sealed.Length)
	if b.Previous != nil {
		began = audit.SummaryOf(b.Previous).Time
	}
	return &drawnEpoch{b, samples, a, began, sealed.Time}, err
}

func (e *drawnEpoch) challenge(i int) Challenge {
	ch, sample := &e.Challenges[i], e.samples[i]
	head, record := &e.Published.Seal.Entry(sample.Lane).Head, &ch.Proof.Record
	c := Challenge{
		Epoch: sample.Epoch, Index: i, By: sample.By.String(),
		After: e.began, Before: e.ended, Model: ch.Model(e.accord), Idle: ch.Idle(),
		Verdict: ch.Verdict().Outcome().String(), Reason: ch.Verdict().String(), Votes: []Vote{},
		Proof: Proof{
			Tap: sample.Lane.Tap, Lane: sample.Lane.Number, Index: ch.Proof.Index,
			Record: hex.EncodeToString(record.Append(nil)), Digest: record.Digest, Bytes: record.Size, Path: append([]audit.Hash{}, ch.Proof.Path...),
			LaneSize: head.Size, LaneRoot: head.Root, Head: signature(head.Signed), EpochRoot: e.Draw.Root,
		},
	}
	if r := ch.Reveal; r != nil {
		c.Reveal = &Reveal{r.Missed(), r.Blob, signature(r.Signed)}
	}
	for _, v := range ch.Votes {
		c.Votes = append(c.Votes, Vote{v.Reason.Outcome().String(), v.Reason.String(), dissents(ch, v), signature(v.Signed)})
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
	epoch := q.pathNumber("epoch")
	e, err := q.evidence(epoch)
	if err != nil {
		return nil, err
	}
	if !q.snapshot.Epoch(epoch).Closed() {
		return nil, notFound("The evidence is complete once every challenge has a verdict.")
	}
	return bundleFile(e.Bundle), nil
}
