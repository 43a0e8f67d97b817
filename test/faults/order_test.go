//go:build linux

package faults

import (
	"flag"
	"sync"
	"testing"
)

// getCaseSemaphore limits the running cases of all tests to -parallel.
var getCaseSemaphore = sync.OnceValue(func() chan struct{} {
	return make(chan struct{}, flag.Lookup("test.parallel").Value.(flag.Getter).Get().(int))
})

// caseGroup runs subtests concurrently, and starts them in order. With t.Parallel, the first ones start last.
type caseGroup struct{ sync.WaitGroup }

// startCase blocks until the case can start. The caller must call Wait before its test returns.
func (group *caseGroup) startCase(t *testing.T, name string, run func(*testing.T)) {
	getCaseSemaphore() <- struct{}{}
	group.Go(func() {
		defer func() { <-getCaseSemaphore() }()
		t.Run(name, run)
	})
}
