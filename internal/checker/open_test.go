package checker

import (
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/support/knownbug"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// The operator's proxy has the link's true certificate, and no probe has ever had a connection to the tap itself.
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

func TestAProbeThatNamesCurlDoesNotShakeHandsLikeGo(t *testing.T) {
	a, handshakes := newBench(t).Accord, make(chan string, 2)
	link := httptest.NewUnstartedServer(http.NotFoundHandler())
	link.TLS = &tls.Config{GetConfigForClient: func(h *tls.ClientHelloInfo) (*tls.Config, error) {
		handshakes <- fingerprint(h)
		return nil, nil
	}}
	link.StartTLS()
	defer link.Close()
	for _, agent := range []string{"curl/8", "OpenAI/Go 3"} {
		c := newCustomer(link.Client().Transport.(*http.Transport), link.URL, libraryOf(agent))
		s := &sender{accord: func() *wire.Accord { return a }}
		if x := s.send(t.Context(), link.URL, probeTemplate{customer: c}, time.Minute); x.err != nil {
			t.Fatal(x.err)
		}
	}
	var err error
	if curl, plain := <-handshakes, <-handshakes; curl == plain {
		err = errors.New("it has Go's handshake")
	}
	knownbug.Shows(t, err, "Go's handshake")
}
