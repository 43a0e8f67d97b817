package replica

import (
	"testing"

	"outstep/test/fixtures/virtualtime"
)

var runInVirtualTime = virtualtime.Run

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
