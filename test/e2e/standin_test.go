package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/test/bubble"
)

// Whatever form a client asks the stand-in for, the answer must pass the tap, have a receipt and replay (P7).
// Only these requests are made, so that the draw falls on them.
func TestEveryFormOfAnswerReplays(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const (
			schema = `{"type":"object","properties":{"city":{"type":"string"},"unit":{"enum":["°C","°F"]}},"required":["city","unit"]}`
			tools  = `"tools":[{"type":"function","function":{"name":"weather","parameters":` + schema + `}}],`
		)
		c := bubble.Start(t, "--vaults=3", "--pace=500", "--samples=200", "--policy=probe=1000h")
		var answers []bubble.Answer
		for fields, want := range map[string]string{
			tools: `"name":"weather"`,
			tools + `"tool_choice":"none","top_p":0.5,"frequency_penalty":1,`:                              `"finish_reason":"stop"`,
			`"response_format":{"type":"json_schema","json_schema":{"name":"s","schema":` + schema + `}},`: `\"city\"`,
			`"reasoning_effort":"low",`: `"reasoning`,
			`"stop":[" "],`:             `"finish_reason":"stop"`, // often before any text
			`"stop":["e a","t "],`:      `"finish_reason":"stop"`,
		} {
			for _, stream := range []bool{false, true} {
				body := fmt.Sprintf(`{"model":"nano","seed":1,"stream":%t,%s"messages":[{"role":"user","content":"Hello"}]}`, stream, fields)
				answer := c.Post("tap-0", body)
				if !answer.Whole() || !strings.Contains(string(answer.Response), want) {
					t.Errorf("%s got %s", body, answer.Response)
				}
				answers = append(answers, answer)
			}
		}
		rejected := c.Post("tap-0", `{"model":"nano","response_format":{"type":"json_schema","json_schema":{"name":"s","schema":{"$ref":"#"}}},"messages":[{"role":"user","content":"Hello"}]}`)
		if rejected.Status != 400 {
			t.Errorf("a schema without a value got %d, %s", rejected.Status, rejected.Response)
		}
		c.WantClean()
		c.WantSealed(answers...)
	})
}
