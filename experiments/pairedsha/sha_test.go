package pairedsha

import (
	"crypto/sha256"
	"encoding"
	"math/rand/v2"
	"testing"
)

// onEachProcessor runs a test with the assembly, if this processor can, and without it.
func onEachProcessor(t *testing.T, test func(*testing.T)) {
	if paired {
		t.Run("paired", test)
		paired = false
		defer func() { paired = true }()
	}
	t.Run("plain", test)
}

func TestEveryLengthAtEveryOffsetGivesTheLibrarysSum(t *testing.T) {
	onEachProcessor(t, func(t *testing.T) {
		input := make([]byte, 64+MaxCopied+130)
		rand.NewChaCha8([32]byte{}).Read(input)
		var b Batch
		for held := range 64 {
			for end := held; end <= len(input); end++ {
				var sums [3][32]byte
				written, summed := Start(input[:held]), Start(input[:held])
				b.Write(&written, input[held:end])
				b.Sum(&sums[0], &summed, input[held:end])
				b.Sum(&sums[1], &written, nil)
				b.Hash(&sums[2], input[:end])
				b.Flush()
				if want := sha256.Sum256(input[:end]); sums != [3][32]byte{want, want, want} {
					t.Fatalf("%d bytes after %d: %x", end-held, held, sums)
				}
			}
		}
	})
}

func TestAnyOrderOfCallsLeavesTheLibrarysStates(t *testing.T) {
	onEachProcessor(t, func(t *testing.T) {
		noise := make([]byte, 4*maxAtOnce)
		rand.NewChaCha8([32]byte{1}).Read(noise)
		var b Batch
		for seed := range uint64(2000) {
			r := rand.New(rand.NewPCG(seed, 0))
			states, inputs := [3]State{empty, empty, empty}, [3][]byte{}
			var got, want [20][32]byte
			for step := range got {
				i, size := r.IntN(3), r.IntN([]int{8, 70, 200, 600, 600, 3 * maxAtOnce}[r.IntN(5+int(seed%50/49))])
				input := noise[r.IntN(maxAtOnce):][:size]
				given := input
				if size <= MaxCopied {
					given = append([]byte(nil), input...)
				}
				if r.IntN(2) == 0 {
					b.Write(&states[i], given)
					inputs[i] = append(inputs[i], input...)
				} else {
					b.Sum(&got[step], &states[i], given)
					want[step] = sha256.Sum256(append(inputs[i], input...))
				}
				if size <= MaxCopied {
					clear(given)
				}
			}
			b.Flush()
			for i, input := range inputs {
				h := sha256.New()
				h.Write(input)
				if state, _ := h.(encoding.BinaryMarshaler).MarshalBinary(); State(state) != states[i] || got != want {
					t.Fatalf("seed %d: state %d or a sum differs", seed, i)
				}
			}
		}
	})
}
