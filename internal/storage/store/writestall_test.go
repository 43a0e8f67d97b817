package store

import (
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

func TestApply_WaitsForCompactionsAtTheSublevelLimit(t *testing.T) {
	t.Parallel()
	const extraTableCount = 10
	config, mayCompact := makeStrictConfig(t), make(chan struct{})
	allowCompactions := sync.OnceFunc(func() { close(mayCompact) })
	defer allowCompactions()
	config.FS = createHookFS{config.FS, func(_ string, category vfs.DiskWriteCategory) {
		if category == compactionCategory {
			<-mayCompact
		}
	}}
	store := openStore(t, config)
	applyCommands(t, store, makeCreate(1, 1, 0, 999), makeCreate(3, 1, 0, 999))
	result := make(chan error, 1)
	go func() {
		var err error
		for step := world.Step(0); step < maxSublevelCount+extraTableCount && err == nil; step++ {
			err = flushOverlappingTable(store, step)
		}
		result <- err
	}()
	countSublevels := func() int32 { return store.database.Metrics().Levels[0].Sublevels }
	require.Eventually(t, func() bool { return countSublevels() >= maxSublevelCount }, time.Minute, 10*time.Millisecond)
	time.Sleep(200 * time.Millisecond)
	require.EqualValues(t, maxSublevelCount, countSublevels())
	allowCompactions()
	require.NoError(t, <-result)
}
