package tap

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/gateway"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestEverySlicedPromptArrivesWholeThoughSmallerOnesNeverStop(t *testing.T) {
	var q slicing
	var arriving gateway.Arriving
	hashed := *link.NewTranscript(nodetest.New(t, nil).Accord, new(link.Exchange))
	random, sent := rand.NewChaCha8([32]byte{}), map[uint64][]byte{}
	for number := uint64(1); number == 1 || sent[1] != nil; number++ {
		size := link.SliceSize + 1 + rand.New(random).IntN(3*link.SliceSize)
		if number == 1 {
			size = 2 << 20
		} else if q.sent > 16<<20 {
			t.Fatal("the first prompt starves")
		}
		sent[number] = make([]byte, size)
		random.Read(sent[number])
		arriving.Awaits(q.add(&link.Exchange{Number: number, Request: link.Request{Prompt: sent[number]}}, hashed))
		x, err := arriving.Add(canon.Encode(new(q.next()).Code))
		if err != nil || x != nil && (!bytes.Equal(x.Prompt, sent[x.Number]) || x.Hashed == nil) {
			t.Fatalf("a prompt has changed: %v", err)
		} else if x != nil {
			delete(sent, x.Number)
		}
	}
	if sent[2] != nil {
		t.Error("the second prompt has waited for the first")
	}
}

var maxBodies = []int{8 << 20, 32 << 20, wire.MaxBody}

func TestLargerPromptsLeaveRoomOnTheLinkForSmallerOnes(t *testing.T) {
	for _, largest := range maxBodies {
		var q slicing
		for _, size := range []int{largest, 270_000} {
			n, x := 0, &link.Exchange{Request: link.Request{Prompt: make([]byte, size)}}
			for ; q.fits(size, 0, largest); n++ {
				q.add(x, link.Transcript{})
			}
			if n*size < 30<<20 || q.bytes > link.MaxSliced(largest) {
				t.Errorf("%d prompts of %d bytes fit", n, size)
			}
		}
		if !q.fits(link.SliceSize, 0, largest) {
			t.Error("a chat does not fit")
		}
	}
}

func TestOneClientsPromptsLeaveRoomOnTheLinkForAnothersLargest(t *testing.T) {
	for _, largest := range maxBodies {
		for _, size := range []int{largest, 270_000} {
			var q slicing
			for heavy := 2; heavy > 0; heavy-- {
				for x := (&link.Exchange{Request: link.Request{Prompt: make([]byte, size)}}); q.fits(size, heavy, largest); {
					q.add(x, link.Transcript{})
				}
				if q.bytes == 0 || !q.fits(largest, heavy-1, largest) {
					t.Errorf("prompts of %d bytes have taken %d", size, q.bytes)
				}
			}
		}
	}
}
