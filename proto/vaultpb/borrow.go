package vaultpb

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// shardsField is the number of Shards.Shards.
const shardsField = 1

// BorrowShards decodes a message into m, except that it lends each shard to take and copies none.
func BorrowShards(encoded []byte, m *Shards, take func([]byte) error) error {
	m.Reset()
	for len(encoded) > 0 {
		number, kind, size := protowire.ConsumeField(encoded)
		if size < 0 {
			return protowire.ParseError(size)
		}
		field := encoded[:size]
		encoded = encoded[size:]
		var err error
		if number == shardsField && kind == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(field)
			shard, _ := protowire.ConsumeBytes(field[tag:])
			err = take(shard)
		} else {
			err = proto.UnmarshalOptions{Merge: true}.Unmarshal(field, m)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
