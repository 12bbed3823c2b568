package rules

import (
	"bytes"
	"testing"

	"github.com/tapseal/tapseal/core/canon"
)

func FuzzBacklog(f *testing.F) {
	f.Add(append([]byte{backlogForm}, canon.Encode((&backlog{{1}, {1, 2}}).code)...))
	f.Fuzz(func(t *testing.T, value []byte) {
		if b := parseBacklog(value); b != nil && !bytes.Equal(canon.Encode(b.code), value[1:]) {
			t.Errorf("%x has a second encoding", b)
		}
	})
}
