package clients

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/receipt"
	"github.com/tapseal/tapseal/test/harness"
)

// A scriptedRoster has one site, and both parties' key.
type scriptedRoster struct{ evidence.Roster }

func rosterOf(site receipt.Config) (r scriptedRoster) {
	s := evidence.Site{Name: "site", Console: site.Console, Joined: time.Unix(1e9, 0).UTC()}
	must(0, s.Accord.UnmarshalText([]byte(site.AccordID)))
	return r.with(evidence.Edition{Number: 1, Name: "fleet", Register: "http://register:1", Sites: []evidence.Site{s}})
}

func (r scriptedRoster) with(e evidence.Edition) scriptedRoster {
	operator, office := ed25519.NewKeyFromSeed(make([]byte, 32)), ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32))
	e.Operator, e.Office = wire.Key(operator[32:]), wire.Key(office[32:])
	e.OperatorSignature, e.OfficeSignature = e.Sign(operator), e.Sign(office)
	return scriptedRoster{must(r.With(e))}
}

func (r scriptedRoster) amended(change func(*evidence.Site)) scriptedRoster {
	e := r.Draft()
	change(&e.Sites[0])
	return r.with(e)
}

// serveRosters plays a register that sends each roster in turn, and then the last again.
func serveRosters(t *testing.T, rosters ...scriptedRoster) receipt.Config {
	var asked atomic.Int64
	url := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(map[string][]byte{"roster": rosters[min(int(asked.Add(1)), len(rosters))-1].Marshal()})
	})
	return receipt.Config{Console: url, AccordID: rosters[0].ID().String()}
}

func TestARunningClientFollowsAConsoleThatHasMoved(t *testing.T) {
	t.Parallel()
	s := newScriptedTap(t)
	before := rosterOf(receipt.Config{Console: serve(t, http.NotFound), AccordID: s.config.AccordID})
	after := before.amended(func(site *evidence.Site) { site.Console = s.config.Console })
	withEachChecker(t, func(t *testing.T, run checker) {
		if o := run(t, serveRosters(t, before, after), ask(s.url, "chat", false, 0, ""))[0]; o.Failure != "" {
			t.Errorf("a true answer is %s: %s", o.Failure, o.Detail)
		}
	})
}

func TestAReceiptOfASiteThatLeftIsUnprovenIfItsConsoleDisownsIt(t *testing.T) {
	t.Parallel()
	s := newScriptedTap(t)
	e := checkInGo(t, s.config, ask(s.url, "chat", false, 0, ""))[0].Exchange
	e.Accord = evidence.MarshalAccord(s.Accord)
	left := rosterOf(receipt.Config{Console: serve(t, http.NotFound), AccordID: s.config.AccordID}).
		amended(func(site *evidence.Site) { site.Left, site.LastEpoch = site.Joined.Add(time.Hour), 1 })
	withEachProver(t, func(t *testing.T, run checker) {
		if o := run(t, serveRosters(t, left), job{Exchange: e, Prove: true})[0]; o.Failure != "unproven" {
			t.Errorf("it is %s: %s", o.Failure, o.Detail)
		}
	})
}

func TestLegacyReceiptsHoldUnderARoster(t *testing.T) {
	t.Parallel()
	old, site := loadLegacy(t)
	config := serveRosters(t, rosterOf(site))
	config.CoversLegacy = site.CoversLegacy
	var jobs []job
	for _, e := range append(old.WithComments, old.Exchanges[0]) {
		e.Accord = old.Accord
		jobs = append(jobs, job{Exchange: e})
	}
	withEachProver(t, func(t *testing.T, run checker) {
		for _, o := range run(t, config, jobs...) {
			if o.Failure != "" {
				t.Errorf("it is %s: %s", o.Failure, o.Detail)
			}
		}
	})
}

func TestASavedStreamMayKeepTheTapsCommentsAndNoOthers(t *testing.T) {
	t.Parallel()
	s := newScriptedTap(t)
	j := ask(s.url, "chat", true, 0, "")
	request := must(http.NewRequest(http.MethodPost, j.URL, strings.NewReader(j.Body)))
	request.Header.Set("Tapseal-Receipts", "every-release")
	response := must(http.DefaultClient.Do(request))
	defer response.Body.Close()
	stream := string(must(io.ReadAll(response.Body)))
	receipts := regexp.MustCompile(`: tapseal-receipt (.*)`).FindAllStringSubmatch(stream, -1)
	saved := func(response string) job {
		e := &receipt.Exchange{Request: []byte(j.Body), Response: []byte(response), Receipt: receipts[len(receipts)-1][1]}
		return job{Exchange: e}
	}
	withEachProver(t, func(t *testing.T, run checker) {
		madeUp, misplaced := ": tapseal-interim made.up\n\n"+stream, receipts[0][0]+"\n\n"+stream
		for i, o := range run(t, s.config, saved(stream), saved(madeUp), saved(misplaced)) {
			if (o.Failure == "") != (i == 0) {
				t.Errorf("stream %d gives %q: %s", i, o.Failure, o.Detail)
			}
		}
	})
}

func TestAProofUnderAnotherAccordStaysWithItsLine(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--taps=1", "--vaults=3")
	user, successor := asUser(t, c), newScriptedTap(t).config
	file, out := writeLines(t, saveAnswers(t, checkInGo, user, c.Links[0])...), filepath.Join(t.TempDir(), "out")
	waitForAll(t, "sealed", user, file)
	wantVerify(t, 0, "sealed", "--console", user.Console, "--accord", user.AccordID, "--save", file, file)
	wantVerify(t, 1, "invalid", "--console", successor.Console, "--accord", successor.AccordID, "--save", out, file)
	wantVerify(t, 0, "sealed", "--accord", user.AccordID, out)
}
