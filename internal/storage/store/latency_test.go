package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

// The dispatcher tells by a record's latency whether a call or its hedge was saved, and adds the other's usage.
func TestFollowRunSendsTheLatencyOfALargeStoredRecord(t *testing.T) {
	followRecord := func(outputBytes int, latency time.Duration) (summaries []byte) {
		store, record := openStore(t, makeConfig(vfs.NewMem())), makeRecord(0, 1, outputBytes)
		record.Latency = latency
		applyCommands(t, store, makeCreate(testUID, 1, 0, 9), makeSave(testUID, makeRecord(0, 0, 1), record))
		const knownClock = 0 // A feed always resumes from known clocks. Only a load has none.
		appendChunk := func(chunk []byte) { summaries = append(summaries, chunk...) }
		_, err := followStored(store, testUID, 0, appendChunk, knownClock)
		require.NoError(t, err)
		return summaries
	}
	const largeBytes = 2 * minSummarySavingBytes
	require.NotEqual(t, followRecord(1, time.Second), followRecord(1, time.Minute))
	fast, slow := followRecord(largeBytes, time.Second), followRecord(largeBytes, time.Minute)
	require.NotEqual(t, fast, slow)
}

// A stream that read all missed records before its first message would time out, and begin again.
func TestAResumedFollowRunReadsFewLargeRecordsForEachChunk(t *testing.T) {
	const agentCount, outputBytes = 80, 512 << 10
	store := openStore(t, makeConfig(vfs.NewMem()))
	applyCommands(t, store, makeCreate(testUID, agentCount, 0, 9), makeSave(testUID, makeSteps(agentCount, 0, 0, 1)...),
		makeSave(testUID, makeSteps(agentCount, 1, 1, outputBytes)...))
	totalCount := 0
	checkChunk := func(chunk []byte) {
		count := 0
		for err := error(nil); len(chunk) > 0; count++ {
			chunk, err = world.DecodeRecord(chunk, new(world.Record))
			require.NoError(t, err)
		}
		require.LessOrEqual(t, count*outputBytes, readAmplification*maxSegmentBytes)
		totalCount += count
	}
	_, err := followStored(store, testUID, 0, checkChunk, make([]byte, agentCount)...)
	require.NoError(t, err)
	require.Equal(t, agentCount, totalCount)
}
