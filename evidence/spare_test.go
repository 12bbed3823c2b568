package evidence

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
)

// Whoever adds a kind to this list must know who would make it again after a restore.
func TestEveryKindOfFactHasASpareUnlessItIsMadeAgain(t *testing.T) {
	madeAgain := []wire.Fact{new(wire.LaneClaim), new(wire.Attestation), new(wire.Cosignature), new(wire.Lapse), new(Watch), new(ProbeReport)}
	for _, empty := range factConstructors {
		f := empty()
		if listed := slices.ContainsFunc(madeAgain, func(g wire.Fact) bool { return g.Kind() == f.Kind() }); NeedsSpare(f) == listed {
			t.Errorf("a %s needs a spare: %t", f.Kind(), listed)
		}
	}
}

func FuzzParseSpare(f *testing.F) {
	f.Add(wire.Marshal(&Note{Ciphertext: []byte("a note")}), []byte("a bundle"))
	f.Fuzz(func(t *testing.T, data, bundle []byte) {
		_, _, _ = ParseSpare(append([]byte(archiveSpare), data...))
		_, plain := ParseFact(data)
		if _, got, err := ParseSpare(SpareWithBundle(data, bundle)); (err == nil) != (plain == nil) || !bytes.Equal(got, bundle) {
			t.Errorf("it gives %q, %v", got, err)
		}
	})
}
