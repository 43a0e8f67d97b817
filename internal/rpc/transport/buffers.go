package transport

import (
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/mem"
)

// gRPC zeroes the whole capacity of a pooled buffer at each use, and by default has no size between 32 KiB and 1 MiB,
// where most batches of records and tasks are. Its codec's pool can be replaced only during initialization.
func init() {
	var sizes []int
	for size := 256; size <= 1<<20; size *= 2 {
		sizes = append(sizes, size)
	}
	experimental.SetDefaultBufferPool(mem.NewTieredBufferPool(sizes...))
}
