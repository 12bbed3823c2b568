package main

import (
	"path/filepath"
	"regexp"
	"testing"
)

// P1 then holds whatever the server does, since all that it is given of an answer has been committed.
func TestWhatWritesToClientsCanReachNoUncommittedByte(t *testing.T) {
	uncommitted := regexp.MustCompile(`\blink\.(Piece|Frame)\b|\bopenai\.\w*Encoder\b|[dD](ialect)?\.NewEncoder\b|core/tap\b`)
	for _, p := range list(t, core+"api") {
		for _, name := range p.GoFiles {
			if found := uncommitted.Find(read(t, filepath.Join(p.Dir, name))); found != nil {
				t.Errorf("api/%s has %s", name, found)
			}
		}
	}
}
