package tap

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
)

func TestAScheduleBillsEachChoiceBeyondItsOwnEcho(t *testing.T) {
	pace := wire.Schedule{Tick: wire.Duration{Duration: time.Second}, Bytes: 4, Pace: 1}
	long := strings.Repeat("river\n", 1500)
	for _, prompts := range [][2]string{{"sea", long}, {long, "sea"}, {long, long}} {
		const body = `{"model":"m","prompt":[%q,%q],"echo":true,"n":2,"max_tokens":300}`
		q, err := openai.Parse(openai.Completions{}, fmt.Appendf(nil, body, prompts[0], prompts[1]), 1<<15)
		if err != nil {
			t.Fatal(err)
		}
		var n counts
		for choice := range uint32(4) {
			echoed := n.atPace([]byte(prompts[choice/2]), q.Shape(), pace)
			text := link.AppendNote(bytes.Repeat([]byte("word"), 100), link.EndNote(wire.Stop))
			if ended := n.atPace(text, q.Shape(), pace); echoed != 100*choice || ended != 100*choice+100 {
				t.Errorf("choice %d is billed from %d to %d", choice, echoed, ended)
			}
		}
	}
}
