//go:build !linux

package server

func readMemoryLimit() uint64 { return 0 }

func requestHugePages([]byte, uint64, uint64) {}
