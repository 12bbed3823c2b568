package console

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/hex"
	"encoding/json"
	"html/template"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/internal/office/register"
	"github.com/tapseal/tapseal/standing"
)

// This file has the pages and the API of the register, which shows all of a roster's sites as one. It has the same
// sign-in, limits and words as one site's console, to which it links for the details.

// SignatureHeader carries the register's signature on an answer, so that the command line need not trust the network.
const SignatureHeader = "Tapseal-Signature"

// AnswerMessage returns what that signature covers.
func AnswerMessage(query string, body []byte) []byte {
	return slices.Concat([]byte(wire.TagPrefix+"register-answer\n"+query+"\n"), body)
}

// A RegisterServer serves a register.
type RegisterServer struct {
	Register *register.Register
	Key      func() (ed25519.PrivateKey, error) // the office's, in the roster's latest edition
	Self     *node.Self                         // has the folder and the secret for sessions
	Token    string                             // as in [Options]
	TLS      *tls.Config
}

// Serve serves until ctx ends.
func (s RegisterServer) Serve(ctx context.Context, l net.Listener) error {
	if s.TLS != nil {
		l = tls.NewListener(l, s.TLS)
	}
	srv := newServer(s.handler(), s.Self.Log)
	defer context.AfterFunc(ctx, func() { srv.Close() })()
	if err := srv.Serve(l); ctx.Err() == nil {
		return err
	}
	return nil
}

func parseSitesPages() *template.Template {
	return template.Must(parsePages().ParseFS(files, "pages/sites/*.html"))
}

func (s RegisterServer) handler() http.Handler {
	roster, _ := s.Register.Sites()
	c := newConsole(s.Self, Options{Token: s.Token}, nil)
	c.pages, c.cookie, c.url = parseSitesPages(), "tapseal-register-session", roster.Latest().Register

	private := http.NewServeMux()
	private.Handle("GET /{$}", c.page("sites", s.overview))
	private.Handle("GET /report", c.page("period-report", s.reportPage))
	private.Handle("GET /report/file", c.page("", s.reportFile))
	private.Handle("GET "+apiPrefix+"/report/file", c.api(s.reportFile))
	private.HandleFunc("GET "+apiPrefix+"/standing", func(w http.ResponseWriter, r *http.Request) {
		c.api(func(q *query) (any, error) { return s.standing(q, w.Header()) })(w, r)
	})
	private.Handle("GET "+apiPrefix+"/snapshot", c.api(s.snapshot))
	private.Handle("GET /", c.page("error", nothingHere))
	private.Handle("GET "+apiPrefix+"/", c.api(nothingHere))

	mux := c.guarded(private)
	mux.Handle("GET "+apiPrefix+"/accord", c.servePublic(c.api(s.publicRoster)))
	mux.Handle("POST "+apiPrefix+"/complaints", c.servePublic(c.api(s.refer)))
	return c.slowGuesses(withSafeHeaders(mux))
}

// A publicRoster is what clients fetch from a register, in place of a site's [publicAccord].
type publicRoster struct {
	ID      wire.Hash `json:"id"`
	Name    string    `json:"name"`
	Roster  []byte    `json:"roster"`  // from evidence.Roster.Marshal
	Accords [][]byte  `json:"accords"` // of each site, or null
}

func (s RegisterServer) publicRoster(q *query) (any, error) {
	roster, views := s.Register.Sites()
	if !q.console.public.allow(q.Request, accordCost+len(views)) {
		return nil, errBusy
	}
	public := publicRoster{roster.ID(), roster.Latest().Name, roster.Marshal(), make([][]byte, len(views))}
	for i, v := range views {
		if v.Accord != nil {
			public.Accords[i] = evidence.MarshalAccord(v.Accord)
		}
	}
	return public, nil
}

// refer answers a complaint with the console of the site that it is about.
func (s RegisterServer) refer(q *query) (any, error) {
	var body struct{ Release []byte }
	release := new(wire.Release)
	if !q.decodeBody(&body) || wire.Unmarshal(body.Release, release) != nil {
		return nil, badRequest("The body must have a release, in base64.")
	}
	roster, views := s.Register.Sites()
	if !q.console.public.allow(q.Request, len(views)) {
		return nil, errBusy
	}
	for i, site := range roster.Latest().Sites {
		if a := views[i].Accord; a != nil && release.Verify(a) == nil {
			return nil, badRequest("This receipt is from " + site.Name + ". Complain to its console, at " + site.Console)
		}
	}
	return nil, badRequest("No tap at any of the roster's sites is known to have signed this receipt.")
}

// span is like [query.dates], but also takes the length of a period that runs until now, as in last=90m.
func (q *query) span() (p recount.Span, err error) {
	if last := q.FormValue("last"); last != "" {
		p.Last, err = time.ParseDuration(last)
		if err != nil || p.Last <= 0 {
			return p, badRequest("last must be a length of time, such as 90m.")
		}
		return p, nil
	}
	p.From, p.To, err = q.dates()
	if q.FormValue("from") == "" && !p.From.IsZero() {
		p = recount.Span{Last: q.now.Sub(p.From)}
	}
	return p, err
}

func (s RegisterServer) standing(q *query, header http.Header) (any, error) {
	p, err := q.span()
	if err != nil {
		return nil, err
	}
	s.Register.Hurry(q.Context())
	if s.Register.Tried() == nil { // The console has set it, since that reads no ledger here.
		header.Del("Tapseal-Incomplete")
	}
	body, err := json.Marshal(s.Register.Judge(p))
	body = append(body, '\n')
	if key, err := s.Key(); err == nil {
		header.Set(SignatureHeader, hex.EncodeToString(ed25519.Sign(key, AnswerMessage(q.URL.RawQuery, body))))
	}
	return file{contentType: "application/json", data: body}, err
}

func (s RegisterServer) snapshot(q *query) (any, error) {
	key, err := s.Key()
	if err != nil {
		return nil, err
	}
	name := "tapseal-" + q.now.Format("2006-01-02-150405") + ".snapshot"
	return file{"application/octet-stream", name, s.Register.Snapshot(recount.Span{}).Sign(key)}, nil
}

// SummariseSites is like [Summarise], for all the sites. a is the accord of any, which names the operator.
func SummariseSites(a *wire.Accord, all *register.Judgement) Summary {
	sum := Summarise(a, all.Standing)
	if len(all.Cautions) > 0 && sum.Advice == doNothing {
		sum.Advice = "Read the cautions."
	}
	if len(all.BySite) > 0 && !all.BySite[0].Overall.InOrder() {
		sum.Advice = "Start with " + all.BySite[0].Name + ". " + sum.Advice
	}
	if slices.ContainsFunc(all.BySite, func(s standing.Site) bool { return s.Silent }) {
		sum.Cards[0].Figure = answersExtent(all.Claims.Answers) + "No bound covers a silent site's traffic."
	}
	return sum
}

// A SitesView is a judgement of all the sites, in words.
type SitesView struct {
	*register.Judgement
	Summary Summary
	Period  Period
}

// Entry returns a site's entry in the roster.
func (v SitesView) Entry(name string) evidence.Site {
	sites := v.Roster.Latest().Sites
	return sites[slices.IndexFunc(sites, func(s evidence.Site) bool { return s.Name == name })]
}

// Tag returns the key in labels that marks a site.
func (SitesView) Tag(s standing.Site) string {
	if s.Silent && s.Grade == standing.GradeUnconfirmed {
		return "silent-site"
	}
	return choose(s.Grade == standing.GradeOverBudget, standing.UnexplainedCompute, string(s.Grade))
}

func (s RegisterServer) overview(q *query) (any, error) {
	p, _, err := q.period("month")
	if err != nil {
		return nil, err
	}
	j := s.Register.Recent(p.length)
	p.From = cmp.Or(j.Claims.Coverage.From, q.now)
	return SitesView{j, SummariseSites(q.accord, j), p}, nil
}

// A SitesReport is the account of one period at all the sites.
type SitesReport struct {
	SitesView
	Dates  *PeriodReport            // has only the period's dates, and the terms of some site
	BySite map[string]*PeriodReport // for each site whose accord is at hand
}

// NewSitesReport returns the report of a judgement, which must be of the period p. a is as for [SummariseSites].
func NewSitesReport(a *wire.Accord, j *register.Judgement, p recount.Span, now time.Time) *SitesReport {
	p.From = p.Start(now)
	r := &SitesReport{
		SitesView{Judgement: j, Summary: SummariseSites(a, j)},
		&PeriodReport{Made: now.UTC(), From: p.From.UTC(), To: p.To.UTC(), Terms: a}, map[string]*PeriodReport{},
	}
	unchecked := -1
	for _, s := range j.BySite {
		if s.Accord == nil {
			continue
		}
		r.BySite[s.Name] = NewPeriodReport(j.Parts[s.Name])
		if len(s.NotChecked) > unchecked { // The report states the limits of the site at which least is checked.
			unchecked, r.Dates.Terms = len(s.NotChecked), r.BySite[s.Name].Terms
		}
	}
	return r
}

// Span is as in [PeriodReport].
func (r *SitesReport) Span() string { return r.Dates.Span() }

// File returns the report as one HTML file.
func (r *SitesReport) File() ([]byte, error) { return reportFile(parseSitesPages(), r) }

func (s RegisterServer) report(q *query) (*SitesReport, error) {
	p, err := q.span()
	if err != nil {
		return nil, err
	}
	return NewSitesReport(q.accord, s.Register.Judge(p), p, q.now), nil
}

func (s RegisterServer) reportPage(q *query) (any, error) {
	r, err := s.report(q)
	if err != nil {
		return nil, err
	}
	return map[string]any{"Report": r, "Form": q.Form, "Query": periodQuery(q.Form, r.Dates)}, nil // as in a ReportPage
}

func (s RegisterServer) reportFile(q *query) (any, error) {
	r, err := s.report(q)
	if err != nil {
		return nil, err
	}
	page, err := reportFile(q.console.pages, r)
	return r.Dates.download(page), err
}
