//go:build !linux

package datadir

func evictFromPageCache(int) {}
