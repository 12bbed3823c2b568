// Package console is the office's web page and JSON API, both made from the same values.
//
// It shows only what it has read from the ledger and checked against the accord. When it cannot
// read the ledger it says so, and stops calling the operator compliant. A page fetches nothing from
// elsewhere, and works without scripts. Off loopback everything needs the token, except what is
// public by design: checkpoints, and complaints from users. docs/api.md describes the API.
package console

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"html/template"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/node"
	"github.com/tapseal/tapseal/internal/office/evidence"
)

// Options are the console's settings.
type Options struct {
	Token   string      // without one, the console is only for its own machine
	Webhook string      // a URL that is told of each finding, and of each change of standing
	TLS     *tls.Config // without it, plain HTTP
}

//go:embed pages static
var files embed.FS

type console struct {
	Options
	self   *node.Self
	ledger *ledger.Client
	alarm  func() error
	pages  *template.Template

	snapshot atomic.Pointer[snapshot]
	replicas atomic.Pointer[[]Replica]
	bundles  bundles
	public   *rate.Limiter // of calls to the replicas that need no token
}

func newConsole(self *node.Self, o Options, alarm func() error) *console {
	c := &console{
		Options: o, self: self, ledger: ledger.New(self), alarm: alarm,
		pages:  template.Must(template.New("").Funcs(helpers).ParseFS(files, "pages/*.html")),
		public: rate.NewLimiter(100, 100),
	}
	var replicas []Replica
	for _, name := range self.Accord().Names(audit.Replica) {
		replicas = append(replicas, Replica{Name: name})
	}
	c.snapshot.Store(newSnapshot(new(evidence.Reading)))
	c.replicas.Store(&replicas)
	return c
}

// Serve serves the console at the office's public address until ctx ends.
// While alarm returns an error, the console shows it and confirms nothing.
func Serve(ctx context.Context, self *node.Self, o Options, alarm func() error) error {
	if o.Token != "" && len(o.Token) < shortestToken {
		return fmt.Errorf("the console's token could be guessed: use at least %d random characters", shortestToken)
	}
	l, err := self.ListenPublic()
	if err != nil {
		return fmt.Errorf("the console: %w", err)
	}
	defer l.Close()
	if o.TLS != nil {
		l = tls.NewListener(l, o.TLS)
	}
	c := newConsole(self, o, alarm)
	self.Gauge("console_read_timestamp_seconds", "When the console last read the ledger.", func() float64 {
		return float64(max(c.snapshot.Load().Read.Unix(), 0))
	})
	self.Gauge("console_failed_challenges", "Challenges that ended as mismatch or reveal-missed, ever.", func() float64 {
		return c.snapshot.Load().failed()
	})
	background := []func(context.Context){c.watch, c.watchReplicas}
	if o.Webhook != "" {
		hook, err := newWebhook(c)
		if err != nil {
			return err
		}
		background = append(background, hook.run)
	}
	var wg sync.WaitGroup
	defer wg.Wait()
	running, stop := context.WithCancel(ctx)
	defer stop()
	for _, run := range background {
		wg.Go(func() { run(running) })
	}
	srv := &http.Server{Handler: c.handler(), ReadTimeout: 10 * time.Second, WriteTimeout: 2 * time.Minute, IdleTimeout: time.Minute}
	context.AfterFunc(running, func() { srv.Close() })
	if err := srv.Serve(l); ctx.Err() == nil {
		return err
	}
	return nil
}

// A view makes one value, which is served both as a page and as JSON.
type view func(*query) (any, error)

func (c *console) handler() http.Handler {
	private := http.NewServeMux()
	for _, route := range []struct {
		page, api, template string
		view                view
	}{
		{"/{$}", "/overview", "overview", (*query).overview},
		{"/findings", "/findings", "findings", (*query).findings},
		{"/findings/{id...}", "/findings/{id...}", "finding", (*query).report},
		{"/reports/{id...}", "", "report", (*query).report},
		{"/epochs", "/epochs", "epochs", (*query).epochs},
		{"/epochs/{epoch}", "/epochs/{epoch}", "epoch", (*query).epoch},
		{"/epochs/{epoch}/challenges/{index}", "/epochs/{epoch}/challenges/{index}", "challenge", (*query).challenge},
		{"", "/epochs/{epoch}/bundle", "", (*query).bundle},
		{"", "/evidence/{id...}", "", (*query).findingFile},
		{"", "/standing", "", (*query).standing},
		{"", "/assurance", "", (*query).assurance},
		{"/guide", "", "guide", func(q *query) (any, error) { return q.accord, nil }},
		{"/", "/", "error", func(*query) (any, error) { return nil, notFound("There is nothing at this address.") }},
	} {
		if route.page != "" {
			private.Handle("GET "+route.page, c.page(route.template, route.view))
		}
		if route.api != "" {
			private.Handle("GET "+apiPrefix+route.api, c.api(route.view))
		}
	}

	mux := http.NewServeMux()
	mux.Handle("/", c.guard(private))
	mux.Handle("GET /static/", http.FileServerFS(files))
	mux.HandleFunc("POST /login", c.login)
	mux.HandleFunc("POST /logout", c.logout)
	mux.Handle("GET /checkpoint", c.api((*query).checkpoint))
	mux.Handle("GET /checkpoints/{epoch}", c.api((*query).checkpoint))
	mux.Handle("POST "+ComplaintPath, c.api((*query).complain))
	return http.NewCrossOriginProtection().Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; form-action 'self'; frame-ancestors 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		r.Body = http.MaxBytesReader(w, r.Body, 4<<10)
		mux.ServeHTTP(w, r)
	}))
}

const apiPrefix = "/api/v1"

// A query is one request, and the one moment from which it is answered.
type query struct {
	*http.Request
	console  *console
	snapshot *snapshot
	accord   *audit.Accord
	now      time.Time
	invalid  error // a parameter that could not be read
}

func (c *console) query(r *http.Request) *query {
	return &query{Request: r, console: c, snapshot: c.snapshot.Load(), accord: c.self.Accord(), now: time.Now().UTC()}
}

func (q *query) answer(v view) (any, *refusal) {
	value, err := v(q)
	if err = cmp.Or(q.invalid, err); err == nil {
		return value, nil
	}
	if r, ok := errors.AsType[*refusal](err); ok {
		return nil, r
	}
	if q.Context().Err() == nil {
		q.console.self.Log.Warn("the console cannot answer", "route", q.Pattern, "error", err)
	}
	return nil, &refusal{http.StatusServiceUnavailable, "The office cannot get valid evidence from the replicas just now. Try again shortly."}
}

// stale reports whether the page should warn that it is out of date. A reading that was slow, but has
// only just completed, is not.
func (q *query) stale() bool {
	return min(q.now.Sub(q.snapshot.Read), q.now.Sub(q.snapshot.Complete)) > evidence.StaleAfter
}

func (q *query) number(name string, otherwise uint64) uint64 {
	if q.FormValue(name) == "" {
		return otherwise
	}
	n, err := strconv.ParseUint(q.FormValue(name), 10, 31)
	if err != nil {
		q.invalid = badRequest(name + " must be a whole number.")
		return otherwise
	}
	return n
}

// pathNumber returns 0, which is no epoch, for anything but a number.
func (q *query) pathNumber(name string) uint64 {
	n, _ := strconv.ParseUint(q.PathValue(name), 10, 64)
	return n
}

// paginate returns the page that q asks for, and the query of the next if there is one.
func paginate[T any](q *query, all []T) (page []T, next string) {
	start := min(int(q.number("offset", 0)), len(all))
	end := min(start+min(max(int(q.number("limit", 50)), 1), 1000), len(all))
	if end < len(all) {
		values := q.URL.Query()
		values.Set("offset", strconv.Itoa(end))
		next = "?" + values.Encode()
	}
	return all[start:end], next
}

// A refusal is an error that a reader may see.
type refusal struct {
	Status  int    `json:"-"`
	Message string `json:"error"`
}

func (r *refusal) Error() string { return r.Message }

func notFound(message string) error   { return &refusal{http.StatusNotFound, message} }
func badRequest(message string) error { return &refusal{http.StatusBadRequest, message} }

// A file is an answer of the API that is not JSON.
type file struct {
	contentType, name string
	data              []byte
}

func (c *console) api(v view) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		value, refused := c.query(r).answer(v)
		f, isFile := value.(file)
		switch {
		case refused != nil:
			writeJSON(w, refused.Status, refused)
		case !isFile:
			writeJSON(w, http.StatusOK, value)
		default:
			w.Header().Set("Content-Type", f.contentType)
			if f.name != "" {
				w.Header().Set("Content-Disposition", `attachment; filename="`+f.name+`"`)
			}
			w.Write(f.data)
		}
	}
}

func writeJSON(w http.ResponseWriter, status int, value any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	json.NewEncoder(w).Encode(value)
}

func (c *console) page(name string, v view) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		q := c.query(r)
		if value, refused := q.answer(v); refused != nil {
			c.render(w, q, refused.Status, "error", refused)
		} else {
			c.render(w, q, http.StatusOK, name, value)
		}
	}
}

// A frame is what a page's template is given.
type frame struct {
	Page      string
	Accord    *audit.Accord
	Read, Now time.Time
	Stale     bool
	SignedIn  bool
	View      any
}

func (c *console) render(w http.ResponseWriter, q *query, status int, name string, value any) {
	var page bytes.Buffer
	f := frame{name, q.accord, q.snapshot.Read, q.now, q.stale(), c.Token != "" && name != "login", value}
	if err := c.pages.ExecuteTemplate(&page, name+".html", f); err != nil {
		c.self.Log.Error("cannot render a page", "page", name, "error", err)
		http.Error(w, "The page could not be made.", http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.WriteHeader(status)
	w.Write(page.Bytes())
}
