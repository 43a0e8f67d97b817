package discovery

import (
	"maps"
	"slices"

	"outstep/internal/rpc/api"
)

// GetClusterID returns the cluster that the process works for, or 0 until a given address has named one.
func (directory *Directory) GetClusterID() uint64 { return directory.clusterID }

// IsUsable reports whether the latest attempt at address was answered by a server of the chosen cluster.
func (directory *Directory) IsUsable(address string) bool {
	list := directory.lists[address]
	return list != nil && list.ClusterID == directory.clusterID
}

// IsRemoved reports whether another answering server has removed the one at address, which has not heard of that.
// A majority that a recovery has removed continues an old history until then. Earlier answers do not count, since the
// cluster may have been restored to a time before the removal.
func (directory *Directory) IsRemoved(address string) bool {
	list := directory.lists[address]
	for _, other := range directory.lists {
		if list != nil && hasRemovedSender(other, list) && !hasRemovedSender(list, other) {
			return true
		}
	}
	return false
}

// hasRemovedSender reports whether list has the sender of other as removed. A former address may have a new owner.
func hasRemovedSender(list, other *api.ServerList) bool {
	address := findAddress(other, other.ServerID)
	return list.ClusterID == other.ClusterID && address != "" &&
		slices.Contains(list.FormerAddresses, address) && !slices.Contains(other.FormerAddresses, address)
}

// HasTriedAll reports whether each given address has answered or failed.
func (directory *Directory) HasTriedAll() bool {
	return !slices.Contains(slices.Collect(maps.Values(directory.given)), nil)
}

// chooseCluster adopts the cluster at a given address if it has to replace the chosen one. isInitial tells whether a
// given address had yet to answer or fail before the latest result.
func (directory *Directory) chooseCluster(isInitial bool) {
	givenLists := directory.listGivenAnswers()
	for _, list := range givenLists {
		if list.ClusterID == 0 || list.ClusterID == directory.clusterID {
			continue
		}
		// A cluster without a leader may be one leftover server, so it neither takes a process nor keeps a new one.
		isPreferred := !directory.hasSeenLeader || directory.isReplacedBy(list) ||
			isInitial && directory.isOutnumberedBy(list)
		if directory.clusterID == 0 || list.HasLeader && isPreferred {
			directory.adoptCluster(list.ClusterID)
		}
	}
}

func (directory *Directory) adoptCluster(clusterID uint64) {
	directory.clusterID, directory.newest = clusterID, &api.ServerList{}
	directory.hasSeenLeader, directory.sharesLoopback = false, false
	directory.addresses, directory.isPermitted = map[uint64]string{}, map[string]bool{}
	for _, address := range slices.Sorted(maps.Keys(directory.lists)) {
		directory.mergeList(address)
	}
}

func (directory *Directory) listGivenAnswers() (lists []*api.ServerList) {
	for _, address := range slices.Sorted(maps.Keys(directory.given)) {
		if list := directory.lists[address]; list != nil {
			lists = append(lists, list)
		}
	}
	return lists
}

func (directory *Directory) countAnswers(clusterID uint64) (count int) {
	for _, list := range directory.lists {
		if list.ClusterID == clusterID {
			count++
		}
	}
	return count
}

// isReplacedBy reports whether the chosen cluster is gone, and an operator has created the other at all its addresses.
//
// A cluster that has only some of those addresses never replaces the chosen one, however long that is unreachable. It
// would refuse the results that a worker holds, and tell a command that its run does not exist.
func (directory *Directory) isReplacedBy(other *api.ServerList) bool {
	return directory.countAnswers(directory.clusterID) == 0 && hasAllAddresses(other, directory.newest)
}

// isOutnumberedBy corrects a first answer that came from a server with the wrong data directory.
func (directory *Directory) isOutnumberedBy(other *api.ServerList) bool {
	return directory.countAnswers(other.ClusterID) > directory.countAnswers(directory.clusterID)
}

// hasAllAddresses reports whether the address of each server of other is a current or former address of list.
func hasAllAddresses(list, other *api.ServerList) bool {
	addresses := slices.Clone(list.FormerAddresses)
	for _, server := range list.Servers {
		addresses = append(addresses, server.Address)
	}
	return !slices.ContainsFunc(other.Servers, func(server api.ServerAddress) bool {
		return !slices.Contains(addresses, server.Address)
	})
}

// findAddress returns "" unless list has the server.
func findAddress(list *api.ServerList, serverID uint64) string {
	for _, server := range list.Servers {
		if server.ID == serverID {
			return server.Address
		}
	}
	return ""
}
