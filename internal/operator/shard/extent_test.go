package shard

import (
	"reflect"
	"testing"
)

func FuzzParseExtents(f *testing.F) {
	e := Extent{Header: Shard{Segment: Segment{Start: 4}, Block: 9, Limit: 1024, Shape: ShapeFor(9)}, Needed: 7, Key: 1 << 63}
	two := e.Append(e.Append(nil))
	if got, err := ParseExtents(two); err != nil || !reflect.DeepEqual(got, []Extent{e, e}) {
		f.Fatalf("got %+v, %v", got, err)
	}
	f.Add(two)
	f.Add(two[:len(two)-1])
	f.Fuzz(func(t *testing.T, b []byte) {
		extents, _ := ParseExtents(b)
		var again []byte
		for _, e := range extents {
			again = e.Append(again)
		}
		if got, err := ParseExtents(again); err != nil || !reflect.DeepEqual(got, extents) {
			t.Errorf("%+v came back as %+v, %v", extents, got, err)
		}
	})
}
