package engine

import (
	"bytes"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// usualEvents are those for which the library must not be needed, besides the recordings' tokens.
var usualEvents = []string{
	`{"choices":[{"delta":{"content":"a\n\"\\ é \u4e16\ud83d\ude00"},"logprobs":{"content":[{"token":"世","logprob":-1e-7,"bytes":null,"top_logprobs":[]}]}}]}`,
	`{"choices":[{"delta":{"tool_calls":[{"index":1,"id":"c","type":"function","function":{"name":null,"arguments":"{\""}}]}}]}`,
	`{"choices":[{"delta":{"role":null,"reasoning_content":"a","tool_calls":null},"finish_reason":null,"matched_stop":null}],"usage":null}`,
	`{"choices":[{"logprobs":{"content":[{"id":1,"top_logprobs":[{"id":2},{"id":3},{"id":4},{"id":5}]},{"id":6,"top_logprobs":[{"id":7}]}]}}]}`,
	`{"usage":{"completion_tokens_details":{"reasoning_tokens":2,"a":[true,false,{}]},"prompt_tokens_details":{"cached_tokens":3}}}`,
}

func eventsOf(stream []byte) (events [][]byte) {
	for line := range bytes.Lines(stream) {
		if data, ok := bytes.CutPrefix(bytes.TrimSpace(line), []byte("data:")); ok {
			events = append(events, data)
		}
	}
	return events
}

func allUsualEvents(t testing.TB) (events [][]byte) {
	for _, engine := range []string{LlamaCpp, VLLM} {
		recorded, err := os.ReadFile(recordings[engine])
		if err != nil {
			t.Fatal(err)
		}
		all := eventsOf(recorded)
		events = append(events, all[:2]...)
	}
	for _, event := range usualEvents {
		events = append(events, []byte(event))
	}
	return events
}

// wantAsLibrary checks that the decoder gives what the library does, and reports whether it did so by itself.
func wantAsLibrary(t *testing.T, d *eventDecoder, event []byte) (byHand bool) {
	t.Helper()
	want := new(chunk)
	if json.Unmarshal(event, want, lenient) != nil {
		want = nil
	}
	got := d.decode(event)
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%q gives %+v, want %+v", event, got, want)
	}
	return got == &d.chunk
}

func TestUsualEventsAreDecodedByHandAndAsTheLibraryWouldAfterAnyEdit(t *testing.T) {
	d := new(eventDecoder)
	for _, event := range allUsualEvents(t) {
		if !wantAsLibrary(t, d, event) {
			t.Errorf("the library was needed for %s", event)
		}
		for at := range event {
			wantAsLibrary(t, d, event[:at])
			for _, b := range []string{"", " ", `"`, `\`, ",", ":", "{", "}", "[", "]", "0", "-", ".", "e", "\x00", "\xff", "9999999999"} {
				wantAsLibrary(t, d, slices.Concat(event[:at], []byte(b), event[at:]))
				wantAsLibrary(t, d, slices.Concat(event[:at], []byte(b), event[at+1:]))
			}
		}
	}
}

// valuesOf returns JSON for a type. Between them, the values set each member, and repeat it with each other value.
func valuesOf(of reflect.Type, depth int) (values []string) {
	switch {
	case of.Kind() == reflect.Pointer:
		return valuesOf(of.Elem(), depth)
	case of.Kind() == reflect.Struct && depth < 6:
		for field := range of.Fields() {
			name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			inner := valuesOf(field.Type, depth+1)
			for _, value := range inner {
				values = append(values, fmt.Sprintf(`{%q:%s}`, name, value))
				for _, other := range []string{inner[0], inner[len(inner)-2], "null"} {
					values = append(values, fmt.Sprintf(`{%q:%s,%[1]q:%[3]s}`, name, value, other))
				}
			}
		}
		return append(values, "{}", "null")
	case of.Kind() == reflect.Slice && of != reflect.TypeFor[jsontext.Value]():
		for _, value := range valuesOf(of.Elem(), depth) {
			values = append(values, "["+value+"]")
		}
		return append(values, "[{},{}]", "[]", "null")
	}
	return []string{"7", `"a"`, "null"}
}

func TestEveryMemberOfAChunkIsDecodedAsTheLibraryWould(t *testing.T) {
	d := new(eventDecoder)
	for _, event := range valuesOf(reflect.TypeFor[chunk](), 0) {
		wantAsLibrary(t, d, []byte(event))
	}
}

func FuzzEventsAreDecodedAsTheLibraryWould(f *testing.F) {
	for _, event := range allUsualEvents(f) {
		f.Add(event)
	}
	for _, event := range eventsOf([]byte(hello + call(0, "f", "{}") + ending("stop", 1))) {
		f.Add(event)
	}
	f.Fuzz(func(t *testing.T, event []byte) { wantAsLibrary(t, new(eventDecoder), event) })
}
