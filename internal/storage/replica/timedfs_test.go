package replica

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestTimedFS_ReportsAHungRemovalWithinSeconds(t *testing.T) {
	var monitor diskMonitor
	hungFS := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
		monitor.timer.AdvanceClock(30 * time.Second)
		return nil
	}))
	require.NoError(t, timedFS{hungFS, &monitor}.RemoveAll("empty"))
	require.NotZero(t, monitor.getDelays())
}
