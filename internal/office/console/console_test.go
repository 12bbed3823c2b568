package console

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// A world is a ledger of hourly epochs on 64 links, as the console would have read it. A new world has
// no faults or findings.
type world struct {
	epochs   []evidence.Summary
	findings []evidence.Finding
	links    []quorum.Link
	read     time.Time
	life     time.Duration // of the inspection, by then
	alarm    error
	compute  wire.Compute
	carried  uint64 // if not 0, the accord is a successor that carries so many violations
}

func newWorld(epochs int) *world {
	w := &world{read: time.Now(), life: time.Duration(epochs)*time.Hour + time.Minute}
	half := evidence.Verdicts{Challenges: 1500, Match: 1500}
	seal := &wire.Seal{Epoch: 1}
	for i := range epochs {
		w.epochs = append(w.epochs, evidence.Summary{
			Root: seal.Root(), Earlier: seal.Earlier,
			Epoch: uint64(i + 1), Time: w.read.Add(-time.Duration(epochs-1-i)*time.Hour - time.Minute), Length: time.Hour,
			Totals: wire.Totals{Exchanges: 100e6 + rand.Uint64N(44e6), Bytes: 80e9 + rand.Uint64N(40e9)},
			Drawn:  true, Reveals: 3000, ByRequest: half, ByByte: half, Bundle: wire.Hash{1},
			Participation: []evidence.Participation{{Checker: "checker-0", Votes: 3000}, {Checker: "checker-1", Votes: 3000}, {Checker: "checker-2", Votes: 3000}},
		})
		w.epochs[i].Service.Delivered = w.epochs[i].Totals.Bytes
		seal = seal.Next()
	}
	for i := range 64 {
		w.links = append(w.links, quorum.Link{Tap: fmt.Sprint("tap-", i), Lane: 1})
	}
	return w
}

// find records a finding with evidence for every cause. Nothing here checks signatures.
func (w *world) find(cause evidence.Cause, subject string, lane uint64, ago time.Duration) {
	head := wire.Head{Lane: wire.LaneID{Tap: subject, Number: lane}, Size: 1}
	epoch := uint64(max(w.life-ago-1, 0)/time.Hour) + 1
	w.findings = append(w.findings, evidence.Finding{
		Cause: cause, Subject: subject, Lane: lane, Epoch: epoch, Time: w.read.Add(-ago), Length: time.Minute,
		Measurements: make([]evidence.Measurement, 2), Votes: make([]evidence.Vote, 3), Dating: new(evidence.Certificate),
		Exhibit: &evidence.Exhibit{
			Probes:       []evidence.Probe{{Signed: wire.Signed{Signer: "checker-0"}}, {}},
			NonInclusion: &evidence.NonInclusionProof{Head: &head}, Fork: &wire.Fork{Short: head, Long: head},
		},
	})
}

// observed returns a timesheet, and a probe report from each checker, for each epoch.
// Links that are silent now have been for the last minute, and each outage lasted ten seconds.
func (w *world) observed() (o recount.Observed) {
	o.At = w.read
	if w.read.IsZero() {
		return o
	}
	life := w.life
	start := w.read.Add(-life)
	whole := evidence.Gaps{Length: life}
	for _, l := range w.links {
		var silent evidence.Stretches
		if l.Gap || l.Lane == 0 {
			silent = silent.With(life-time.Minute, life)
		}
		for _, f := range w.findings {
			if at := f.Time.Sub(start); f.Cause == evidence.TapReturned && f.Subject == l.Tap && at > 0 {
				silent = silent.With(at, at+10*time.Second)
			}
		}
		whole.Links = append(whole.Links, evidence.LinkGaps{Tap: l.Tap, Silent: silent, Away: silent})
	}
	probes := slices.Repeat([]evidence.LinkProbes{{Sent: 60, Receipted: 60}}, len(w.links))
	for epoch := range len(w.epochs) + 1 {
		from, to := time.Duration(epoch)*time.Hour, life
		if epoch < len(w.epochs) {
			to = from + time.Hour
		}
		o.Timeline = append(o.Timeline, &evidence.Timesheet{
			Epoch: uint64(epoch + 1), Start: start.Add(from), End: start.Add(to), Gaps: whole.Within(from, to),
			Certified: to < life,
		})
		for i := range wire.Checkers {
			o.Reports = append(o.Reports, &evidence.ProbeReport{Epoch: uint64(epoch + 1), Delivered: 60 * 64, Links: probes, Signed: wire.Signed{Signer: fmt.Sprint("checker-", i)}})
		}
	}
	return o
}

func (w *world) console(t testing.TB, o Options) *console {
	cluster := nodetest.New(t, nodetest.Counts{wire.Tap: 64}, func(terms *wire.Terms) {
		terms.Policy = accord.DefaultPolicy(time.Hour, 3000, 10*time.Minute)
		terms.Policy.Compute = w.compute
		for i, n := range terms.Nodes {
			terms.Nodes[i].Party = map[wire.Role]string{wire.Gateway: "Example AI", wire.Checker: "Laboratory " + n.Name[len(n.Name)-1:]}[n.Role]
		}
	})
	if w.carried > 0 {
		loss := &wire.Loss{Predecessor: cluster.Accord.ID(), Violations: w.carried}
		cluster = cluster.Successor()
		loss.Office = loss.Sign(cluster.Accord, cluster.Secrets["office-0"].SigningKey())
		loss.Operator = loss.Sign(cluster.Accord, cluster.Secrets[accord.OperatorName].SigningKey())
		var err error
		if cluster.Accord, err = cluster.Accord.WithLoss(loss); err != nil {
			t.Fatal(err)
		}
	}
	c := newConsole(cluster.Self("office-0"), o, func() error { return w.alarm })
	r := &recount.Reading{Read: w.read, Complete: w.read, Links: w.links, Observed: w.observed()}
	for i := range w.epochs {
		r.Epochs = append(r.Epochs, &w.epochs[i])
		if w.epochs[i].Archived() && r.Archived == i {
			r.Archived++
		}
	}
	for i := range w.findings {
		r.Findings = append(r.Findings, &w.findings[i])
	}
	evidence.Settle(r.Findings)
	c.snapshot.Store(newSnapshot(c.self.Accord(), r))
	c.log.Extend(r.Epochs) // a test that replaces an epoch gets a log that ends before it
	c.logIsWhole.Store(!w.read.IsZero())
	for i := range *c.replicas.Load() {
		(*c.replicas.Load())[i].Running = true
	}
	return c
}

// do makes a request from the office's own machine, unless an edit says otherwise.
func (c *console) do(method, path, body string, edits ...func(*http.Request)) *httptest.ResponseRecorder {
	r, w := httptest.NewRequest(method, "http://127.0.0.1:8000"+path, strings.NewReader(body)), httptest.NewRecorder()
	r.RemoteAddr = "127.0.0.1:9"
	r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	for _, edit := range edits {
		edit(r)
	}
	c.handler().ServeHTTP(w, r)
	if next := w.Header().Get("Location"); strings.HasPrefix(next, "/unsaved/") { // as a browser does
		return c.do("GET", next, "", edits...)
	}
	return w
}

func get[T any](t *testing.T, c *console, path string) (value T) {
	t.Helper()
	w := c.do("GET", apiPrefix+path, "")
	if err := json.Unmarshal(w.Body.Bytes(), &value); err != nil || w.Code != http.StatusOK {
		t.Fatalf("%s: status %d, %v", path, w.Code, err)
	}
	return value
}

func TestFailedChallengesAreCountedOnceTheLedgerIsRead(t *testing.T) {
	w := newWorld(3)
	w.epochs[0].ByByte, w.epochs[2].ByRequest = evidence.Verdicts{Challenges: 9, Mismatch: 2}, evidence.Verdicts{Challenges: 9, Missed: 3}
	if read, unread := w.console(t, Options{}).snapshot.Load().failed(), newSnapshot(nil, new(recount.Reading)).failed(); read != 5 || !math.IsNaN(unread) {
		t.Errorf("%v, and %v before", read, unread)
	}
}

func TestTheStandingIsNeverBetterThanTheEvidence(t *testing.T) {
	unfinish := func(e *evidence.Summary) {
		e.Bundle, e.ByByte.Match, e.Participation[1].Votes, e.Participation[2].Votes = wire.Hash{}, 0, 1500, 1500
	}
	for name, c := range map[string]struct {
		standing, attention string
		edit                func(*world)
	}{
		"all is well":            {"answers-only", "", func(*world) {}},
		"an epoch being checked": {"answers-only", "", func(w *world) { unfinish(&w.epochs[999]) }},
		"an outage": {"answers-only", "", func(w *world) {
			w.find(evidence.TapSilent, "tap-1", 1, day)
			w.find(evidence.TapReturned, "tap-1", 1, day)
		}},
		"a dissent":               {"answers-only", "checker-2 (Laboratory 2) disagreed", func(w *world) { w.find(evidence.Dissented, "checker-2", 0, day) }},
		"a mismatch long ago":     {"answers-only", "Outside this period, the record holds 1 finding of a violation", func(w *world) { w.epochs[0].ByByte = evidence.Verdicts{Challenges: 1, Mismatch: 1} }},
		"one mismatch":            {"not-compliant", "did not match", func(w *world) { w.epochs[500].ByByte = evidence.Verdicts{Challenges: 1, Mismatch: 1} }},
		"one missed reveal":       {"not-compliant", "did not show", func(w *world) { w.epochs[500].ByRequest = evidence.Verdicts{Challenges: 1, Missed: 1} }},
		"a bypass":                {"not-compliant", "around tap-9", func(w *world) { w.find(evidence.Bypassed, "tap-9", 1, day) }},
		"a bypass, and now blind": {"not-compliant", "around tap-9", func(w *world) { w.read = w.read.Add(-time.Minute); w.find(evidence.Bypassed, "tap-9", 1, day) }},
		"a mismatch, then a clock that is behind": {"not-compliant", "did not match", func(w *world) {
			w.epochs[400].ByByte, w.epochs[500].Time = evidence.Verdicts{Challenges: 1, Mismatch: 1}, time.Unix(0, 0)
		}},
		"a link that was over its budget": {"unconfirmed", "longer than the accord allows", func(w *world) { w.find(evidence.GapsOverBudget, "tap-1", 0, day) }},
		"a bypass that is not proved":     {"unconfirmed", "without receipts", func(w *world) { w.find(evidence.BypassUnproven, "tap-1", 1, day) }},
		"no epochs":                       {"unconfirmed", "", func(w *world) { w.epochs, w.life = nil, time.Minute }},
		"the ledger never read":           {"unconfirmed", "not yet been able", func(w *world) { *w = world{} }},
		"the ledger out of reach":         {"unconfirmed", "not been able to read", func(w *world) { w.read = w.read.Add(-time.Minute) }},
		"history rewritten":               {"unconfirmed", "stopped drawing", func(w *world) { w.alarm = errors.New("rewritten") }},
		"a silent link":                   {"unconfirmed", "heard from tap-3", func(w *world) { w.links[3].Gap = true }},
		"a tap that never started":        {"unconfirmed", "heard from tap-3", func(w *world) { w.links[3].Lane = 0 }},
		"sealing has stalled":             {"unconfirmed", "No epoch has been sealed since", func(w *world) { w.epochs = w.epochs[:995] }},
		"two checkers long away":          {"unconfirmed", "Epoch 991 still lacks verdicts", func(w *world) { unfinish(&w.epochs[990]) }},
	} {
		w := newWorld(1000)
		c.edit(w)
		console := w.console(t, Options{})
		o := get[Overview](t, console, "/overview")
		if string(o.Overall) != c.standing || o.Attention == nil || (len(o.Attention) == 0) != (c.attention == "") || c.attention != "" && !strings.Contains(o.Attention[0].Text, c.attention) {
			t.Errorf("%s: %s, with %+v", name, o.Overall, o.Attention)
		}
		console.wantOnPage(t, "/", o.Summary.Headline)
	}
}

func TestAnOutageOfTheInspectionIsDrawnAtItsRealLengthAndNeedsAttention(t *testing.T) {
	c := newWorld(10).console(t, Options{})
	c.snapshot.Load().Observed.Timeline[4].Down = evidence.Stretches{{To: time.Hour}}
	o := get[Overview](t, c, "/overview")
	if gaps := o.Links[63].Gaps; len(gaps) != 1 || gaps[0].Kind != inspectionDown || gaps[0].To.Sub(gaps[0].From) != time.Hour {
		t.Errorf("the last link has the gaps %+v", gaps)
	}
	if o.Overall != standing.ComplianceUnconfirmed || len(o.Attention) != 1 || !strings.Contains(o.Summary.Known, "down for 60 minutes") {
		t.Errorf("%s, with %+v", o.Overall, o.Attention)
	}
	if page := c.do("GET", "/technical", "").Body.String(); strings.Count(page, `<rect class="inspection-down" x="39.93%" width="9.98%"`) != 64 {
		t.Error("the timelines do not all show the hour")
	}
}

func TestAssuranceCountsOverdueChallengesAsFailures(t *testing.T) {
	at95 := func(w *world) standing.Bounds {
		return get[Overview](t, w.console(t, Options{}), "/overview").Assurance[3]
	}
	// 1,500 clean samples bound a share at 3.67 in 1,500, which is just under 0.25%.
	if got := at95(newWorld(1)); got.Confidence != 0.95 || percent(got.Requests.Share) != "0.25%" || percent(got.Bytes.Share) != "0.25%" {
		t.Errorf("one clean epoch gives %+v", got)
	}
	w := newWorld(10)
	w.epochs[0].ByRequest.Match, w.epochs[0].Bundle = 0, wire.Hash{}
	if got := at95(w); got.Requests.Share < 0.07 {
		t.Errorf("with a tenth of the challenges overdue, at most %v is bad", got.Requests.Share)
	}
}

func TestNoAssuranceIsGivenBeforeAnythingIsChecked(t *testing.T) {
	w := newWorld(1)
	e := &w.epochs[0]
	e.Time, e.Bundle, e.ByRequest.Match, e.ByByte.Match = w.read, wire.Hash{}, 0, 0
	if o := get[Overview](t, w.console(t, Options{}), "/overview"); o.Assurance == nil || len(o.Assurance) > 0 {
		t.Errorf("with every challenge pending, the assurance is %+v", o.Assurance)
	}
}

func TestEveryCauseHasAPage(t *testing.T) {
	w := newWorld(1)
	for cause := range evidence.HistoryLost + 1 {
		if wordings[cause.String()].Advice == "" {
			t.Errorf("%s has no words", cause)
		}
		if cause != evidence.Dissented { // which needs the replicas' bundle
			w.find(cause, "tap-0", 1, time.Hour)
		}
	}
	c := w.console(t, Options{})
	for _, f := range get[FindingList](t, c, "/findings").Findings {
		c.wantOnPage(t, "/findings/"+f.ID, f.Title, "Download the evidence")
	}
}

func TestEachConcealmentOnALaneThatWasNeverOpenedHasItsOwnReport(t *testing.T) {
	w := newWorld(1)
	for lane := range uint64(2) { // both in epoch 1
		w.find(evidence.ReceiptMissing, "tap-0", lane, time.Hour)
		w.findings[lane].Exhibit.NonInclusion.Head = nil
	}
	c := w.console(t, Options{})
	for lane := range 2 {
		if r := get[Report](t, c, fmt.Sprint("/findings/receipt-missing/tap-0/", lane)); !strings.Contains(r.Detail, fmt.Sprint("lane ", lane)) {
			t.Errorf("the report on lane %d says %q", lane, r.Detail)
		}
	}
}

func TestBadAddressesGetClearErrors(t *testing.T) {
	c := newWorld(3).console(t, Options{})
	for path, want := range map[string]int{
		"/epochs/0": 404, "/epochs/4": 404, "/epochs/x": 404, "/findings/x": 404, "/evidence/x": 404, "/x": 404,
		"/epochs?limit=-1": 400, "/overview?period=x": 400,
		"/epochs?offset=99": 200, "/epochs?to=99": 200,
	} {
		if w := c.do("GET", apiPrefix+path, ""); w.Code != want || (want != 200) != strings.HasPrefix(w.Body.String(), `{"error":`) {
			t.Errorf("%s: status %d, %s", path, w.Code, w.Body)
		}
	}
}

// year has 8,760 epochs with accounts of compute, and an outage on every link in every week.
func year() *world {
	w := newWorld(365 * 24).withAccelerators()
	for week := range uint64(52) {
		for i, l := range w.links {
			w.find(evidence.TapReturned, l.Tap, week+1, time.Duration(52-week)*7*day-time.Duration(i)*time.Hour)
		}
	}
	return w
}

var yearPages = []string{"/", "/?period=all", "/technical?period=all", "/epochs", "/epochs?offset=8000", "/findings"}

func TestAYearOfEpochsIsQuick(t *testing.T) {
	c := year().console(t, Options{})
	for _, path := range yearPages {
		start := time.Now()
		w := c.do("GET", path, "")
		if took := time.Since(start); w.Code != http.StatusOK || took > 10*time.Second || w.Body.Len() > 1<<20 {
			t.Errorf("%s: status %d, %d bytes in %v", path, w.Code, w.Body.Len(), took)
		}
	}
	seen := 0
	for query := "?limit=1000"; query != ""; {
		page := get[EpochList](t, c, "/epochs"+query)
		for _, e := range page.Epochs {
			seen++
			if e.Epoch != uint64(8761-seen) {
				t.Fatalf("epoch %d is in place %d", e.Epoch, seen)
			}
		}
		query = page.Next
	}
	if seen != 8760 {
		t.Errorf("the pages hold %d epochs", seen)
	}
}

func BenchmarkAYearOfEpochs(b *testing.B) {
	c := year().console(b, Options{})
	for _, path := range yearPages {
		b.Run(url.QueryEscape(path), func(b *testing.B) {
			for b.Loop() {
				b.SetBytes(int64(c.do("GET", path, "").Body.Len()))
			}
		})
	}
}

func TestOffLoopbackTheConsoleNeedsTheToken(t *testing.T) {
	const token = "a-long-random-token"
	header := func(name, value string) func(*http.Request) {
		return func(r *http.Request) { r.Header.Set(name, value) }
	}
	remote := func(r *http.Request) { r.RemoteAddr = "192.0.2.1:9" }
	open, locked := newWorld(1).console(t, Options{}), newWorld(1).console(t, Options{Token: token})
	login := locked.do("POST", "/login", "next=/epochs&token="+token)
	if login.Code != http.StatusSeeOther || login.Header().Get("Location") != "/epochs" {
		t.Fatalf("logging in gave status %d", login.Code)
	}
	session := login.Result().Cookies()[0].Value
	cookie := func(value string) func(*http.Request) { return header("Cookie", sessionCookie+"="+value) }
	for name, c := range map[string]struct {
		console *console
		want    int
		edit    func(*http.Request)
	}{
		"no token set, this machine":    {open, 200, func(*http.Request) {}},
		"no token set, another machine": {open, 403, remote},
		"no token set, a proxy":         {open, 403, header("X-Forwarded-For", "192.0.2.1")},
		"no token set, a quieter proxy": {open, 403, header("X-Real-Ip", "192.0.2.1")},
		"no token set, a bare nginx":    {open, 403, func(r *http.Request) { r.ProtoMinor = 0 }},
		"no token set, a rebound name":  {open, 403, func(r *http.Request) { r.Host = "evil.example" }},
		"no token set, an empty one": {open, 403, func(r *http.Request) {
			remote(r)
			cookie(open.sessions.begin(1 << 40))(r)
		}},
		"nothing":              {locked, 401, func(*http.Request) {}},
		"the token":            {locked, 200, header("Authorization", "Bearer "+token)},
		"another token":        {locked, 401, header("Authorization", "Bearer "+token[1:])},
		"a session":            {locked, 200, cookie(session)},
		"a lengthened session": {locked, 401, cookie("9" + session)},
		"an expired session":   {locked, 401, cookie(locked.sessions.begin(time.Now().Unix() - 1))},
	} {
		for _, path := range []string{"/", "/epochs", apiPrefix + "/overview", apiPrefix + "/findings"} {
			if w := c.console.do("GET", path, "", c.edit); w.Code != c.want || c.want != 200 && strings.Contains(w.Body.String(), "tap-0") {
				t.Errorf("%s, %s: status %d, want %d", name, path, w.Code, c.want)
			}
		}
	}
	if w := locked.do("GET", "/checkpoint", "", remote); w.Code != http.StatusOK {
		t.Errorf("checkpoints are not public: status %d", w.Code)
	}
	if w := locked.do("POST", "/login", "token=wrong"); w.Code != http.StatusUnauthorized || len(w.Result().Cookies()) > 0 {
		t.Errorf("a wrong token gave status %d", w.Code)
	}
	for _, next := range []string{"//evil.example", `/\evil.example`, "https://evil.example", "/\t/evil.example"} {
		if to := locked.do("POST", "/login", "token="+token+"&next="+url.QueryEscape(next)).Header().Get("Location"); to != "/" {
			t.Errorf("logging in leads to %q", to)
		}
	}
}

func TestTheWebhookGetsEachFindingThroughFailuresAndRestarts(t *testing.T) {
	var taken []string
	refuse := "tap-returned/tap-0/1"
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var f Finding
		json.NewDecoder(r.Body).Decode(&f)
		if f.ID == refuse {
			w.WriteHeader(http.StatusInternalServerError)
		} else {
			taken = append(taken, f.ID)
		}
	}))
	defer receiver.Close()
	w := newWorld(1)
	w.epochs[0].ByByte = evidence.Verdicts{Challenges: 1, Mismatch: 1}
	w.find(evidence.TapReturned, "tap-0", 1, day)
	w.find(evidence.Bypassed, "tap-1", 1, time.Hour)
	c := w.console(t, Options{Webhook: receiver.URL + "/secret"})
	restart := func() error {
		c.self.Metrics = newWorld(0).console(t, Options{}).self.Metrics
		h, err := newWebhook(c)
		if err != nil {
			t.Fatal(err)
		}
		return h.deliver(t.Context())
	}
	if restart() == nil {
		t.Error("a refusal was not reported")
	}
	refuse = ""
	if err := errors.Join(restart(), restart()); err != nil {
		t.Error(err)
	}
	if got, want := strings.Join(taken, " "), "bypassed/tap-1/1 mismatch/operator/1 tap-returned/tap-0/1"; got != want {
		t.Errorf("the webhook took %s, want %s", got, want)
	}
	receiver.Close()
	c.self.Dir = t.TempDir()
	if err := restart(); err == nil || strings.Contains(err.Error(), "secret") {
		t.Errorf("with the receiver gone, the error is %v", err)
	}
}

func TestARedirectIsNotADelivery(t *testing.T) {
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/login" {
			http.Redirect(w, r, "/login", http.StatusFound)
		}
	}))
	defer receiver.Close()
	w := newWorld(1)
	w.find(evidence.Bypassed, "tap-1", 1, time.Hour)
	h, err := newWebhook(w.console(t, Options{Webhook: receiver.URL}))
	if err != nil {
		t.Fatal(err)
	}
	if h.deliver(t.Context()) == nil || len(h.delivered) > 0 {
		t.Error("a finding that only fetched a login page counts as delivered")
	}
}

// FuzzComplaint checks that nothing but a tap's own signature gets past the console, and that it repeats nothing.
func FuzzComplaint(f *testing.F) {
	c := newWorld(0).console(f, Options{})
	unsigned, _ := json.Marshal(complaint{wire.Marshal(&wire.Release{Lane: wire.LaneID{Tap: "secret"}, Signed: wire.Signed{Signer: "secret"}})})
	f.Add(unsigned)
	f.Add([]byte(`{"receipt": "ts1.secret"}`))
	now := time.Now()
	c.public.now = func() time.Time { return now }
	f.Fuzz(func(t *testing.T, body []byte) {
		now = now.Add(time.Second) // or the rate limit would turn most inputs away unread
		if w := c.do("POST", apiPrefix+"/complaints", string(body)); w.Code != http.StatusBadRequest || bytes.Contains(w.Body.Bytes(), []byte("secret")) {
			t.Fatalf("status %d, %s", w.Code, w.Body)
		}
	})
}

func TestSharesAreRoundedUp(t *testing.T) {
	for share, want := range map[float64]string{0: "0%", 1: "100%", 0.95: "95%", 0.001: "0.1%", 0.00101: "0.11%", 0.0999: "10%", 2.281e-7: "0.000023%"} {
		if got := percent(share); got != want {
			t.Errorf("%v is shown as %s, want %s", share, got, want)
		}
	}
}

func TestSlowReadingsDoNotLetTheSnapshotGoStale(t *testing.T) {
	for took := time.Duration(0); took <= 8*time.Second; took += 250 * time.Millisecond {
		if pause := pauseAfter(took); pause < refresh || pause+took >= recount.StaleAfter {
			t.Errorf("after a reading of %v, the pause is %v", took, pause)
		}
	}
}
