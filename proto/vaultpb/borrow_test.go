package vaultpb

import (
	"testing"

	"google.golang.org/protobuf/proto"
)

func FuzzBorrowShardsDecodesAsProtobufDoes(f *testing.F) {
	for _, m := range []*Shards{
		{}, {Ping: true, Key: 7}, {Extents: []byte{}},
		{Shards: [][]byte{{1, 2}, {}, {3}}, Sources: map[uint32][]byte{0: {4}, 2: {5}}, WaitedMicros: 300},
	} {
		encoded, _ := proto.Marshal(m)
		f.Add(encoded)
		f.Add(encoded[:len(encoded)/2])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		got, want := &Shards{Unsure: true}, new(Shards)
		var lent [][]byte
		err := BorrowShards(encoded, got, func(shard []byte) error { lent = append(lent, shard); return nil })
		got.Shards = lent
		if wantErr := proto.Unmarshal(encoded, want); (err == nil) != (wantErr == nil) || err == nil && !proto.Equal(got, want) {
			t.Errorf("got %v, %v; want %v, %v", got, err, want, wantErr)
		}
	})
}
