//go:build amd64 || arm64

package cpucache

import "unsafe"

// prefetchRange prefetches each 64-byte line that overlaps the size bytes at address. size must be positive.
//
//go:noescape
func prefetchRange(address unsafe.Pointer, size uintptr)
