package store

import (
	"context"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/datadir"
)

func TestVerifyAllContent_FindsTheLossOfAnyKey(t *testing.T) {
	for _, store := range []*Store{openWithEveryPrefix(t), openWithMessageInEachRecord(t, 1, 2*minPartCount+5)} {
		require.NoError(t, store.VerifyAllContent(t.Context()))
		page, err := store.ReadPage(&pb.PageRequest{Start: []byte{prefixHeader + 1}, End: finalCursor})
		require.NoError(t, err)
		for _, index := range sampleCases(listIndexes(len(page.GetKeys()))) {
			key := page.GetKeys()[index]
			require.NoError(t, store.database.Delete(key, pebble.NoSync))
			require.ErrorIs(t, store.VerifyAllContent(t.Context()), datadir.ErrCorrupt, "key %q", key)
			require.NoError(t, store.database.Set(key, page.GetValues()[index], pebble.NoSync))
		}
	}
}

func listIndexes(count int) (indexes []int) {
	for index := range count {
		indexes = append(indexes, index)
	}
	return indexes
}

func TestVerifyAllContent_DoesNotSucceedOnceCanceledOrHalted(t *testing.T) {
	store := openWithEveryPrefix(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, store.VerifyAllContent(ctx), context.Canceled)
	require.NoError(t, store.GetDamage())
	store.Halt(errors.New("halted by the test"))
	require.Error(t, store.VerifyAllContent(t.Context()))
}
