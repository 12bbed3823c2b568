package recovery

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// A holder can hand back only what the replica gave it.
func FuzzOpenBookmark(f *testing.F) {
	a, secret := nodetest.New(f, nil).Accord, wire.Key{1}
	lane := LaneEnd{Lane: wire.LaneID{Tap: "tap-0", Number: 2}, Tag: wire.LaneTag{3}, Size: 4}
	made := &Bookmark{Origin: 5, Count: 6, Chain: 7, Lanes: []LaneEnd{lane}}
	signed := made.Sign(a, secret)
	for i := range signed {
		changed := bytes.Clone(signed)
		changed[i] ^= 1
		f.Add(changed)
	}
	for _, data := range [][]byte{nil, signed, made.Sign(a, wire.Key{2}), made.Sign(nodetest.New(f, nil).Accord, secret)} {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		opened := OpenBookmark(a, secret, data)
		if genuine := bytes.Equal(data, signed); genuine && !reflect.DeepEqual(opened, made) || !genuine && opened != nil {
			t.Errorf("it opens as %+v", opened)
		}
	})
}
