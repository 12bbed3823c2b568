package placement

import (
	"context"
	"io"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/proto/fleetpb"
)

// Whatever a prompt holds, the next call looks first for a fingerprint that it left, unless that has another salt.
func FuzzMarks(f *testing.F) {
	f.Add([]byte(`{"messages":[{"role":"user","content":"Hello"}`))
	f.Add([]byte(`{"tools":[{"role":"assistant"}],"messages":[{"role":"assistant"},{"role":"assistant"}`))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, start []byte) {
		first := FingerprintsOf(&link.Request{Prompt: slices.Concat(start, []byte("}]}"))})
		next := link.Request{Prompt: slices.Concat(start, []byte(`},{"role":"assistant"},{"role":"user"}]}`))}
		for _, salt := range []string{"", "salt"} {
			next.Cache.Salt = []byte(salt)
			if found := slices.Contains(first.Leaves, FingerprintsOf(&next).Earlier[0]); found != (salt == "") {
				t.Errorf("with the salt %q, found is %t", salt, found)
			}
		}
	})
}

func TestAFullBucketForgetsTheMarkThatWasLeftLongestAgo(t *testing.T) {
	var table Table
	s := table.Server("a")
	for _, n := range []Fingerprint{1, 2, 3, 4, 5, 6, 7, 8, 1, 9} {
		table.Begin(s, &Fingerprints{Leaves: []Fingerprint{n << 32}})
	}
	for n := Fingerprint(1); n <= 9; n++ {
		if kept := table.Find(n<<32) == s.ID; kept != (n != 2) {
			t.Errorf("fingerprint %d is kept: %t", n, kept)
		}
	}
}

func TestAnotherGatewaysExchangesCountOnlyWhileItIsHeard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ours, theirs Table
		want := func(exchanges int) {
			t.Helper()
			synctest.Wait()
			if got := ours.Server("a").Load().Exchanges(); got != exchanges {
				t.Errorf("the load is %d, want %d", got, exchanges)
			}
		}
		fingerprints := FingerprintsOf(new(link.Request))
		ours.Begin(ours.Server("a"), &fingerprints)
		theirs.Begin(theirs.Server("a"), &fingerprints)
		ctx, cut := context.WithCancel(t.Context())
		wire := make(chan *fleetpb.News)
		go theirs.Tell(ctx, func(n *fleetpb.News) error { wire <- n; return nil })
		go ours.Hear(func() (*fleetpb.News, error) {
			select {
			case n := <-wire:
				return n, nil
			case <-ctx.Done():
				return nil, io.EOF
			}
		})
		want(2)
		theirs.Begin(theirs.Server("a"), &fingerprints)
		want(3)
		theirs.End(theirs.Server("a"), &fingerprints)
		want(2)
		cut()
		want(1)
	})
}
