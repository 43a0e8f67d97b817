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

func createInMemoryCluster(t *testing.T, nodeCount, shardCount int) *testCluster {
	c := createCluster(t, nodeCount, shardCount)
	c.isInMemory = true
	return c
}

func startInMemoryCluster(t *testing.T, nodeCount, shardCount int) *testCluster {
	c := createInMemoryCluster(t, nodeCount, shardCount)
	c.startAll()
	c.requireConverged()
	return c
}
