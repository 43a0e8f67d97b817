package discovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/api"
	"outstep/internal/rpc/transport"
)

const otherClusterID = testClusterID + 1

func buildOtherList(senderID uint64, addresses ...string) *api.ServerList {
	list := buildList(senderID, 1, addresses...)
	list.ClusterID = otherClusterID
	return list
}

func TestAClusterOnSomeOfTheAddressesNeverReplacesTheChosenOne(t *testing.T) {
	for name, addresses := range map[string][]string{"emptied member": {"a:1", "b:1"}, "removed server": {"", "b:1"}} {
		directory := NewDirectory([]string{"a:1"}, transport.Security{})
		directory.AddList("a:1", buildList(1, 1, "a:1", "b:1"))
		directory.AddList("b:1", buildList(2, 2, addresses...))
		directory.RecordFailure("b:1")
		for _, list := range []*api.ServerList{{ServerID: 1}, buildOtherList(1, "a:1", "", "foreign:1")} {
			directory.AddList("a:1", list)
			require.False(t, directory.IsUsable("a:1"), name)
			require.EqualValues(t, testClusterID, directory.GetClusterID(), name)
			require.Equal(t, []string{"b:1"}, directory.ListLearned(), name)
		}
	}
}

func TestARecreatedClusterIsAdoptedThroughAGivenAddressOnceTheChosenOneIsGone(t *testing.T) {
	directory := NewDirectory([]string{"a:1"}, transport.Security{})
	directory.AddList("a:1", buildList(1, 5, "a:1", "b:1", "c:1"))
	directory.RecordFailure("a:1")
	directory.AddList("b:1", buildOtherList(2, "a:1", "b:1", "c:1"))
	require.False(t, directory.IsUsable("b:1"))
	directory.AddList("c:1", buildList(3, 5, "a:1", "b:1", "c:1"))
	directory.AddList("a:1", buildOtherList(1, "a:1", "b:1", "c:1"))
	require.False(t, directory.IsUsable("a:1"))

	directory.RecordFailure("c:1")
	require.EqualValues(t, otherClusterID, directory.GetClusterID())
	require.True(t, directory.IsUsable("b:1"))
}

func TestANewProcessChoosesTheSameClusterInAnyOrderOfAnswers(t *testing.T) {
	addresses := []string{"a:1", "b:1", "c:1"}
	lists := []*api.ServerList{
		buildList(1, 1, addresses...), buildList(2, 1, addresses...), buildOtherList(3, "a:1", "b:1", "c:1", "d:1"),
	}
	for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {2, 0, 1}} {
		directory := NewDirectory(addresses, transport.Security{})
		for _, index := range order {
			directory.AddList(addresses[index], lists[index])
		}
		require.EqualValues(t, testClusterID, directory.GetClusterID(), "in the order %v", order)
	}
}

func TestALeftoverServerWithoutAQuorumTakesNoProcess(t *testing.T) {
	leftover := buildOtherList(3, "a:1", "b:1", "c:1")
	leftover.HasLeader = false
	lists := map[string]*api.ServerList{"a:1": buildList(1, 1, "a:1", "b:1"), "c:1": leftover}
	for _, order := range [][]string{{"a:1", "c:1"}, {"c:1", "a:1"}} {
		directory := NewDirectory(order, transport.Security{})
		for _, address := range order {
			directory.AddList(address, lists[address])
		}
		require.EqualValues(t, testClusterID, directory.GetClusterID(), order)
		directory.RecordFailure("a:1")
		require.EqualValues(t, testClusterID, directory.GetClusterID(), "during an outage")
	}
}

func TestAServerCountsAsRemovedOnlyWhileAnotherListsItsRemoval(t *testing.T) {
	directory := NewDirectory([]string{"a:1", "b:1"}, transport.Security{})
	survivor := buildList(1, 2, "a:1", "", "c:1")
	survivor.FormerAddresses = []string{"b:1"}
	directory.AddList("a:1", survivor)
	directory.AddList("b:1", buildList(2, 9, "a:1", "b:1"))
	require.True(t, directory.IsRemoved("b:1"))
	require.False(t, directory.IsRemoved("a:1"))
	require.Equal(t, []string{"c:1"}, directory.ListLearned())
	directory.RecordFailure("a:1")
	require.False(t, directory.IsRemoved("b:1"), "the cluster may have been restored")

	directory.AddList("a:1", survivor)
	successor := buildList(4, 3, "a:1", "", "c:1", "b:1")
	successor.FormerAddresses = survivor.FormerAddresses
	directory.AddList("b:1", successor)
	require.False(t, directory.IsRemoved("b:1"), "a new id has the address")
}
