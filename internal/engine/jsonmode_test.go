package engine

import (
	"testing"

	"github.com/tapseal/tapseal/core/wire"
)

func TestJSONModeBesideToolsGivesTheServersOwnWords(t *testing.T) {
	m := new(wire.Model)
	m.Engine = LlamaCpp
	const tools, rest = `"tools":[{"type":"function","function":{"name":"f"}}],`, `"response_format":{"type":"json_object"},"messages":[]}`
	if !Fits(m, []byte("{"+tools+rest), []byte("It is sunny.")) {
		t.Error("an answer in words is refused, though no grammar applied")
	}
	if Fits(m, []byte("{"+rest), []byte("It is sunny.")) {
		t.Error("with no tools, words pass for an object")
	}
}
