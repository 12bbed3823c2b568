package console

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/office/epochlog"
	legacy "github.com/tapseal/tapseal/internal/oldreceipt/page"
	"github.com/tapseal/tapseal/js"
)

// This file has the routes with which users check their receipts. They need no sign-in, and pages of any origin may
// call them. receipts.go has the calls that reach the replicas, and limits.go bounds the work that they can cause.

// maxPublicBody leaves room for maxLookups releases with the longest names, in base64.
const maxPublicBody = 128 << 10

// catchUpWait is how long a request waits for the office to learn the amendments, or that there are no more.
const catchUpWait = 5 * time.Second

// catchUpEvery is the least time between the questions to the replicas that requests can cause.
const catchUpEvery = 50 * time.Millisecond

// receiptPagePolicy keeps the page that handles users' text from submitting a form, or talking to another site.
const receiptPagePolicy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// withPublicRoutes serves the routes for users, and passes any other request to rest.
//
// These routes read no cookie and no token, so a foreign page gains nothing by having a browser call them.
func (c *console) withPublicRoutes(rest http.Handler) http.Handler {
	mux := http.NewServeMux()
	handle := func(pattern string, h http.Handler) { mux.Handle(pattern, c.servePublic(h)) }
	handle("GET /receipt", c.page("receipt", func(*query) (any, error) { return nil, nil }))
	handle("GET /js/", http.StripPrefix("/js", http.FileServerFS(js.Files)))
	handle("GET /js/legacy/", http.StripPrefix("/js/legacy", http.FileServerFS(legacy.Files)))
	handle("GET /accord.toml", c.api((*query).accordFile))
	handle("GET "+apiPrefix+"/accord", c.api((*query).publicAccord))
	mux.Handle("POST "+apiPrefix+"/amendments", c.api((*query).takeHint)) // It must not wait for the replicas.
	for path, v := range map[string]view{
		"/receipts": (*query).lookUpReceipts, "/complaints": (*query).complain, "/reminders": (*query).remind,
		"/docket": (*query).docket, "/statements": (*query).takeStatement, // in cases.go
	} {
		handle("POST "+apiPrefix+path, c.api(v))
		handle("OPTIONS "+apiPrefix+path, http.HandlerFunc(preflight))
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, pattern := mux.Handler(r); pattern == "" {
			rest.ServeHTTP(w, r)
			return
		}
		mux.ServeHTTP(w, r)
	})
}

// servePublic adds what all public routes share: their headers, and the limits on a request's size and rate.
func (c *console) servePublic(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Access-Control-Allow-Origin", "*")
		h.Set("Content-Security-Policy", receiptPagePolicy)
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Cache-Control", "no-store")
		if !c.public.allowCaller(r, requestCost) {
			writeJSON(w, errBusy.Status, errBusy)
			return
		}
		for end := time.Now().Add(catchUpWait); c.mayLackAmendments.Load() && time.Now().Before(end) && r.Context().Err() == nil; {
			sleep.For(r.Context(), refresh/20)
		}
		r.Body = http.MaxBytesReader(w, r.Body, maxPublicBody)
		next.ServeHTTP(w, r)
	}
}

func preflight(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Access-Control-Allow-Methods", "POST")
	w.Header().Set("Access-Control-Allow-Headers", "Content-Type")
	w.Header().Set("Access-Control-Max-Age", "7200")
	w.WriteHeader(http.StatusNoContent)
}

var errBehind = &refusal{http.StatusServiceUnavailable, "The office has yet to learn from the replicas whether the accord was amended. Try again shortly."}

// catchUp learns any amendments that the office has missed, or lost with its disk. It does so again whenever a request asks for that.
func (c *console) catchUp(ctx context.Context) {
	for {
		began := time.Now()
		if c.ledger.CatchUp(ctx) != nil {
			if !sleep.For(ctx, refresh/10) {
				return
			}
			continue
		}
		if c.mayLackAmendments.Load() && len(c.self.Accord().Retirements()) > 0 {
			call, cancel := context.WithTimeout(ctx, catchUpWait/2)
			sealed, _ := c.ledger.LastSealed(call) // If that fails, clients ask again before long.
			cancel()
			c.sealedAtStart.Store(sealed)
		}
		c.caughtUp.Store(&began)
		c.mayLackAmendments.Store(false)
		sleep.For(ctx, catchUpEvery)
		select {
		case <-c.mustCatchUp:
		case <-ctx.Done():
			return
		}
	}
}

// updateAccord reports whether q.accord, which it replaces, has every amendment that was decided before the request came.
func (q *query) updateAccord() (current bool) {
	c, asked := q.console, time.Now()
	if c.caughtUp.Load() == nil {
		return !q.mayLackAmendments
	}
	sleep.Wake(c.mustCatchUp)
	for c.caughtUp.Load().Before(asked) {
		if time.Since(asked) > catchUpWait || !sleep.For(q.Context(), catchUpEvery/5) {
			return false
		}
	}
	q.accord = c.self.Accord()
	return true
}

// A publicAccord is the accord as clients fetch it. Only Accord can be verified. The rest is for people.
type publicAccord struct {
	ID         wire.Hash `json:"id"`
	Name       string    `json:"name"`
	Amendments int       `json:"amendments"`
	Accord     []byte    `json:"accord"` // from wire.Accord.Marshal

	Predecessor wire.Hash   `json:"predecessor,omitzero"` // the accord that a loss ended, so that its receipts are not taken for forgeries
	Earlier     []wire.Hash `json:"earlier,omitzero"`     // those before that one
	Stale       bool        `json:"stale,omitzero"`       // no majority of the replicas answers, so there may be amendments that it lacks
	Retired     []string    `json:"retired,omitzero"`     // the taps whose retirement has begun, so that their keys should sign no new answers
}

func (q *query) publicAccord() (any, error) {
	if !q.console.public.allow(q.Request, accordCost) {
		return nil, errBusy
	}
	if q.mayLackAmendments {
		return nil, errBehind
	}
	current := q.updateAccord()
	a := q.accord
	public := publicAccord{ID: a.ID(), Name: a.Name, Amendments: len(a.Amendments()), Accord: evidence.MarshalAccord(a), Stale: !current}
	if loss := a.Loss(); loss != nil {
		public.Predecessor, public.Earlier = loss.Predecessor, loss.Earlier
	}
	for _, r := range a.Retirements() {
		if r.Role == wire.Tap && r.From <= max(q.console.self.Epoch(), q.console.sealedAtStart.Load()+1) {
			public.Retired = append(public.Retired, r.Name)
		}
	}
	return public, nil
}

func (q *query) accordFile() (any, error) {
	if !q.console.public.allow(q.Request, accordCost) {
		return nil, errBusy
	}
	if q.mayLackAmendments {
		return nil, errBehind
	}
	current := q.updateAccord()
	if !current { // A file cannot say that it is stale, and people fetch it after a key was stolen.
		return nil, errBehind
	}
	text, err := accord.Encode(q.accord)
	return file{contentType: "application/toml", name: "accord.toml", data: text}, err
}

// decodeBody reads a JSON body into v, and reports whether it has only the fields of v.
func (q *query) decodeBody(v any) bool {
	decoder := json.NewDecoder(q.Body)
	decoder.DisallowUnknownFields()
	return decoder.Decode(v) == nil
}

// ready tells "tapseal status" whether the office is ready. The reason is only on the node's monitoring port, since anybody may ask here.
func (c *console) ready(w http.ResponseWriter, _ *http.Request) {
	if len(c.conflictingWitnesses()) > 0 {
		w.Header().Set(epochlog.ConflictHeader, "1")
	}
	w.Header().Set(ledger.BuildHeader, build.This.String())
	if c.self.CountDamaged() > 0 {
		w.Header().Set("Tapseal-"+node.AskDamaged, "1")
	}
	if c.self.Ready() != nil {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}
