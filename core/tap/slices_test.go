package tap

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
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

func TestLargerPromptsLeaveRoomOnTheLinkForSmallerOnes(t *testing.T) {
	var q slicing
	for _, size := range []int{8 << 20, 270_000} {
		n, x := 0, &link.Exchange{Request: link.Request{Prompt: make([]byte, size)}}
		for ; q.fits(size, 0); n++ {
			q.add(x, link.Transcript{})
		}
		if n*size < 30<<20 || q.bytes > link.MaxSliced {
			t.Errorf("%d prompts of %d bytes fit", n, size)
		}
	}
	if !q.fits(link.SliceSize, 0) {
		t.Error("a chat does not fit")
	}
}

func TestOneClientsPromptsLeaveRoomOnTheLinkForAnothersLargest(t *testing.T) {
	for _, size := range []int{8 << 20, 270_000} {
		var q slicing
		for heavy := 2; heavy > 0; heavy-- {
			for x := (&link.Exchange{Request: link.Request{Prompt: make([]byte, size)}}); q.fits(size, heavy); {
				q.add(x, link.Transcript{})
			}
			if !q.fits(8<<20, heavy-1) {
				t.Errorf("prompts of %d bytes have taken %d", size, q.bytes)
			}
		}
	}
}
