package transport

import (
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/mem"
)

// gRPC's default pool has no size between 32 KiB and 1 MiB, and clears a buffer's
// whole capacity, so a 40 KiB batch would cost as much as one of 1 MiB.
func init() {
	// The sizes are powers of two, which fail only by overflowing an int.
	pool, _ := mem.NewBinaryTieredBufferPool(8, 10, 12, 13, 14, 15, 16, 17, 18, 19, 20)
	experimental.SetDefaultBufferPool(pool)
}
