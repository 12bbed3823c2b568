package rpc

import (
	"context"
	"crypto/sha256"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
)

// A node that follows another says in each call what it knows already. The other may then hold the call until it has
// news. It always answers in the end, and in full, so a held call proves as much as any other.

const knownHeader = "known-bin"

func fingerprint(m proto.Message) string {
	data, _ := proto.MarshalOptions{Deterministic: true}.Marshal(m)
	sum := sha256.Sum256(data)
	return string(sum[:])
}

// Knowing returns the context for a call that need not be answered at once, if the answer would only repeat known.
func Knowing(ctx context.Context, known proto.Message) context.Context {
	return metadata.AppendToOutgoingContext(ctx, knownHeader, fingerprint(known))
}

// Knows reports whether the call being served was made [Knowing] that message.
func Knows(call context.Context, m proto.Message) bool {
	known := metadata.ValueFromIncomingContext(call, knownHeader)
	return len(known) > 0 && known[0] == fingerprint(m)
}

// Repeated returns the context for a call that is made again and again, so that its answer may be a moment old.
func Repeated(ctx context.Context) context.Context { return Knowing(ctx, nil) }
