package archive

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// lostReplies is a store whose writes take effect, and then report a failure.
type lostReplies struct{ Store }

func (s lostReplies) Create(ctx context.Context, name string, data []byte) error {
	return errors.Join(s.Store.Create(ctx, name, data), errors.New("the reply was lost"))
}

// unlisted is a store whose listings are out of date.
type unlisted struct{ Store }

func (unlisted) List(context.Context) ([]string, error) { return nil, nil }

func TestOnlyWhatVerifiesIsWrittenAndOneBadDocumentHoldsUpNoOther(t *testing.T) {
	// Each document's right content is its name.
	doc := func(name, fetched string) document {
		return document{name,
			func(context.Context) ([]byte, error) { return []byte(fetched), nil },
			func(_ context.Context, data []byte) error {
				if string(data) != name {
					return errUnsound
				}
				return nil
			}}
	}
	documents := []document{doc("a", "forged"), doc("b", "b"), doc("c", "c")}
	for _, loseReplies := range []bool{false, true} {
		store, err := Open(t.TempDir(), audit.Hash{})
		if err != nil {
			t.Fatal(err)
		}
		a := &archiver{self: nodetest.New(t, nil).Self("office-0"), store: store, listed: map[string]bool{}, sound: map[string]bool{}}
		if loseReplies {
			a.store = lostReplies{store}
		}
		for range 3 {
			err = a.pass(t.Context(), documents)
		}
		names, _ := store.List(t.Context())
		if !errors.Is(err, errUnsound) || !slices.Equal(names, []string{"b", "c"}) || !a.sound["b"] || a.missing.Load() != 1 || a.unsound.Load() != 0 {
			t.Errorf("losing replies %t: %v; it holds %v, with %d missing and %d unsound", loseReplies, err, names, a.missing.Load(), a.unsound.Load())
		}

		a.store = unlisted{store}
		err = a.pass(t.Context(), []document{doc("c", "c"), doc("d", "d")})
		if !errors.Is(err, fs.ErrExist) || !a.sound["d"] {
			t.Errorf("after a name that was taken: %v, and the next was written: %t", err, a.sound["d"])
		}
	}
}

func TestAMistakenPlaceIsRefusedAtTheStart(t *testing.T) {
	for _, place := range []string{
		"https://s3.example/bucket", "s3://", "s3://key:secret@bucket", "s3://bucket?endpiont=http://a", "s3://bucket?endpoint=s3.example:9000", "s3://bucket?endpoint=http://a/bucket",
	} {
		if _, err := Open(place, audit.Hash{}); err == nil {
			t.Errorf("%s was accepted", place)
		}
	}
}
