//go:build !linux

package datadir

// describeBirth returns "": on these systems a copy can preserve the birth time.
func describeBirth(string) string { return "" }
