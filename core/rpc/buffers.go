package rpc

import (
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/mem"
)

// init replaces gRPC's buffer pool with one that has more sizes, given here as powers of two. The default
// has none between 32 KiB and 1 MiB, and clears the whole of each buffer that it hands out, so a message
// of 40 KiB would cost as much as one of a megabyte. gRPC allows the pool to be replaced only during
// initialisation.
func init() {
	pool, err := mem.NewBinaryTieredBufferPool(8, 12, 14, 15, 16, 17, 18, 19, 20)
	if err != nil {
		panic(err)
	}
	experimental.SetDefaultBufferPool(pool)
}
