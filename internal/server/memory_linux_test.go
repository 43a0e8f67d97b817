package server

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGarbageGrowsWithTheCostOfACollectionAndIsBoundedByTheMemory(t *testing.T) {
	const mib = 1 << 20
	for name, row := range map[string]struct{ liveBytes, scannedBytes, memoryBytes, expectedPercent uint64 }{
		"small server":      {300 * mib, 30 * mib, 32768 * mib, 100},
		"large values":      {4000 * mib, 100 * mib, 32768 * mib, 100},
		"many workers":      {1000 * mib, 500 * mib, 32768 * mib, 300},
		"a million agents":  {2048 * mib, 2048 * mib, 32768 * mib, 200},
		"a small container": {1000 * mib, 500 * mib, 4096 * mib, 100},
		"unknown memory":    {1000 * mib, 500 * mib, 0, 100},
	} {
		require.Equal(t, row.expectedPercent, selectGCPercent(row.liveBytes, row.scannedBytes, row.memoryBytes), name)
	}
}

func TestTheMemoryLimitIsTheLowestOfTheEnclosingCgroups(t *testing.T) {
	root := t.TempDir()
	for name, content := range map[string]string{
		"memory.max": "900\n", "slice/memory.max": "500\n", "slice/service/memory.max": "max\n",
		"memory/memory.limit_in_bytes": "300\n",
	} {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(root, name), []byte(content), 0o600))
	}
	for cgroups, expected := range map[string]uint64{
		"0::/slice/service\n": 500, "0::/\n": 900, "5:cpu:/slice\n4:memory:/docker/absent\n": 300, "": 1000,
	} {
		require.Equal(t, expected, limitByCgroups(1000, root, cgroups), cgroups)
	}
}
