package openaiclient

import (
	"reflect"
	"strings"
	"testing"
)

func chunk(text, finish string) string {
	return `data: {"object":"chat.completion.chunk","choices":[{"index":0,"delta":{"content":"` + text + `"},"finish_reason":` + finish + "}]}\n\n"
}

// An Answer skips parsing a chunk that has the same prefix as the previous one. Its twin is made to forget each
// prefix, so it parses every chunk and serves as the reference.
func FuzzChunksReadTheSameAloneAndInAStream(f *testing.F) {
	for _, text := range []string{"b", "é", `\n`, `\`, "\xff", "\t", `","role":"`, `","content":"`} {
		f.Add(chunk("a", "null") + chunk(text, "null") + chunk("c", "null"))
	}
	f.Add(chunk("a", "null") + chunk("b", `"stop"`) + chunk("c", "null"))
	f.Add(chunk("a", "null") + strings.Replace(chunk("b", "null"), "chunk", "chank", 1))
	f.Add(strings.Replace(chunk("a", "null"), "content", "reasoning_content", 1) + chunk("", "null") + chunk("b", "null"))
	f.Fuzz(func(t *testing.T, body string) {
		var a, twin Answer
		for line := range strings.Lines(body) {
			err, want := a.ReadLine([]byte(line)), twin.ReadLine([]byte(line))
			got := a
			got.chunkPrefix, twin.chunkPrefix = nil, nil
			if err != want || !reflect.DeepEqual(got, twin) {
				t.Fatalf("%q is read as %+v (%v), but alone as %+v (%v)", line, a, err, twin, want)
			}
			if err != nil {
				return
			}
		}
	})
}
