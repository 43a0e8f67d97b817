// Package watchedfile keeps a value current with the files that it is parsed from, such as credentials that expire.
package watchedfile

import (
	"bytes"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"
	"weak"
)

// pollInterval is half the time in which a change takes effect. Polling also sees the renames and symbolic links with
// which Kubernetes updates a secret, and files on network storage.
const pollInterval = 250 * time.Millisecond

// Value is the result of the last successful parse.
type Value[T any] struct{ current atomic.Pointer[T] }

// Get never waits for a disk.
func (value *Value[T]) Get() T { return *value.current.Load() }

// Load parses the contents of paths, and does so again after each change for as long as the result is referenced.
// Files that are then missing or invalid leave the value as it is. A pipe is read only once.
func Load[T any](parse func(contents ...[]byte) (T, error), paths ...string) (*Value[T], error) {
	contents, err := readFiles(paths)
	if err != nil {
		return nil, err
	}
	parsed, err := parse(contents...)
	if err != nil {
		return nil, err
	}
	value := new(Value[T])
	value.current.Store(&parsed)
	if !slices.ContainsFunc(paths, isIrregular) {
		go pollFiles(weak.Make(value), parse, paths, contents)
	}
	return value, nil
}

func isIrregular(path string) bool {
	info, err := os.Stat(path)
	return err == nil && !info.Mode().IsRegular()
}

func readFiles(paths []string) (contents [][]byte, err error) {
	contents = make([][]byte, len(paths))
	for index, path := range paths {
		if contents[index], err = os.ReadFile(path); err != nil {
			return nil, err
		}
	}
	return contents, nil
}

// pollFiles parses only contents that two polls in a row have read, since the first may see half of a write.
func pollFiles[T any](target weak.Pointer[Value[T]], parse func(...[]byte) (T, error), paths []string, used [][]byte) {
	for previous := used; ; {
		time.Sleep(pollInterval)
		value := target.Value()
		if value == nil {
			return
		}
		contents, err := readFiles(paths)
		isStable := slices.EqualFunc(contents, previous, bytes.Equal)
		previous = contents
		if !isStable || slices.EqualFunc(contents, used, bytes.Equal) {
			continue
		}
		used = contents
		var parsed T
		if err == nil {
			parsed, err = parse(contents...)
		}
		if err != nil {
			slog.Warn("keeping the previous content of a changed file", "paths", paths, "reason", err)
			continue
		}
		value.current.Store(&parsed)
	}
}
