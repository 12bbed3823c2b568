package checker

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/support/knownbug"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// The operator's proxy has a true certificate for the link, with a key that no tap serves.
func TestABypassUnderTheOperatorsOwnProxyIsProved(t *testing.T) {
	self := nodetest.New(t, nil).Self("checker-0")
	proxy := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, completion) }))
	defer proxy.Close()
	x := sendWith(t, proxy.Client(), proxy.URL, pickTemplate(nil, probeForm{}, self.Accord(), []string{"nano"}))
	if found, _ := x.examine(self.Accord(), "tap-0"); found != unreceipted {
		t.Fatalf("the probe found %s", found)
	}
	var err error
	if loadTapCertificates(self).blame("https://example.com", x.certificateKey) != evidence.ProbeBypass {
		err = errors.New("it is unproven")
	}
	knownbug.Shows(t, err, "unproven")
}
