package shard

import (
	"reflect"
	"slices"
	"testing"
)

func FuzzListing(f *testing.F) {
	example := Entry{Blocks: []uint32{0, 300}, End: 1301, Header: Shard{
		Segment: Segment{Start: 1000}, Limit: 7, Born: 5, Needs: 4, Shape: ShapeFor(Widest), Placement: Placement{1, 2},
	}}
	example.Header.Segment.Stream.Conn.Lane.Tap = "tap-0"
	other := example.Clone()
	other.Header.Segment.Stream.Kind = Shared
	roundTrip := func(t testing.TB, want []*Entry) []byte {
		var l Listing
		for _, e := range want {
			l.Add(e)
		}
		same := func(a, b *Entry) bool {
			return reflect.DeepEqual(a.Header, b.Header) && a.End == b.End && slices.Equal(a.Blocks, b.Blocks)
		}
		if got := collect(l.Bytes); !slices.EqualFunc(got, want, same) {
			t.Errorf("%x has other entries than were added", l.Bytes)
		}
		return l.Bytes
	}
	f.Add(roundTrip(f, []*Entry{&example, &example, other}))
	f.Fuzz(func(t *testing.T, b []byte) { roundTrip(t, collect(b)) })
}

func collect(listing []byte) (entries []*Entry) {
	for e := range Entries(listing) {
		entries = append(entries, e.Clone())
	}
	return entries
}
