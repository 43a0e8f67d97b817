package replica

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// runInVirtualTime requires a test that is not parallel. It uses one processor, because with several the race detector
// of Go 1.26 can crash in a bubble with many timers.
func runInVirtualTime(t *testing.T, test func(*testing.T)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test)
}
