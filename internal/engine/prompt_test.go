package engine

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/engine/placement"
)

// BenchmarkAgentsCall is all that the adapter does with a prompt of 270 KB before it sends it.
func BenchmarkAgentsCall(b *testing.B) {
	code, err := os.ReadFile("stop.go")
	if err != nil {
		b.Fatal(err)
	}
	tool := `{"type":"function","function":{"name":"f","description":"` + strings.Repeat("Read it. ", 200) +
		`","parameters":{"type":"object","properties":{"path":{"type":"string"},"lines":{"type":"integer"}}}}}`
	turn := fmt.Sprintf(`,{"role":"assistant","content":"","tool_calls":[{"id":"c","type":"function","function":`+
		`{"name":"f","arguments":"{\"path\":\"a\"}"}}]},{"role":"tool","content":%s,"tool_call_id":"c"}`,
		openai.AppendString(nil, code))
	x := &link.Exchange{Request: link.Request{Temperature: 1, Stream: true}}
	x.Prompt = fmt.Appendf(nil, `{"tools":[%s%s],"messages":[{"role":"user","content":"Go on."}%s]}`,
		strings.Repeat(tool+",", 11), tool, strings.Repeat(turn, 246_000/len(turn)))
	for _, name := range []string{VLLM, LlamaCpp} {
		for _, work := range []uint64{0, 1} {
			b.Run(fmt.Sprintf("%s/nonce=%d", name, work), func(b *testing.B) {
				for b.Loop() {
					placement.FingerprintsOf(&x.Request)
					salted, err := withNonce(x, &wire.Profile{TokenWork: work})
					if err == nil {
						_, err = dialects[name].forGateway().request(salted, "m", 1, 100)
					}
					if err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
