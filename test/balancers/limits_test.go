package balancers

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"net/http/httptrace"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/harness"
)

// Each proxy has limits of its own, whose defaults are below what a link allows.
func TestNoExampleIsStricterThanALink(t *testing.T) {
	eachAtOnce(t, []setUp{haproxy, nginxStream, nginxHTTPS, traefikStream, traefikHTTPS}, func(t *testing.T, c *harness.Cluster, url string) {
		const beyondAMinute = 70 * time.Second
		authority, err := os.ReadFile(filepath.Join(c.Dir, "ca.pem"))
		if err != nil {
			t.Fatal(err)
		}
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(authority)
		newClient := func(second bool) *http.Client {
			transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: second}
			t.Cleanup(transport.CloseIdleConnections)
			return &http.Client{Transport: transport}
		}
		ask := func(what string, client *http.Client, request *http.Request, pause time.Duration) bool {
			response, err := client.Do(request)
			if err != nil {
				t.Errorf("%s: %v", what, err)
				return false
			}
			defer response.Body.Close()
			time.Sleep(pause)
			_, err = io.Copy(io.Discard, response.Body)
			if err != nil || response.StatusCode != http.StatusOK {
				t.Errorf("%s: %s, %v", what, response.Status, err)
			}
			return err == nil
		}
		post := func(body io.Reader) *http.Request {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, url+"/v1/embeddings", body)
			return request
		}
		var all sync.WaitGroup
		all.Go(func() {
			ask("a paused reader", newClient(false), post(strings.NewReader(`{"model":"nano","input":["a"`+strings.Repeat(`,"a"`, 2047)+"]}")), beyondAMinute)
		})
		all.Go(func() {
			body, upload := io.Pipe()
			go func() {
				for began := time.Now(); time.Since(began) < beyondAMinute; time.Sleep(time.Second) {
					_, _ = io.WriteString(upload, strings.Repeat(" ", 64<<10))
				}
				_, _ = io.WriteString(upload, `{"model":"nano","input":"a"}`)
				upload.Close()
			}()
			ask("a slow upload", newClient(false), post(body), 0)
		})
		all.Go(func() {
			client, connections := newClient(true), 0
			ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
				if !info.Reused {
					connections++
				}
			}})
			request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url+"/v1/models", nil)
			request.Header.Set("Cookie", strings.Repeat("a", 12_000))
			for i := 0; i < 1100 && !t.Failed() && ask("a long header", client, request, 0); i++ {
			}
			if connections != 1 {
				t.Errorf("1,100 requests took %d connections, and Python's client loses its streams with each", connections)
			}
		})
		all.Wait()
	})
}

// A proxy that ends TLS takes a connection for idle once its kernel has the answer. If it then closed that, a paused
// client's next frame would cause a reset, and lose the rest.
func TestNoExampleClosesOnAReaderWhoseAnswerIsInTheKernel(t *testing.T) {
	eachAtOnce(t, []setUp{nginxHTTPS, traefikHTTPS}, func(t *testing.T, c *harness.Cluster, url string) {
		authority, err := os.ReadFile(filepath.Join(c.Dir, "ca.pem"))
		if err != nil {
			t.Fatal(err)
		}
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(authority)
		transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}
		defer transport.CloseIdleConnections()
		reused := false
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { reused = info.Reused }})
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url+"/v1/models", nil)
		for _, pause := range []time.Duration{0, 190 * time.Second} { // Traefik's default is the longer, at three minutes.
			time.Sleep(pause)
			response, err := transport.RoundTrip(request)
			if err != nil {
				t.Fatal(err)
			}
			_, _ = io.Copy(io.Discard, response.Body)
			response.Body.Close()
		}
		if !reused {
			t.Error("the proxy has closed the connection")
		}
	})
}
