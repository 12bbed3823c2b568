package console

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/internal/office/followup"
)

// This file lets inspectors see and open a link's reserves. Package followup does the work.

// FollowUps is one link's reserves of the held epochs, newest first, and then any earlier ones that those epochs opened.
type FollowUps struct {
	Reserves []followup.Reserve `json:"reserves"`
	Quota    int                `json:"quota"`   // how many reserves the next seal may open, over all links
	Waiting  int                `json:"waiting"` // how many of those are ordered

	Unavailable string `json:"-"` // why a page has no list
}

// Unopened counts the samples that can still be ordered.
func (f FollowUps) Unopened() (samples uint64) {
	for _, r := range f.Reserves {
		if r.State == followup.Held {
			samples += uint64(r.Samples)
		}
	}
	return samples
}

// followUps lists the reserves of a link, or of all links if that is empty.
func (q *query) followUps(link string) (FollowUps, error) {
	ctx, cancel := context.WithTimeout(q.Context(), slowRefresh)
	defer cancel()
	l, err := q.console.desk.List(ctx)
	if err != nil {
		return FollowUps{Unavailable: "The office cannot reach the replicas just now."}, err
	}
	if err := q.console.desk.Check(l, link); err != nil {
		return FollowUps{Unavailable: sentence(err.Error())}, notFound(sentence(err.Error()))
	}
	f := FollowUps{Reserves: []followup.Reserve{}, Quota: l.Quota, Waiting: l.Waiting}
	for _, r := range slices.Backward(slices.Concat(l.Earlier, l.Reserves)) {
		if link == "" || r.Link == link {
			f.Reserves = append(f.Reserves, r)
		}
	}
	return f, nil
}

func (q *query) listFollowUps() (any, error) { return q.followUps(q.FormValue("link")) }

// order opens a link's reserve of one epoch, or of every held one if that is 0.
func (q *query) order(link string, epoch uint64) error {
	if link == "" {
		return badRequest("Say which link to follow up.")
	}
	_, err := q.console.desk.Open(q.Context(), link, epoch)
	if err == nil || errors.Is(err, quorum.ErrUnavailable) {
		return q.unconfirmed(err)
	}
	return &refusal{http.StatusConflict, "Not all of the follow-up was ordered. " + sentence(err.Error())}
}

func (q *query) postFollowUp() (any, error) {
	var body struct {
		Link  string
		Epoch uint64
	}
	if !q.decodeBody(&body) {
		return nil, badRequest(`Send {"link": TAP, "epoch": N}, or no epoch for all that are held.`)
	}
	if err := q.order(body.Link, body.Epoch); err != nil {
		return nil, err
	}
	return q.followUps(body.Link)
}

func (c *console) submitFollowUp(w http.ResponseWriter, r *http.Request) {
	q, link := c.query(r), r.PostFormValue("link")
	epoch := q.number("epoch", 0)
	if q.invalid != nil { // It must not be taken for every epoch.
		c.render(w, q, http.StatusBadRequest, "error", q.invalid)
		return
	}
	_, refused := q.answer(func(q *query) (any, error) { return nil, q.order(link, epoch) })
	if refused != nil {
		c.refuseForm(w, r, "follow-up", draft{Link: link, Epoch: epoch}, refused)
		return
	}
	http.Redirect(w, r, linkPage(link)+"#follow-ups", http.StatusSeeOther)
}

func linkPage(tap string) string { return "/links/" + tap }
