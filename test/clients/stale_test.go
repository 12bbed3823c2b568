package clients

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/receipt"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

// withoutNetwork is a transport that writes each response itself.
type withoutNetwork func(http.ResponseWriter)

func (write withoutNetwork) RoundTrip(*http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	write(w)
	return w.Result(), nil
}

func TestARunningClientStopsTakingAReplacedKeyWithinADay(t *testing.T) {
	s := newScriptedTap(t)
	first, forged := s.Accord, checkInGo(t, s.config, ask(s.url, "chat", false, 0, ""))[0].Exchange
	s.Amend(func(terms *wire.Terms) {
		secrets := config.Secrets{Signing: accord.NewSecret()}
		terms.Nodes[slices.IndexFunc(terms.Nodes, func(n wire.Node) bool { return n.Name == "tap-0" })].Key = secrets.Public()
	})
	synctest.Test(t, func(t *testing.T) {
		began, settings := time.Now(), s.config
		settings.HTTPClient = &http.Client{Transport: withoutNetwork(func(w http.ResponseWriter) {
			current := map[bool]*wire.Accord{true: first, false: s.Accord}[time.Since(began) < time.Minute]
			json.NewEncoder(w).Encode(map[string][]byte{"accord": evidence.MarshalAccord(current)})
		})}
		client := http.Client{Transport: &receipt.Transport{
			Verifier: must(receipt.NewVerifier(t.Context(), settings)),
			Base: withoutNetwork(func(w http.ResponseWriter) {
				w.Header().Set(openai.ReceiptHeader, forged.Receipt)
				w.Write(forged.Response)
			}),
		}}
		time.Sleep(25 * time.Hour)
		response := must(client.Post(s.url+paths["chat"], "application/json", bytes.NewReader(forged.Request)))
		defer response.Body.Close()
		var broken error
		if _, err := io.ReadAll(response.Body); err == nil {
			broken = errors.New("the receipt passes")
		}
		knownbug.Shows(t, broken, "passes")
	})
}
