package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

const chainFirstStep, chainLength, chainOutputBytes = 5, 40, 40 << 10

func makeChainValue(step world.Step) []byte { return bytes.Repeat([]byte{'1'}, 2000+int(step)) }

// openChains stores two chains of chainLength calls, interval steps apart. Each call fills a block of the store.
func openChains(t *testing.T, interval world.Step) (store *Store, lastCall world.AgentStep) {
	var records []world.Record
	for index := range world.Step(2 * chainLength) {
		step := chainFirstStep + index*interval
		call := makeDelta(0, step-interval, step, makeChainValue(step-interval), makeChainValue(step))
		call.Output = make([]byte, chainOutputBytes)
		if index%chainLength == 0 {
			call.Private.Bytes = makeChainValue(step)
		}
		call.PrivateDelta.Depth = int32(index % chainLength)
		records, lastCall = append(records, call), call.AgentStep
		for first := step + 1; first < step+interval; first = first.GetBlockStart() + world.SpanBlockSteps {
			records = append(records, makeSpan(0, step, first, min(step+interval-1, first|(world.SpanBlockSteps-1))))
		}
	}
	config := makeConfig(vfs.NewMem())
	config.Resources = NewResources(1, 100)
	store = openStore(t, config)
	applyCommands(t, store, makeCreate(testUID, 1, chainFirstStep, lastCall.Step), makeSave(testUID, records...))
	require.NoError(t, store.Flush())
	return store, lastCall
}

func TestAPrefetchLoadsTheBlocksOfOneChain(t *testing.T) {
	store, key := openChains(t, 11)
	require.NoError(t, store.useRun(testUID, func(run *run) error {
		prefetcher := &chainPrefetcher{run: run, nextStep: key.Step - 1}
		return store.useReader(run, key, false, prefetcher.walkRanges)
	}))
	require.InDelta(t, chainLength, store.config.Resources.cache.Size()/chainOutputBytes, 2)
}

func TestPointReadsOfLongChainsNeedNoReadAheadBudgetAndReturnIt(t *testing.T) {
	for _, interval := range []world.Step{1, 11, world.SpanBlockSteps, 100} {
		store, lastCall := openChains(t, interval)
		for _, hasBudget := range []bool{true, false} {
			for step := world.Step(chainFirstStep); step <= lastCall.Step; step += interval + 1 {
				encoded, err := store.GetRecord(testUID, world.AgentStep{Step: step})
				require.NoError(t, err)
				var record world.Record
				_, err = world.DecodeRecord(encoded, &record)
				require.NoError(t, err)
				require.Equal(t, makeChainValue(step-(step-chainFirstStep)%interval), record.Private.Bytes)
			}
			require.Equal(t, hasBudget, store.config.Resources.readAhead.TryAcquire(readAheadBudgetBytes))
		}
	}
}
