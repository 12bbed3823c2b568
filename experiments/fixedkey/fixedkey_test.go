package fixedkey

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

// agree fails the test unless this package and crypto/ed25519 give the same answer, which it returns.
func agree(t *testing.T, public, message, signature []byte) bool {
	t.Helper()
	want := ed25519.Verify(public, message, signature)
	key, err := New([32]byte(public))
	if got := err == nil && key.Verify(message, [64]byte(signature)); got != want {
		t.Fatalf("key %x, message %x, signature %x: %v, but crypto/ed25519 says %v", public, message, signature, got, want)
	}
	return want
}

func signed(seed byte, message []byte) (public, signature []byte) {
	private := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, 32))
	return private[32:], ed25519.Sign(private, message)
}

func FuzzVerifyAgreesWithTheStandardLibrary(f *testing.F) {
	for seed := range byte(20) {
		f.Add(seed, []byte("a head"), []byte{})
	}
	for bit := range 96 * 8 {
		flip := make([]byte, 96)
		flip[bit/8] = 1 << (bit % 8)
		f.Add(byte(1), []byte("a head"), flip)
	}
	f.Fuzz(func(t *testing.T, seed byte, message, flip []byte) {
		both := slices.Concat(signed(seed, message))
		for i := range min(len(flip), len(both)) {
			both[i] ^= flip[i]
		}
		if !agree(t, both[:32], message, both[32:]) && len(flip) == 0 {
			t.Error("a true signature was refused")
		}
		agree(t, both[:32], append(slices.Clone(message), 0), both[32:])
	})
}

// Implementations of Ed25519 are known to differ over points of small order, and over encodings that are not canonical.
func TestEdgeCasesAreJudgedAsByTheStandardLibrary(t *testing.T) {
	var points [][]byte
	for _, point := range []string{
		"0100000000000000000000000000000000000000000000000000000000000000", // the identity
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f", // the same, not reduced
		"0100000000000000000000000000000000000000000000000000000000000080", // the same, with a negative zero
		"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f", // of order 2
		"0000000000000000000000000000000000000000000000000000000000000000", // 4
		"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a", // 8
	} {
		encoded, _ := hex.DecodeString(point)
		points = append(points, encoded)
	}
	accepted := map[bool]int{}
	for _, key := range points {
		for _, r := range points {
			for message := range byte(16) {
				accepted[agree(t, key, []byte{message}, slices.Concat(r, make([]byte, 32)))]++
			}
		}
	}
	if len(accepted) != 2 {
		t.Errorf("the cases were all judged alike: %v", accepted)
	}

	public, signature := signed(1, nil)
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	s := signature[32:]
	slices.Reverse(s)
	order.Add(order, new(big.Int).SetBytes(s)).FillBytes(s)
	slices.Reverse(s)
	if agree(t, public, nil, signature) {
		t.Error("S was accepted with the group's order added")
	}
}

func TestATableMultipliesByAnyScalar(t *testing.T) {
	one, _ := new(edwards25519.Scalar).SetCanonicalBytes(append([]byte{1}, make([]byte, 31)...))
	scalars := []*edwards25519.Scalar{edwards25519.NewScalar()}
	for power := one; len(scalars) < 3*254; power = new(edwards25519.Scalar).Add(power, power) {
		scalars = append(scalars, power, new(edwards25519.Scalar).Subtract(power, one), new(edwards25519.Scalar).Negate(power))
	}
	random := rand.NewChaCha8([32]byte{})
	for wide := make([]byte, 64); len(scalars) < 1200; {
		random.Read(wide)
		x, _ := new(edwards25519.Scalar).SetUniformBytes(wide)
		scalars = append(scalars, x)
	}
	for _, width := range []int{keyDigit, baseDigit} {
		multiples := newTable(edwards25519.NewGeneratorPoint(), width)
		for _, x := range scalars {
			sum := edwards25519.NewIdentityPoint()
			multiples.addMultiple(sum, x)
			if sum.Equal(new(edwards25519.Point).ScalarBaseMult(x)) != 1 {
				t.Fatalf("digits of %d bits give a wrong multiple for %x", width, x.Bytes())
			}
		}
	}
}

// BenchmarkVerify takes 64 keys in turn, so that their tables do not all stay in the nearest caches.
func BenchmarkVerify(b *testing.B) {
	type head struct {
		key                        *Key
		public, message, signature []byte
	}
	heads := make([]head, 4096)
	for i := range heads {
		h := &heads[i]
		h.message = append(make([]byte, 300), byte(i), byte(i>>8))
		h.public, h.signature = signed(byte(i%64), h.message)
		h.key = heads[i%64].key
		if h.key == nil {
			h.key, _ = New([32]byte(h.public))
		}
	}
	for name, verify := range map[string]func(*head) bool{
		"tables":   func(h *head) bool { return h.key.Verify(h.message, [64]byte(h.signature)) },
		"standard": func(h *head) bool { return ed25519.Verify(h.public, h.message, h.signature) },
	} {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				if !verify(&heads[i%len(heads)]) {
					b.Fatal("refused")
				}
			}
		})
	}
}
