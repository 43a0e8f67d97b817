package replica

import "sync/atomic"

// watched holds an immutable value that one goroutine replaces and any number read.
type watched[T any] struct {
	current atomic.Pointer[watchedVersion[T]]
}

type watchedVersion[T any] struct {
	value    T
	replaced chan struct{}
}

func newWatched[T any](value T) *watched[T] {
	w := &watched[T]{}
	w.store(value)
	return w
}

// load returns the value, and a channel that is closed when it is replaced.
func (w *watched[T]) load() (T, <-chan struct{}) {
	version := w.current.Load()
	return version.value, version.replaced
}

func (w *watched[T]) store(value T) {
	if previous := w.current.Swap(&watchedVersion[T]{value: value, replaced: make(chan struct{})}); previous != nil {
		close(previous.replaced)
	}
}
