package checker

import (
	"bytes"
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

// These show bugs that are open. docs/known-issues.md describes each.

func TestBuiltInProbesUseTheFieldsThatCustomersDo(t *testing.T) {
	a, broken := nodetest.New(t, nodetest.Counts{wire.Tap: 1}).Accord, errors.New("no probe has a temperature")
	for range 1000 {
		if bytes.Contains(pickTemplate(nil, randomForm(), a, []string{"nano"}).Body, []byte(`"temperature"`)) {
			broken = nil
		}
	}
	knownbug.Shows(t, broken, "no probe has")
}

func TestAFalseCertificateFramesNobody(t *testing.T) {
	stranger := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		io.WriteString(w, `{"choices":[{"message":{"content":"Hello"}}]}`)
	}))
	defer stranger.Close()
	a, s := nodetest.New(t, nodetest.Counts{wire.Tap: 1}).Accord, &sender{transport: stranger.Client().Transport}
	x := s.send(t.Context(), stranger.URL, pickTemplate(nil, probeForm{}, a, []string{"nano"}), time.Minute)
	var broken error
	if found, _ := x.examine(a, "tap-0"); found == unreceipted && blame(stranger.URL) == evidence.ProbeBypass {
		broken = errors.New("a key that the accord never named accuses the operator")
	}
	knownbug.Shows(t, broken, "accuses the operator")
}
