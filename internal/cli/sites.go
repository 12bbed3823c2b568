package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/office/console"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/internal/office/register"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/internal/typed"
	"github.com/tapseal/tapseal/standing"
)

// This file has "standing" and "report" for a roster's folder, which judge all the sites as one.

// A sitesQuestion is a period to judge at all of a roster's sites.
type sitesQuestion struct {
	periodFlags
	latestRoster
	period recount.Span
	accord *wire.Accord // of any site
}

// A latestRoster is a folder's roster, with any later editions that its register has.
type latestRoster struct {
	editions evidence.Roster
	cautions []string // if the register could not be asked
}

func (r latestRoster) get() (evidence.Roster, error) { return r.editions, nil }

// fetchRoster fails if the register follows a rival edition. Editions are signed, so the network need not be trusted.
func (f ClientFlags) fetchRoster(ctx context.Context) (r latestRoster, err error) {
	r.editions, err = f.roster()
	if err != nil {
		return r, err
	}
	address := r.editions.Latest().Register
	theirs, err := fetchEditions(ctx, address)
	if err != nil || theirs.ID() != r.editions.ID() {
		r.cautions = []string{"The register at " + address + " could not be asked for later editions of the roster."}
		return r, nil
	}
	r.editions, err = r.editions.Merge(theirs)
	if err != nil {
		err = fmt.Errorf("%w, in %s and at the register: an edition cannot be taken back, so give both parties the "+
			"register's data/register/roster.toml, and enact another", err, site.Dir(f.Dir).Roster())
	}
	return r, err
}

func fetchEditions(ctx context.Context, register string) (evidence.Roster, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, "GET", register+"/api/v1/accord", nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var public struct{ Roster []byte }
	if err := json.NewDecoder(io.LimitReader(response.Body, 256<<20)).Decode(&public); err != nil {
		return nil, err
	}
	return evidence.Roster{}.MergeEncoded(public.Roster)
}

func (c periodFlags) aboutSites(ctx context.Context) (q sitesQuestion, err error) {
	q.periodFlags, q.period.Last = c, time.Duration(c.Last)
	q.period.From, q.period.To, err = console.ParsePeriod(c.From, c.To, time.Now())
	if err != nil {
		return q, err
	}
	q.latestRoster, err = c.fetchRoster(ctx)
	if err != nil {
		return q, err
	}
	self, err := c.anySite(q.editions)
	if err == nil {
		q.accord = self.Accord()
	}
	return q, err
}

// read judges the period from the sites' own replicas, and from what the folder has kept of them.
func (q sitesQuestion) read(ctx context.Context) (*register.Judgement, error) {
	r, err := q.register(slog.New(slog.DiscardHandler), q.get)
	if err != nil {
		return nil, err
	}
	r.Read(ctx)
	j := r.Judge(q.period)
	j.Cautions = append(j.Cautions, q.cautions...)
	for _, s := range j.BySite {
		if err := j.Views[s.Name].Err; err != nil {
			why, _, _ := strings.Cut(typed.Printable(err.Error()), "\n")
			fmt.Fprintf(os.Stderr, "tapseal: %s: %s\n", s.Name, why)
		}
	}
	return j, ctx.Err()
}

// askRegister returns a running register's judgement, which takes no time to read however long the history. It returns
// nil unless that is signed with the roster's key, for this very question.
func (q sitesQuestion) askRegister(ctx context.Context) *register.Judgement {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	edition, query := q.editions.Latest(), url.Values{"from": {q.From}, "to": {q.To}, "nonce": {rand.Text()}}
	if q.Last > 0 {
		query.Set("last", q.period.Last.String())
	}
	request, err := http.NewRequestWithContext(ctx, "GET", edition.Register+"/api/v1/standing?"+query.Encode(), nil)
	if err != nil || request.URL.Scheme != "https" && !config.IsLoopback(request.URL.Hostname()) {
		return nil // Anybody on the way could read the token.
	}
	saved, _ := config.ReadText(filepath.Join(site.Dir(q.Dir).Data(accord.RegisterName), console.TokenFile))
	if token := strings.TrimSpace(cmp.Or(os.Getenv("TAPSEAL_CONSOLE_TOKEN"), saved)); token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(response.Body, 64<<20))
	signature, _ := hex.DecodeString(response.Header.Get(console.SignatureHeader))
	j := new(register.Judgement)
	if !ed25519.Verify(edition.Office[:], console.AnswerMessage(request.URL.RawQuery, body), signature) ||
		response.Header.Get("Tapseal-Incomplete") != "" || json.Unmarshal(body, j) != nil ||
		j.Digest != edition.Digest() {
		return nil
	}
	return j
}

func (c standingCmd) runForSites(ctx context.Context) error {
	q, err := c.aboutSites(ctx)
	if err != nil {
		return err
	}
	j := q.askRegister(ctx)
	if j == nil {
		j, err = q.read(ctx)
	}
	switch {
	case err != nil:
	case c.JSON:
		err = json.NewEncoder(os.Stdout).Encode(j)
	default:
		err = printSites(j, console.SummariseSites(q.accord, j))
	}
	if err == nil && c.Check {
		return gradeError(j.Grade)
	}
	return err
}

func printSites(j *register.Judgement, summary console.Summary) error {
	fmt.Printf("%s. %s.\n%s\n\nRoster %s, edition %d.\n", capitals(j.Overall), summary.Headline,
		typed.Printable(j.Because), j.RosterID, j.Edition)
	if !j.Cut.IsZero() {
		fmt.Printf("The bounds cover what was sealed at any site up to %s UTC.\n", j.Cut.Format(time.DateTime))
	}
	printSentences(j.Cautions)
	printSummary(summary)
	fmt.Println()
	return PrintRows(OutputFlags{}, j.BySite, "SITE\tGRADE\tREQUESTS\tWHY", func(s standing.Site) string {
		return fmt.Sprintf("%s\t%s\t%s\t%s", s.Name, s.Grade, s.Requests(), s.Why())
	})
}

func (c reportCmd) runForSites(ctx context.Context) error {
	q, err := c.aboutSites(ctx)
	if err != nil {
		return err
	}
	j, err := q.read(ctx)
	if err != nil {
		return err
	}
	page, err := console.NewSitesReport(q.accord, j, q.period, time.Now()).File()
	if err == nil {
		err = writeOut(c.Out, page)
	}
	if err == nil {
		fmt.Printf("%s. %s\n", capitals(j.Overall), typed.Printable(j.Because))
		printSentences(j.Cautions)
		fmt.Printf("\nWrote %s, for %d sites.\n", c.Out, len(j.BySite))
	}
	return err
}

// loadSiteAccord reads the accord in one site's folder.
func loadSiteAccord(dir site.Dir) (*wire.Accord, error) {
	if dir.HasSites() {
		return nil, ClientFlags{Dir: string(dir)}.errOneSite()
	}
	return config.LoadAccord(dir.Accord())
}

// errOneSite is the error of a command that is about one site, and was given a roster's folder.
func (f ClientFlags) errOneSite() error {
	roster, err := f.roster()
	if err != nil {
		return err
	}
	var names []string
	for _, s := range roster.Latest().Sites {
		names = append(names, s.Name)
	}
	return fmt.Errorf("this command is about one site: give its folder, as in --dir %s (the sites are %s)",
		site.Dir(f.Dir).Site(names[0]), strings.Join(names, ", "))
}
