// Package console serves the office's web pages and JSON API, both of which are made from the same
// values.
//
// The console shows only what it has read from the ledger and verified against the accord. When it cannot
// read the ledger it says so, and stops calling the operator compliant. The pages load nothing from other
// sites, and work without JavaScript.
//
// The pages and the API require a token (login.go, token.go). Only the lab runs without one, and then serves only
// this machine. The exceptions, which are public by design, are the log of epochs' roots (epochlog.go) and
// what users need to check their receipts (public.go).
//
// Read console.go first, for the routes, and then summary.go, which puts a standing into the words of the first page, the
// report, the webhook and the command line. snapshot.go keeps a reading of the ledger up to date in the background.
// overview.go, findings.go, epochs.go, terms.go and periodreport.go build the views from it. The templates are in pages/.
// where.go says where the failures are, and cases.go lets the office ask about them.
// docs/inspect/api.md describes the API.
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
	"io/fs"
	"math"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/office/cases"
	"github.com/tapseal/tapseal/internal/office/epochlog"
	"github.com/tapseal/tapseal/internal/office/followup"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/standing"
)

// Options are the console's settings.
type Options struct {
	Token     string      // the password and bearer token; without it, only this machine may use the console
	Webhook   string      // a URL to which each finding and each change of standing is posted
	Witnesses []string    // outside witnesses of the epoch log, each as KEY@URL
	TLS       *tls.Config // without it, plain HTTP

	ProxyToken string // the bearer token of an authenticating proxy, if there is one
}

//go:embed pages static
var files embed.FS

func parsePages() *template.Template {
	return template.Must(template.New("").Funcs(helpers).ParseFS(files, "pages/*.html"))
}

// A console holds what all requests share. Background goroutines replace the snapshot and the list of
// replicas atomically, and handlers only read them.
type console struct {
	Options
	self   *node.Self
	ledger *ledger.Client
	alarm  func() error // returns why the office has stopped drawing, or nil
	pages  *template.Template
	notes  *cases.Notebook
	desk   *followup.Desk

	cookie, url string // the name of the session cookie, and where the pages are served

	log             *epochlog.Log
	witnesses       []*epochlog.Witness
	othersWitnessed atomic.Pointer[epochlog.Witnessed] // by the other offices; nil until they have been asked
	// The log is rebuilt at each start. Until it has reached the newest epoch, its latest checkpoint would pass for a
	// shorter history than the one that the office has shown before.
	logIsWhole atomic.Bool
	// mayLackAmendments is set from the start until a majority of the replicas has answered. A true receipt could look forged.
	mayLackAmendments atomic.Bool
	// After that, the office may still be cut off. So catchUp asks again whenever mustCatchUp has a value.
	mustCatchUp chan struct{}
	caughtUp    atomic.Pointer[time.Time] // when it began its latest call that a majority answered; nil before the first
	// sealedAtStart says whose retirement has begun, until the node itself has learned the epoch.
	sealedAtStart atomic.Uint64

	publishing sync.Mutex  // held while the snapshot is replaced
	filed      []wire.Fact // statements of cases that a reading under way may lack
	filing     sleep.Mutex

	snapshot atomic.Pointer[snapshot]
	replicas atomic.Pointer[[]Replica]
	bundles  bundleCache
	public   *publicLimits
	sessions sessions
	refused  refusedForms

	exporting atomic.Bool // a dossier is being made
}

func newConsole(self *node.Self, o Options, alarm func() error) *console {
	c := &console{
		Options: o, self: self, ledger: ledger.New(self), alarm: alarm, log: epochlog.New(self),
		notes: cases.NewNotebook(self),
		pages: parsePages(), desk: followup.NewDesk(ledger.New(self)),
		cookie: sessionCookie, url: self.Node().Public,
		public: newPublicLimits(), mustCatchUp: make(chan struct{}, 1),
	}
	var replicas []Replica
	for _, name := range self.Accord().Replicas() {
		replicas = append(replicas, Replica{Name: name})
	}
	c.snapshot.Store(newSnapshot(self.Accord(), new(recount.Reading)))
	c.replicas.Store(&replicas)
	return c
}

// Serve serves the console at the office's public address until ctx ends.
// While alarm returns an error, the console shows it and confirms nothing.
func Serve(ctx context.Context, self *node.Self, o Options, alarm func() error) error {
	if o.Token != "" && len(o.Token) < shortestToken {
		return fmt.Errorf("the console's token could be guessed: use at least %d random characters", shortestToken)
	}
	listen := self.ListenPublic
	if bind := self.RPC.Bind; bind != "" {
		listen = func() (net.Listener, error) { return self.Machine.Listen(bind) }
	}
	l, err := listen()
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
	// This is no counter: it is read from the ledger, so it does not start at 0 with the process.
	self.Gauge("console_failed_challenges", "Challenges that ended as mismatch or reveal-missed, ever.", func() float64 {
		return c.snapshot.Load().failed()
	})
	self.Gauge("console_findings", "Findings that the evidence gives, other than failed verdicts and unexplained compute.", func() float64 {
		if s := c.snapshot.Load(); !s.Complete.IsZero() {
			return float64(len(s.Findings))
		}
		return math.NaN()
	})
	self.Gauge("console_compute_budget_used", "Unexplained compute in the latest closed epoch, as a multiple of the accord's budget.", func() float64 {
		account := c.snapshot.Load().latestAccount(self.Accord())
		return account.Unexplained / account.Budget
	})
	capacity := "the " + standing.AcceleratorNoun(self.Accord().Latest().Policy.Compute) + "s' capacity in the latest closed epoch"
	self.Gauge("console_compute_unexplained", "The share of "+capacity+" that neither idle work nor answers explain.", func() float64 {
		return c.snapshot.Load().latestAccount(self.Accord()).Unexplained
	})
	self.Gauge("console_compute_unproved", "The share of "+capacity+" that no idle work proves.", func() float64 {
		return c.snapshot.Load().latestAccount(self.Accord()).Unproved
	})
	c.mayLackAmendments.Store(true)
	background := []func(context.Context){c.catchUp, c.watch, c.fillLog, c.watchReplicas, c.notes.Run, c.postBulletins,
		c.watchOtherOffices, c.keepEvidence}
	if o.Webhook != "" {
		hook, err := newWebhook(c)
		if err != nil {
			return err
		}
		background = append(background, hook.run, hook.watchStanding)
	}
	for _, keyAtURL := range o.Witnesses {
		witness, err := c.addWitness(keyAtURL)
		if err != nil {
			return err
		}
		background = append(background, func(ctx context.Context) { c.runWitness(ctx, witness) })
	}
	var wg sync.WaitGroup
	defer wg.Wait()
	running, stop := context.WithCancel(ctx)
	defer stop()
	for _, run := range background {
		wg.Go(func() { run(running) })
	}
	srv := newServer(c.handler(), self.Log)
	context.AfterFunc(running, func() { srv.Close() })
	if err := srv.Serve(l); ctx.Err() == nil {
		return err
	}
	return nil
}

// A view computes the answer to a query, which can be rendered as a page or as JSON.
type view func(*query) (any, error)

func (c *console) handler() http.Handler {
	private := http.NewServeMux()
	for _, route := range []struct {
		page, api, template string
		view                view
	}{
		{"/{$}", "/overview", "overview", (*query).overview},
		{"/technical", "", "technical", (*query).overview},
		{"/findings", "/findings", "findings", (*query).findings},
		{"/findings/{id...}", "/findings/{id...}", "finding", (*query).report},
		{"/where", "/where", "where", (*query).where},
		{"/where.csv", "/where.csv", "", (*query).whereSheet},
		{"/links/{tap}", "", "link", (*query).link},
		{"", "/follow-ups", "", (*query).listFollowUps},
		{"/cases", "/cases", "cases", (*query).listCases},
		{"/cases.csv", "/cases.csv", "", (*query).casesSheet},
		{"/cases/new", "", "new-case", (*query).proposeCase},
		{"/cases/{name}", "/cases/{name}", "case", (*query).showCase},
		{"/downloads/cases/{name}", "/downloads/cases/{name}", "", (*query).caseDownload},
		{"", "/notes", "", (*query).listNotes},
		{"/epochs", "/epochs", "epochs", (*query).epochs},
		{"/epochs/{epoch}", "/epochs/{epoch}", "epoch", (*query).epoch},
		{"/epochs/{epoch}/challenges/{index}", "/epochs/{epoch}/challenges/{index}", "challenge", (*query).challenge},
		{"", "/epochs/{epoch}/bundle", "", (*query).bundle},
		{"", "/evidence/{id...}", "", (*query).findingFile},
		{"/report", "/report", "period-report", (*query).periodReport},
		{"/report/file", "/report/file", "", (*query).periodReportFile},
		{"/downloads/epochs/{epoch}", "/downloads/epochs/{epoch}", "", (*query).epochDownload},
		{"/downloads/findings/{id...}", "/downloads/findings/{id...}", "", (*query).findingDownload},
		{"/accord", "", "accord", (*query).terms},
		{"", "/standing", "", (*query).standing},
		{"/guide", "", "guide", (*query).terms},
		{"/", "/", "error", nothingHere},
	} {
		if route.page != "" {
			private.Handle("GET "+route.page, c.page(route.template, route.view))
		}
		if route.api != "" {
			private.Handle("GET "+apiPrefix+route.api, c.api(route.view))
		}
	}
	private.HandleFunc("GET /downloads/dossier", c.dossier)
	c.formRoutes(private)

	mux := c.guarded(private)
	mux.HandleFunc("GET /readyz", c.ready)
	mux.Handle("GET /checkpoint", c.api((*query).checkpoint))
	mux.Handle("GET /checkpoints/{epoch}", c.api((*query).checkpoint))
	mux.HandleFunc("GET /tile/", c.tile)
	return c.slowGuesses(c.withPublicRoutes(withSafeHeaders(mux)))
}

func nothingHere(*query) (any, error) { return nil, notFound("There is nothing at this address.") }

// guarded returns the private routes behind the sign-in, with those that signing in needs.
func (c *console) guarded(private http.Handler) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("/", c.guard(private))
	static, _ := fs.Sub(files, "static") // cannot fail
	mux.Handle("GET /static/", http.StripPrefix("/static", http.FileServerFS(static)))
	mux.HandleFunc("POST /login", c.login)
	mux.HandleFunc("POST /logout", c.logout)
	return mux
}

// withSafeHeaders keeps other sites from framing the pages or posting to them, and limits a request's size.
func withSafeHeaders(mux http.Handler) http.Handler {
	return http.NewCrossOriginProtection().Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; form-action 'self'; frame-ancestors 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		r.Body = http.MaxBytesReader(w, r.Body, bodyLimit(r))
		mux.ServeHTTP(w, r)
	}))
}

const apiPrefix = "/api/v1"

// A query is one HTTP request, with the snapshot, accord and time from which all of its answer is made.
type query struct {
	*http.Request
	console           *console
	snapshot          *snapshot
	accord            *wire.Accord
	now               time.Time
	mayLackAmendments bool  // as in console, and read before accord was
	invalid           error // set if a parameter could not be parsed; it overrides the view's result
}

func (c *console) query(r *http.Request) *query {
	return &query{Request: r, console: c, mayLackAmendments: c.mayLackAmendments.Load(), snapshot: c.snapshot.Load(), accord: c.self.Accord(), now: time.Now().UTC()}
}

// answer runs a view. It logs any error that is not a refusal, and shows the reader a general message
// in its place.
func (q *query) answer(v view) (any, *refusal) {
	value, err := v(q)
	if err = cmp.Or(q.invalid, err); err == nil {
		return value, nil
	}
	if r, ok := errors.AsType[*refusal](err); ok {
		return nil, r
	}
	if invalid, ok := errors.AsType[cases.InvalidError](err); ok {
		return nil, &refusal{http.StatusBadRequest, invalid.Error()}
	}
	if q.Context().Err() == nil {
		q.console.self.Log.Warn("the console cannot answer", "route", q.Pattern, "error", err)
	}
	return nil, &refusal{http.StatusServiceUnavailable, "The office cannot get valid evidence from the replicas just now. Try again shortly."}
}

// stale reports whether the page should warn that it is out of date. A reading from too few replicas renews nothing.
func (q *query) stale() bool {
	return q.now.Sub(cmp.Or(q.snapshot.Complete, q.snapshot.Read)) > recount.StaleAfter
}

// number returns the numeric parameter with the given name. The argument otherwise is the default, for
// a parameter that is absent or malformed. A malformed parameter also sets q.invalid.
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

// pathNumber returns a number from the path. For anything else it returns 0, which is never a valid
// epoch.
func (q *query) pathNumber(name string) uint64 {
	n, _ := strconv.ParseUint(q.PathValue(name), 10, 64)
	return n
}

// These are how many items of a list are returned, unless the query sets a limit. A page has fewer than the API, so that
// it is not too long on a telephone.
const itemsOnPage, itemsInAPI = 20, 50

// paginate returns the part of a list that q asks for, and the query string of the next page if there
// is one.
func paginate[T any](q *query, all []T) (page []T, next string) {
	limit := uint64(itemsOnPage)
	if strings.HasPrefix(q.URL.Path, apiPrefix) {
		limit = itemsInAPI
	}
	start := min(int(q.number("offset", 0)), len(all))
	end := min(start+min(max(int(q.number("limit", limit)), 1), 1000), len(all))
	if end < len(all) {
		values := q.URL.Query()
		values.Set("offset", strconv.Itoa(end))
		next = "?" + values.Encode()
	}
	return all[start:end], next
}

// A refusal is an HTTP error whose message is fit to show to the reader.
type refusal struct {
	Status  int    `json:"-"`
	Message string `json:"error"`
}

func (r *refusal) Error() string { return r.Message }

// errUnread takes the place of "there is none", until the office has read enough to know.
var errUnread = &refusal{http.StatusServiceUnavailable, "The office has not yet been able to read all of the ledger. Try again shortly."}

func notFound(message string) error   { return &refusal{http.StatusNotFound, message} }
func badRequest(message string) error { return &refusal{http.StatusBadRequest, message} }

// A file is a view's result that is served as raw bytes, and not as JSON or a page.
type file struct {
	contentType, name string
	data              []byte
}

func (f file) send(w http.ResponseWriter) {
	w.Header().Set("Content-Type", f.contentType)
	if f.name != "" {
		w.Header().Set("Content-Disposition", `attachment; filename="`+f.name+`"`)
	}
	w.Write(f.data)
}

// api returns a handler that serves a view as JSON, or as a file.
func (c *console) api(v view) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		q := c.query(r)
		if unread := q.snapshot.Range.Skip; unread > 0 {
			w.Header().Set("Tapseal-Unread-Through-Epoch", strconv.FormatUint(unread, 10))
		}
		if holes := q.snapshot.Holes(); len(holes) > 0 {
			w.Header().Set("Tapseal-Unreadable-Epochs", strconv.Itoa(len(holes)))
		}
		if q.snapshot.Complete.IsZero() {
			w.Header().Set("Tapseal-Incomplete", "true")
		}
		value, refused := q.answer(v)
		f, isFile := value.(file)
		switch {
		case refused != nil:
			writeJSON(w, refused.Status, refused)
		case !isFile:
			writeJSON(w, http.StatusOK, value)
		default:
			f.send(w)
		}
	}
}

// writeJSON encodes before it sends the status, so that a value with no encoding cannot pass for an empty success.
func writeJSON(w http.ResponseWriter, status int, value any) {
	body, err := json.Marshal(value)
	if err != nil {
		status, body = http.StatusInternalServerError, []byte(`{"error":"The answer could not be encoded."}`)
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	w.Write(append(body, '\n'))
}

// page returns a handler that renders a view with the named template, or sends the file that the view returns.
func (c *console) page(name string, v view) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		q := c.query(r)
		value, refused := q.answer(v)
		if refused != nil && refused.Status == http.StatusBadRequest && name == "period-report" { // Its form stays.
			c.render(w, q, refused.Status, name, ReportPage{Form: q.Form, Problem: refused.Message})
		} else if refused != nil {
			c.render(w, q, refused.Status, "error", refused)
		} else if f, isFile := value.(file); isFile {
			f.send(w)
		} else {
			c.render(w, q, http.StatusOK, name, value)
		}
	}
}

// pageData is what a page's template is given.
type pageData struct {
	Page      string
	Accord    *wire.Accord
	Read, Now time.Time
	Stale     bool
	Unread    uint64 // how many of the first epochs have yet to be read
	Session   bool   // the visitor typed the token, and can sign out
	User      string // see [console.user]
	View      any
	Policy    *wire.Policy // of the open epoch
	Live      bool         // the page keeps itself up to date
	Holes     int          // how many epochs cannot be read
}

// lastingRefusals are those that asking again cannot change.
var lastingRefusals = []int{http.StatusBadRequest, http.StatusUnauthorized}

// render writes a page. It renders into a buffer first, so that a template's error cannot leave half a
// page.
func (c *console) render(w http.ResponseWriter, q *query, status int, name string, value any) {
	var page bytes.Buffer
	f := pageData{name, q.accord, cmp.Or(q.snapshot.Complete, q.snapshot.Read), q.now, q.stale(), q.snapshot.Range.Skip,
		c.inSession(q.Request), c.user(q.Request), value, &q.accord.InForce(q.snapshot.Last() + 1).Policy,
		q.Method == http.MethodGet && name != "new-case" && name != "unsaved" && !slices.Contains(lastingRefusals, status),
		len(q.snapshot.Holes())}
	if err := c.pages.ExecuteTemplate(&page, name+".html", f); err != nil {
		c.self.Log.Error("cannot render a page", "page", name, "error", err)
		http.Error(w, "The page could not be made.", http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.WriteHeader(status)
	w.Write(page.Bytes())
}
