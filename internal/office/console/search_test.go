package console

import (
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
)

func TestSearchFindsWhatItIsAskedForAndNothingElse(t *testing.T) {
	w := newWorld(30)
	w.epochs[0].Time = time.Date(2020, 3, 4, 23, 59, 59, 0, time.UTC)
	w.epochs[1].Time = time.Date(2020, 3, 5, 0, 0, 0, 0, time.UTC)
	w.epochs[19].ByByte = audit.Verdicts{Challenges: 1, Mismatch: 1}
	w.find(audit.Bypassed, "tap-1", 1, time.Hour)
	w.find(audit.TapReturned, "tap-12", 1, 2*time.Hour)
	w.findings[0].Exhibit.Probes[0].Response = audit.Hash{0xab, 0xcd, 0xef, 0x01, 0x23}
	c := w.console(t, Options{})
	a := c.self.Accord()
	tap, _ := a.Node("tap-3")
	const mismatch, bypass = "/findings/mismatch/operator/20", "/findings/bypassed/tap-1/1"
	for query, want := range map[string][]string{
		"7":                       {"/epochs/7"},
		" Epoch  20 ":             {"/epochs/20", mismatch},
		"epoch 31":                nil,
		"2020-03-04":              {"/epochs/1"},
		"5 March 2020":            {"/epochs/2"},
		"mismatch/operator/20":    {mismatch},
		"mismatch":                {mismatch},
		"violation":               {bypass, mismatch},
		"tap-1":                   {"/links/tap-1?period=all", bypass},
		"Outage tap-12":           {"/findings/tap-returned/tap-12/1"},
		"outage tap-1":            nil,
		"nano":                    {"/models/nano"},
		"abcdef0123":              {bypass},
		"abcdef0":                 nil,
		"":                        nil,
		"?":                       nil,
		w.epochs[8].Root.String(): {"/epochs/9"},
		strings.ToUpper(w.epochs[8].Root.String()[:12]): {"/epochs/9"},
		a.ID().String():                {"/accord"},
		hex.EncodeToString(tap.Key[:]): {"/accord"},
		a.Models[0].Digest().String():  {"/models/nano"},
	} {
		var got []string
		for _, r := range get[SearchResults](t, c, "/search?q="+url.QueryEscape(query)).Results {
			got = append(got, r.Page)
		}
		if !slices.Equal(got, want) {
			t.Errorf("%q finds %v, want %v", query, got, want)
		}
	}
}

func TestSearchRefusesAWholeReceiptAndAnUnsignedRelease(t *testing.T) {
	c := newWorld(0).console(t, Options{})
	var receipt audit.Receipt
	receipt.Release.Lane.Tap, receipt.Release.Signer = "tap-0", "tap-0"
	whole := string(receipt.Append(nil))
	for query, want := range map[string]string{
		whole:                         "takes no whole receipt",
		fmt.Sprint("receipt ", whole): "takes no whole receipt",
		releasePrefix + base64.RawURLEncoding.EncodeToString(audit.Marshal(&receipt.Release)): "No tap of this accord signed",
	} {
		page := c.do("GET", "/search?q="+url.QueryEscape(query), "")
		if body := page.Body.String(); page.Code != http.StatusBadRequest || !strings.Contains(body, want) || strings.Contains(body, whole) {
			t.Errorf("%.30s gives the status %d, and\n%s", query, page.Code, body)
		}
	}
}
