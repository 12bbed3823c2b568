package clients

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/receipt"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func TestEachPackageAcceptsEverySiteOfARosterAndNoOther(t *testing.T) {
	longtest.Only(t)
	c, outsider := harness.Start(t, "--sites=2", "--vaults=3"), harness.Start(t, "--vaults=3")
	dir := site.Dir(c.Dir)
	roster := must(accord.LoadRoster(dir.Roster()))
	settings := receipt.Config{Console: c.Console, AccordID: roster.ID().String()}
	var jobs []job
	for _, link := range append(c.Links, outsider.Links...) {
		for _, stream := range []bool{false, true} {
			jobs = append(jobs, job{URL: link + "/v1/chat/completions", Body: harness.Request("Hello", 50, stream)})
		}
	}
	var saved *receipt.Exchange
	withEachChecker(t, func(t *testing.T, check checker) {
		outcomes := check(t, settings, jobs...)
		for i, o := range outcomes {
			if i < 4 && (o.Failure != "" || o.Exchange == nil) || i >= 4 && (o.Failure != "invalid" || o.Read != "") {
				t.Fatalf("job %d: %+v", i, o)
			}
		}
		saved = outcomes[3].Exchange
	})

	withEachProver(t, func(t *testing.T, check checker) {
		var proved outcome
		harness.Eventually(t, "a proof", func() bool {
			proved = check(t, settings, job{Exchange: saved, Prove: true})[0]
			return proved.Status == receipt.Sealed
		})
		for _, id := range []string{settings.AccordID, roster.Latest().Sites[1].Accord.String()} {
			if o := check(t, receipt.Config{AccordID: id}, job{Exchange: proved.Exchange})[0]; o.Epoch != proved.Epoch {
				t.Errorf("offline: %+v", o)
			}
		}
	})

	// A register cannot add a site by itself.
	office := must(config.LoadSecrets(dir.Key(accord.RegisterName))).SigningKey()
	forged := roster.Draft()
	forged.Sites = append(forged.Sites, evidence.SiteOf("outsider", outsider.As("office-0").Accord(), time.Now()))
	forged.OperatorSignature, forged.OfficeSignature = forged.Sign(office), forged.Sign(office)
	liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(map[string][]byte{"roster": append(roster, forged).Marshal()})
	}))
	defer liar.Close()
	settings.Console = liar.URL
	if _, err := receipt.NewVerifier(t.Context(), settings); err == nil {
		t.Error("Go took the forged edition")
	}
	for name, driver := range map[string]*exec.Cmd{"JavaScript": javaScriptDriver(t), "Python": pythonDriver("sync")(t)} {
		output, err := withJobs(driver, settings, nil).CombinedOutput()
		if err == nil || !strings.Contains(string(output), "edition 2 lacks") {
			t.Errorf("%s: %v, %s", name, err, output)
		}
	}
}
