package replica

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/knownbug"
)

func TestTimedFS_ReportsAHungSyncOfALargeFileWithinSeconds(t *testing.T) {
	var monitor diskMonitor
	hungFS := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync {
			monitor.timer.AdvanceClock(3 * time.Second)
		}
		return nil
	}))
	file, err := timedFS{hungFS, &monitor}.Create("large", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(make([]byte, 32<<20))
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.NotZero(knownbug.ExpectFailure(t), monitor.getDelays())
}
