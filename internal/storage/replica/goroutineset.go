package replica

import "context"

// goroutineSet has one goroutine for each key, and maps it to the function that cancels and awaits it.
// It is not safe for concurrent use.
type goroutineSet[K comparable] map[K]func()

// start does nothing if key has a goroutine.
func (set goroutineSet[K]) start(ctx context.Context, key K, run func(context.Context)) {
	if set[key] != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		run(ctx)
	}()
	set[key] = func() {
		cancel()
		<-ended
	}
}

func (set goroutineSet[K]) stop(key K) {
	set[key]()
	delete(set, key)
}

func (set goroutineSet[K]) stopAll() {
	for key := range set {
		set.stop(key)
	}
}
