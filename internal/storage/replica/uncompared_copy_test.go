package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"outstep/internal/storage/consensus"
	"outstep/test/fixtures/knownbug"
)

func TestRepair_NewReplicaCopiesNoValueWithoutAChecksumWhileThePeersAreDown(t *testing.T) {
	t.Parallel()
	c := startStoreCluster(t, consensus.Limits{})
	c.truncateLog(1)
	c.stop(1)
	c.editFirstRecord(flipLegacyRecordBit)
	c.start(1)
	c.waitUntilReady(1)
	c.stop(2, 3)
	group := c.hosts[1].GetGroup(0)
	_, err := group.checkContent(t.Context(), group.machines.current.Load(), false)
	require.ErrorIs(t, err, errTooFewVoters)
}

func TestRepair_NewReplicaWaitsForAComparisonWithAnotherVoter(t *testing.T) {
	for name, silencePeers := range map[string]func(*storeCluster){
		"refusing": func(c *storeCluster) { c.refusesPages.Store(true) },
		"down":     func(c *storeCluster) { c.stop(2, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startStoreCluster(t, consensus.Limits{})
			c.truncateLog(1)
			c.stop(1)
			c.editFirstRecord(deleteRecord)
			c.start(1)
			c.waitUntilReady(1)
			group := c.hosts[1].GetGroup(0)
			checkContent := func() error {
				_, err := group.checkContent(t.Context(), group.machines.current.Load(), false)
				return err
			}
			silencePeers(c)
			require.ErrorIs(t, checkContent(), errTooFewVoters)

			c.refusesPages.Store(false)
			if c.hosts[2] == nil {
				c.start(2)
			}
			c.network.waitUntil("the copy is allowed", func() bool { return checkContent() == nil })
			c.waitUntilReadable(1, 0, 0)
		})
	}
}

func TestRepair_NewReplicaStopsWaitingForLiveVotersThatSupplyNoPage(t *testing.T) {
	t.Parallel()
	c := startStoreCluster(t, consensus.Limits{})
	c.refusesPages.Store(true)
	group := c.hosts[1].GetGroup(0)
	source := group.machines.current.Load()
	c.network.waitUntil("the wait for the voters has begun", func() bool {
		_, err := group.checkContent(t.Context(), source, false)
		source.contentCheck.mutex.Lock()
		defer source.contentCheck.mutex.Unlock()
		if !errors.Is(err, errTooFewVoters) || source.contentCheck.voterFailureTime.IsZero() {
			// No voter has reported that it is intact yet. The next check must not reuse this result.
			source.contentCheck.transferCount, source.contentCheck.usedAt = 0, time.Time{}
			return false
		}
		source.contentCheck.voterFailureTime = time.Now().Add(-voterWaitTimeout)
		return true
	})
	c.network.waitUntil("the copy is allowed", func() bool {
		_, err := group.checkContent(t.Context(), source, false)
		return err == nil
	})
}

func TestRepair_LaggingVoterCopiesNoStoreThatLacksAKeyWhileTheThirdIsDown(t *testing.T) {
	t.Parallel()
	c := startStoreCluster(t, consensus.Limits{})
	c.stop(2)
	c.saveSteps(1)
	lastStep := c.stepCount - 1
	c.waitUntilReadable(1, 0, lastStep)
	c.truncateLog(1)
	c.stop(1, 3)
	c.editFirstRecord(func(database *pebble.DB, firstKey, _ []byte) error {
		iterator, err := database.NewIter(&pebble.IterOptions{UpperBound: []byte{firstKey[0] + 1}})
		require.NoError(t, err)
		defer iterator.Close()
		require.True(t, iterator.Last())
		return deleteRecord(database, iterator.Key(), nil)
	})
	c.start(1, 2)
	c.waitUntilReady(2)
	require.Equal(knownbug.ExpectFailure(t), int(c.stepCount)*storedAgentCount, c.countRecords(2))
}

func TestRepair_AnAnswerOfTheVotersRestartsTheWaitForThem(t *testing.T) {
	t.Parallel()
	group := startStoreCluster(t, consensus.Limits{}).hosts[1].GetGroup(0)
	source := group.machines.current.Load()
	check := &source.contentCheck
	check.mutex.Lock()
	// The check is in use, and a page failed long ago.
	check.transferCount, check.voterFailureTime = 1, time.Now().Add(-voterWaitTimeout)
	check.cursor, check.disputedEnds = nil, map[string][]byte{}
	check.mutex.Unlock()
	_, _ = group.checkContent(t.Context(), source, false)
	check.mutex.Lock()
	defer check.mutex.Unlock()
	require.Zero(knownbug.ExpectFailure(t), check.voterFailureTime, "the next failed page skips the voters")
}
