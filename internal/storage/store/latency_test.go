package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/knownbug"
)

// The dispatcher tells by a record's latency whether a call or its hedge was saved, and adds the other's usage.
func TestFollowRunSendsTheLatencyOfALargeStoredRecord(t *testing.T) {
	followRecord := func(outputBytes int, latency time.Duration) (summaries []byte) {
		store, record := openStore(t, makeConfig(vfs.NewMem())), makeRecord(0, 1, outputBytes)
		record.Latency = latency
		applyCommands(t, store, makeCreate(testUID, 1, 0, 9), makeSave(testUID, makeRecord(0, 0, 1), record))
		_, err := followStored(store, testUID, 0, func(chunk []byte) { summaries = append(summaries, chunk...) })
		require.NoError(t, err)
		return summaries
	}
	const largeBytes = 2 * minSummarySavingBytes
	require.NotEqual(t, followRecord(1, time.Second), followRecord(1, time.Minute))
	fast, slow := followRecord(largeBytes, time.Second), followRecord(largeBytes, time.Minute)
	require.NotEqual(knownbug.ExpectFailure(t), fast, slow)
}
