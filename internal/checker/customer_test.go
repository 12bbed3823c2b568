package checker

import (
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestBuiltInProbesUseTheFieldsThatCustomersDo(t *testing.T) {
	if longtest.Race() && testing.Short() { // It has one goroutine.
		longtest.Only(t)
	}
	for _, accepts := range [][]wire.Feature{nil, slices.Concat(wire.Features, wire.TaskFeatures)} {
		a := nodetest.New(t, nil, func(terms *wire.Terms) {
			terms.Models[0].Accepts, terms.Policy = accepts, accord.DefaultPolicy(time.Hour, 100, time.Minute)
		}).Accord
		m, unseen := &a.Latest().Models[0], map[string]bool{}
		for field := range strings.FieldsSeq(`"temperature" "seed" "top_p" "stop" "system" "assistant" "instructions" "tools"
			"tool_choice" "input_schema" "response_format" "logit_bias" "max_completion_tokens" "max_tokens":1024
			"image_url" "input_image" "media_type"`) {
			unseen[field] = true
		}
		for range 10_000 {
			template := pickTemplate(nil, randomForm(), a, []string{m.Name})
			if q, err := template.api.parse(template.Body); err != nil || q.CheckFeatures(m) != nil {
				t.Fatalf("a tap would refuse %s", template.Body)
			}
			maps.DeleteFunc(unseen, func(field string, _ bool) bool { return strings.Contains(string(template.Body), field) })
		}
		if accepts != nil && len(unseen) > 0 {
			t.Errorf("no probe has any of %v", unseen)
		}
	}
}

func fingerprint(h *tls.ClientHelloInfo) string {
	return fmt.Sprint(h.CipherSuites, h.Extensions, h.SupportedCurves, h.SupportedPoints, h.SignatureSchemes, h.SupportedProtos,
		h.SupportedVersions)
}

// capturedFingerprint returns that of the handshake which the real library sent.
func capturedFingerprint(t *testing.T, l *library) (found string) {
	hello, err := hellos.ReadFile("hellos/" + l.hello)
	if err != nil {
		t.Fatal(err)
	}
	client, server := net.Pipe()
	defer server.Close()
	go func() { client.Write(hello); io.Copy(io.Discard, client) }()
	tls.Server(server, &tls.Config{GetConfigForClient: func(h *tls.ClientHelloInfo) (*tls.Config, error) {
		found = fingerprint(h)
		return nil, errors.New("that is enough")
	}}).Handshake()
	return found
}

// tunnelling returns a proxy that wants a password, and takes every tunnel to one address.
func tunnelling(t *testing.T, address string) *url.URL {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		far, err := net.Dial("tcp", address)
		if err != nil || r.Host != "example.com:443" || r.Header.Get("Proxy-Authorization") != "Basic YTpi" {
			t.Errorf("the proxy got %s for %s, with %v: %v", r.Method, r.Host, r.Header, err)
			return
		}
		near, _, _ := http.NewResponseController(w).Hijack()
		io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { io.Copy(near, far); near.Close() }()
		io.Copy(far, near)
		far.Close()
	}))
	t.Cleanup(proxy.Close)
	return &url.URL{Scheme: "http", User: url.UserPassword("a", "b"), Host: proxy.Listener.Addr().String()}
}

func TestAProbeHasItsLibrarysHandshakeAndKnowsItsTapOnAnOldConnection(t *testing.T) {
	b := newBench(t)
	for _, l := range libraries {
		var signed atomic.Bool
		link := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if statement := api.ConnectionOf(r.TLS.Version, r.TLS.ExportKeyingMaterial); !signed.Swap(true) {
				b.Sign(statement, "tap-0")
				w.Header().Set(openai.ConnectionHeader, base64.RawURLEncoding.EncodeToString(wire.Marshal(statement)))
			}
			body, _ := io.ReadAll(r.Body)
			w.Write(body)
		}))
		handshakes := make(chan string, 3)
		link.TLS = &tls.Config{GetConfigForClient: func(h *tls.ClientHelloInfo) (*tls.Config, error) {
			handshakes <- fingerprint(h)
			return nil, nil
		}}
		link.StartTLS()
		defer link.Close()
		base := link.Client().Transport.(*http.Transport)
		base.DialContext, base.Proxy = new(net.Dialer).DialContext, http.ProxyURL(tunnelling(t, link.Listener.Addr().String()))

		s := &sender{accord: func() *wire.Accord { return b.Accord }}
		template := probeTemplate{Body: []byte(randomWords(10_000)), customer: newCustomer(base, "https://example.com", l)}
		for range 3 {
			x := s.send(t.Context(), "https://example.com", template, time.Minute)
			if string(x.response) != string(template.Body) || !x.reachedTap(b.Accord) || x.certificateKey == (wire.Hash{}) {
				t.Errorf("as %s: status %d, the statement %v, and the error %v", l.agent, x.status, x.signed, x.err)
			}
		}
		if len(handshakes) != 1 {
			t.Fatalf("as %s, there were %d handshakes", l.agent, len(handshakes))
		}
		if got := <-handshakes; l.hello != "" && got != capturedFingerprint(t, l) {
			t.Errorf("as %s, the handshake is\n%s, and not\n%s", l.agent, got, capturedFingerprint(t, l))
		}
	}
}

func TestNoProbeUsesAConnectionFromBeforeTheLastEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var idle idleCustomers
		born, reused := map[*customer]time.Time{}, 0
		for range 500 {
			c, giveBack := idle.take(new(http.Transport), "http://link", probeTemplate{}, 3*time.Second)
			giveBack()
			if born[c].IsZero() {
				born[c] = time.Now()
			} else {
				reused++
			}
			if time.Since(born[c]) >= 3*time.Second {
				t.Fatalf("a connection is used after %v", time.Since(born[c]))
			}
			time.Sleep(time.Second)
		}
		if reused == 0 {
			t.Error("no connection is used twice")
		}
	})
}
