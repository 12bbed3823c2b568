package cli

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/receipt"
	"github.com/tapseal/tapseal/test/bubble"
)

func TestAProofFromASitesOwnConsoleGainsTheRoster(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		check := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		verifier := func(settings receipt.Config) *receipt.Verifier {
			v, err := receipt.NewVerifier(t.Context(), settings)
			check(err)
			return v
		}
		c := bubble.Start(t, "--taps=1", "--vaults=1", "--epoch=1s", "--samples=2")
		a, console := c.Chat(1)[0], c.Node("office-0").Public
		e := &receipt.Exchange{Request: a.Request, Response: a.Response, Receipt: a.Receipt}
		c.WaitClosed(c.Progress().Published + 2)
		_, err := verifier(receipt.Config{Console: console, Accord: c.Accord(), HTTPClient: c.HTTP}).Prove(t.Context(), e)
		check(err)
		line, _ := json.Marshal(e)
		path := filepath.Join(t.TempDir(), "answers")
		check(os.WriteFile(path, line, 0o600))

		edition, operator, office := evidence.Roster{}.Draft(), config.Secrets{Signing: wire.Key{1}}, c.Secrets("office-0")
		edition.Name, edition.Register, edition.Operator, edition.Office = "all", console, operator.Public(), office.Public()
		edition.Sites = []evidence.Site{evidence.SiteOf("east", c.Accord(), time.Now())}
		edition.OperatorSignature = edition.Sign(operator.SigningKey())
		edition.OfficeSignature = edition.Sign(office.SigningKey())
		roster := evidence.Roster{edition}
		online := verifier(receipt.Config{Roster: roster})
		h, err := readSaved(path, online)
		check(err)
		h.sites[0].accord = e.Accord
		check(h.save(path, true, online))
		h, err = readSaved(path, verifier(receipt.Config{AccordID: roster.ID().String()}))
		check(err)
		if row := h.rows[0]; row.Status != receipt.Sealed {
			t.Errorf("under the roster's identity it is %s: %s", row.Status, row.Detail)
		}
	})
}

func TestAStreamThatWasSavedInPartIsSaidToBe(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, body := bubble.Start(t, "--taps=1", "--vaults=1", "--pace=50"), bubble.Request("hello", 20, true)
		request, _ := http.NewRequest(http.MethodPost, c.Node("tap-0").Public+"/v1/chat/completions", strings.NewReader(body))
		request.Header.Set("Tapseal-Receipts", "every-release")
		response, err := c.HTTP.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		stream, _ := io.ReadAll(response.Body)
		start, rest, _ := bytes.Cut(stream, []byte(": tapseal-receipt "))
		first, _, _ := strings.Cut(string(rest), "\n")
		line, _ := json.Marshal(receipt.Exchange{Request: []byte(body), Response: start, Receipt: first})
		verifier, _ := receipt.NewVerifier(t.Context(), receipt.Config{Accord: c.Accord()})
		h, err := readHistory(bytes.NewReader(line), "-", verifier, false)
		if err != nil || h.rows[0].Status == invalid || !h.rows[0].Partial {
			t.Errorf("got %+v, %v", h, err)
		}
	})
}
