package privacy

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	collector "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/reports"
	"github.com/tapseal/tapseal/internal/tenant"
	"github.com/tapseal/tapseal/test/bubble"
)

// Whoever is on call reads the request log, the spans and the metrics, and they are shipped to other systems. The marker is in the
// prompt, and in every header that a gateway gets.
func TestNoMarkerReachesTheRequestLogOrASpan(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const at, traceID, parentID = "127.0.0.1:4318", "0af7651916cd43dd8448eb211c80319c", "b7ad6b7169203331"
		file := filepath.Join(t.TempDir(), "requests.log")
		c := bubble.Start(t, "--vaults=3", "--gateways=1", "--pace=2000", "--node-flag=gateway=--request-log="+file, "--node-flag=gateway=--otlp=http://"+at)
		var mu sync.Mutex
		var exported []byte // Messages of one type, joined, are one message.
		go http.Serve(must(c.Machine("collector").Listen(at)), http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			mu.Lock()
			defer mu.Unlock()
			exported = append(exported, body...)
		}))

		s, url := secrets{}, c.Node("tap-0").Public
		s.add("the marker", []byte(marker))
		text, receipt := answer(t, c.HTTP, url, question(""))
		s.add("an answer", text[:40])
		s.add("a salt", receipt.Salt[:])
		plain, ofTenant := sha256.Sum256([]byte(marker)), tenant.Of(&link.Headers{"Bearer " + marker})
		s.add("a hash that tests a guess of the key", plain[:8])
		s.add("a hash that tests a guess of the credentials", ofTenant[:8])
		var id string
		for _, parent := range []string{marker, "00-" + traceID + "-" + parentID + "-01" + marker, "00-" + traceID + "-" + parentID + "-01"} {
			request := must(http.NewRequest("POST", url+"/v1/chat/completions", strings.NewReader(question(`"stream":true,"user":"`+marker+`",`))))
			for _, name := range link.HeaderNames {
				request.Header.Set(name, "a="+marker)
			}
			request.Header.Set("Traceparent", parent)
			response := must(c.HTTP.Do(request))
			must(io.ReadAll(response.Body))
			response.Body.Close()
			id = response.Header.Get("X-Request-Id")
		}
		time.Sleep(3 * wire.BulletinEvery)

		mu.Lock()
		defer mu.Unlock()
		log := must(os.ReadFile(file))
		s.wantNoneIn(t, "the request log", log)
		s.wantNoneIn(t, "the spans", exported)
		s.wantNoneIn(t, "the gateway's metrics", []byte(must(c.Monitor("gateway-0", "/metrics"))))
		s.wantNoneIn(t, "the tap's report", must(proto.Marshal(reports.Ask(t.Context(), c.As("vault-0"), c.Names("tap")).ByTap["tap-0"])))

		var all collector.ExportTraceServiceRequest
		if err := proto.Unmarshal(exported, &all); err != nil || !bytes.Contains(log, []byte(id)) {
			t.Fatalf("%v, or %q is not in the log", err, id)
		}
		var own []byte
		parentOf := map[string]bool{} // of a span for the generation
		for _, r := range all.ResourceSpans {
			for _, span := range r.ScopeSpans[0].Spans {
				if strings.Contains(span.String(), id) && hex.EncodeToString(span.TraceId) == traceID && hex.EncodeToString(span.ParentSpanId) == parentID {
					own = span.SpanId
				}
				if span.Name == "generation" {
					parentOf[string(span.ParentSpanId)] = true
				}
			}
		}
		if own == nil || !parentOf[string(own)] {
			t.Errorf("the request has no span under its client's, or that has no child for its generation: %v", &all)
		}
	})
}
