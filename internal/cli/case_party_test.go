package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/tapseal/tapseal/internal/office/cases"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestAPartyWaitsForItsTurnAtTheConsole(t *testing.T) {
	t.Parallel()
	var calls atomic.Int32
	console := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if calls.Add(1) == 1 {
			w.WriteHeader(http.StatusTooManyRequests)
		}
		io.WriteString(w, "{}")
	}))
	defer console.Close()
	p := party{partyFlags: partyFlags{As: "operator", Console: console.URL}}
	p.accord = nodetest.New(t, nodetest.Counts{}).Accord
	if err := p.post(t.Context(), "/docket", "pass", new(cases.Pass), new(cases.Docket)); err != nil {
		t.Error(err)
	}
}
