package console

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/standing"
)

// This file posts the changes of the standing to the webhook. A finding can be read from the ledger again, but a standing
// that has changed back cannot. So each change is noticed whatever the receiver does, and waits on disk until that takes it.
//
// The office's disk may be an old copy, so it cannot say what the receiver heard last. The standing is therefore posted after every start.

const (
	changesFile    = "changes.v1" // the queue, as JSON
	standingPrefix = "standing/"
)

// A change is a standing that differs from the one before, or a witness's new conflict.
type change struct {
	Line string          // the states of the standing and its claims; empty for a witness
	Post json.RawMessage // always sent as it is, so that its id shows a repeat

	Witness string `json:",omitempty"`
}

// A changeQueue holds the changes that the receiver has not accepted, oldest first.
type changeQueue struct {
	mu      sleep.Mutex
	waiting []change
	latest  string // the Line of the last change that was noticed

	conflicts []string // the witnesses whose conflicts have been queued, and have not ended
}

// loadChanges reads the queue. A file that cannot be read must not keep the office from starting.
func (h *webhook) loadChanges() {
	data, err := h.self.Load(changesFile)
	if err == nil {
		err = json.Unmarshal(data, &h.changes.waiting)
	}
	if err != nil && disk.Classify(err) != disk.Absent {
		h.self.Log.Warn("cannot read the webhook's queue, so some past changes of the standing will not be posted", "file", changesFile, "error", err)
		h.changes.waiting = nil
	}
	if h.self.IsDamaged(changesFile) {
		_ = h.saveChanges() // The next change tries again.
	}
}

// saveChanges writes the queue. The caller holds its lock.
func (h *webhook) saveChanges() error {
	data, err := json.Marshal(h.changes.waiting)
	if err != nil {
		return err
	}
	return h.self.Save(changesFile, data)
}

// watchStanding looks for a change every second, until ctx ends.
func (h *webhook) watchStanding(ctx context.Context) {
	// Judging years of epochs takes seconds, so it gets a twentieth of a core. Findings are posted without that wait.
	for began := time.Now(); ctx.Err() == nil; began = time.Now() {
		if err := errors.Join(h.noticeChange(), h.noticeConflicts()); err != nil {
			h.self.Log.Warn("a change of the standing was not saved, so the webhook will miss it if the office stops first", "error", err)
		}
		sleep.For(ctx, min(max(refresh, 20*time.Since(began)), time.Minute))
	}
}

// noticeChange queues the standing over the inspection's whole life, if its grade or any claim's state differs from
// the last one queued.
func (h *webhook) noticeChange() error {
	s, now := h.snapshot.Load(), time.Now()
	if s.Complete.IsZero() && now.Sub(h.started) < recount.StaleAfter {
		return nil // give an office that has just started time to read the ledger
	}
	judged := h.assess(s, time.Time{}, now)
	if judged.UnreadThrough > 0 && judged.Overall != standing.NotCompliant && s.Doubt(now) == "" {
		return nil // and time to read the earlier epochs
	}
	line := standingPrefix + string(judged.Overall)
	for _, claim := range judged.Claims.All() {
		line += "/" + string(claim.State)
	}
	line += "/" + string(judged.Grade) + choose(judged.Explained, "/explained\n", "\n")
	h.changes.mu.Lock()
	defer h.changes.mu.Unlock()
	if line == h.changes.latest {
		return nil
	}
	page := h.url("/?period=all")
	post, err := json.Marshal(struct {
		ID   string `json:"id"`
		Kind string `json:"kind"`
		standing.Standing
		URL  string `json:"url"`
		Text string `json:"text"`
	}{fmt.Sprint(standingPrefix, now.UnixMilli()), "standing", judged, page, fmt.Sprintf("%s. %s %s", Summarise(h.self.Accord(), judged).Headline, judged.Because, page)})
	if err != nil {
		return err
	}
	h.changes.waiting, h.changes.latest = append(h.changes.waiting, change{Line: line, Post: post}), line
	return h.saveChanges()
}

// noticeConflicts queues a post for each witness that has begun to say that it has seen another history. That is no finding, and
// leaves the standing as it is, since a witness is no party to the accord.
func (h *webhook) noticeConflicts() error {
	h.changes.mu.Lock()
	defer h.changes.mu.Unlock()
	names, page, before := h.conflictingWitnesses(), h.url("/technical#witnesses"), len(h.changes.waiting)
	for _, name := range names {
		queued := slices.ContainsFunc(h.changes.waiting, func(c change) bool { return c.Witness == name })
		if queued || slices.Contains(h.changes.conflicts, name) {
			continue
		}
		post, err := json.Marshal(map[string]string{
			"id": fmt.Sprint("witness/", name, "/", time.Now().UnixMilli()), "kind": "witness", "url": page,
			"text": "The witness " + name + " says that it has seen another history of the epochs. " + page,
		})
		if err != nil {
			return err
		}
		h.changes.waiting = append(h.changes.waiting, change{Post: post, Witness: name})
	}
	h.changes.conflicts = names
	if len(h.changes.waiting) == before {
		return nil
	}
	return h.saveChanges()
}

// announce posts, in order, the waiting changes that the receiver has never refused. If it refuses one, the next is
// tried, so that its last word is not a stale one.
func (h *webhook) announce(ctx context.Context) (failure error) {
	for _, c := range h.changes.all() {
		if h.refusals[string(c.Post)] > 0 {
			continue
		}
		err := h.postChange(ctx, c)
		if err != nil && h.refusals[string(c.Post)] == 0 {
			return err
		}
		failure = cmp.Or(err, failure)
	}
	return failure
}

// announceRefused posts again the change that was refused longest ago. A round does that last, and only once, so that
// no number of refused posts can use up a rate limit.
func (h *webhook) announceRefused(ctx context.Context) error {
	last := func(c change) int { return h.refusals[string(c.Post)] }
	refused := slices.DeleteFunc(h.changes.all(), func(c change) bool { return last(c) == 0 })
	if len(refused) == 0 {
		return nil
	}
	return h.postChange(ctx, slices.MinFunc(refused, func(a, b change) int { return last(a) - last(b) }))
}

// postChange posts a change, and takes it off the queue if it is accepted. Once a standing is accepted, earlier ones
// are given up, since they would arrive out of order. A witness's conflict is never given up, and replaces nothing.
func (h *webhook) postChange(ctx context.Context, c change) error {
	status, err := h.post(ctx, c.Post)
	switch {
	case err != nil:
		return err
	case status == http.StatusTooManyRequests:
		return fmt.Errorf("%w for the standing", errLimited)
	case status/100 != 2:
		h.noteRefusal(string(c.Post), status)
		return fmt.Errorf("status %d for the standing", status)
	}
	h.changes.mu.Lock()
	defer h.changes.mu.Unlock()
	at := slices.IndexFunc(h.changes.waiting, func(w change) bool { return bytes.Equal(w.Post, c.Post) })
	var kept []change
	for i, w := range h.changes.waiting {
		if i == at || i < at && w.Line != "" && c.Line != "" {
			delete(h.refusals, string(w.Post))
		} else {
			kept = append(kept, w)
		}
	}
	h.changes.waiting = kept
	return h.saveChanges()
}

func (q *changeQueue) all() []change {
	q.mu.Lock()
	defer q.mu.Unlock()
	return slices.Clone(q.waiting)
}

func (q *changeQueue) len() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.waiting)
}
