package wire

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"testing"
)

func TestARememberedSignatureVouchesForNothingElse(t *testing.T) {
	public, private, _ := ed25519.GenerateKey(nil)
	message := []byte("a statement")
	valid := slices.Concat(public, ed25519.Sign(private, message), message)
	signs := func(b []byte) bool { return Key(b[:32]).signs(b[96:], [64]byte(b[32:96])) }

	// Every slot starts with another signature's entry, as in a node that has run for long.
	for i := range validSignatures {
		validSignatures[i].entry = Hash{1}
	}
	for range 2 { // the second time, anything that was remembered is used
		if !signs(valid) {
			t.Fatal("a valid signature was refused")
		}
		for i := range valid {
			changed := slices.Clone(valid)
			changed[i] ^= 1
			if signs(changed) {
				t.Errorf("accepted with byte %d of the key, signature and message changed", i)
			}
		}
		if signs(valid[:len(valid)-1]) || signs(append(slices.Clone(valid), 0)) {
			t.Error("accepted for a message of another length")
		}
	}
	for i := range validSignatures {
		if validSignatures[i].entry == sha256.Sum256(valid) {
			return
		}
	}
	t.Error("the valid signature was not remembered")
}
