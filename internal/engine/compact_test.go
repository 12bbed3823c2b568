package engine

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// stockOf returns the stock event that a compact one stands for, by the JSON library alone.
func stockOf(compact []byte) (stock []byte, ok bool) {
	var parts []jsontext.Value
	if json.Unmarshal(compact, &parts, lenient) != nil || len(parts) != 4 && len(parts) != 5 {
		return nil, false
	}
	likeliest := ""
	if len(parts) == 5 {
		likeliest = fmt.Sprintf(`,"top_logprobs":[{},{"logprob":%s}]`, []byte(parts[4]))
	}
	return fmt.Appendf(nil, `{"choices":[{"delta":{"content":%s,"reasoning":%s},"logprobs":{"content":[{"token":"token_id:%s","logprob":%s%s}]}}]}`,
		[]byte(parts[1]), []byte(parts[2]), []byte(parts[0]), []byte(parts[3]), likeliest), true
}

var compactEvents = []string{
	` [59,"W","",-2.4038803577423096]`, ` [0,"","a\n\"é\ud83d\ude00",-0.0,-9999.0]`, ` [2147483647,"語","",-1.1920928955078125e-7,0]`,
}

func TestOnlyAWholeCompactEventIsDecodedAndOnlyOnASharedConnection(t *testing.T) {
	var d eventDecoder
	for _, event := range compactEvents {
		for n := range len(event) + 1 {
			if d.decodeCompact([]byte(event[:n])) != (n == len(event)) {
				t.Errorf("%q is taken wrongly", event[:n])
			}
		}
	}
	for _, event := range []string{` [-1,"","",0]`, ` [1.5,"","",0]`, ` [1,"",0]`, ` [1,"","",null]`, ` [1,"","",1e999]`, ` [1,"","",0,0,0]`, ` [1,"","",0]]`} {
		if d.decodeCompact([]byte(event)) {
			t.Errorf("%q is taken", event)
		}
	}
	event := []byte(compactEvents[0])
	if n := testing.AllocsPerRun(100, func() { d.decodeCompact(event) }); n > 1 {
		t.Errorf("a token takes %v allocations", n)
	}
	if got := serve(t, declared(VLLM), exchange(true), nil, scripted(t, Options{}, respond(200, "data:"+string(event)+"\n\n"+ending("stop", 1)))); len(got.Text) > 0 {
		t.Errorf("a stock stream gives %q", got.Text)
	}
}

func FuzzCompactEvent(f *testing.F) {
	for _, event := range compactEvents {
		f.Add([]byte(event))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var d eventDecoder
		d.decode([]byte(strings.TrimPrefix(call(0, "left", "over"), "data:")))
		if !d.decodeCompact(data) {
			return
		}
		var want chunk
		if stock, ok := stockOf(data); !ok || json.Unmarshal(stock, &want, lenient) != nil || !reflect.DeepEqual(d.chunk, want) {
			t.Errorf("%q gives %+v, and the library %+v", data, d.chunk, want)
		}
	})
}
