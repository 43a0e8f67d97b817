//go:build linux

package cluster

import (
	"maps"
	"slices"

	"github.com/stretchr/testify/require"
)

// addServerLink replaces the link on which dialer reaches server.
func (cluster *Cluster) addServerLink(dialer, server *Process) {
	cluster.linkMutex.Lock()
	defer cluster.linkMutex.Unlock()
	dialer.serverLinks[server] = cluster.addLink()
	server.inboundLinks[dialer] = dialer.serverLinks[server]
}

func (cluster *Cluster) getInboundLinks(server *Process) []*link {
	cluster.linkMutex.Lock()
	defer cluster.linkMutex.Unlock()
	return slices.Collect(maps.Values(server.inboundLinks))
}

func blockLink(dialer, target *Process, flows ...direction) {
	if target == dialer || target.ID == 0 {
		return
	}
	link := dialer.serverLinks[target]
	require.NotNil(dialer.cluster.t, link, "%s reaches %s without a proxy", dialer.Name, target.Name)
	for _, flow := range flows {
		link.block(flow)
	}
}

// BlockBytes holds back everything that sender sends to receiver, whichever of them opened the connection.
func BlockBytes(sender, receiver *Process) {
	blockLink(sender, receiver, toTarget)
	blockLink(receiver, sender, toDialer)
}

// BlockConnections silences the connections that dialer opens to target, but not those that target opens.
func BlockConnections(dialer, target *Process) { blockLink(dialer, target, toTarget, toDialer) }

// BlockLargePackets imitates an MTU black hole on every link to a server.
func (process *Process) BlockLargePackets() {
	for _, link := range process.cluster.getInboundLinks(process) {
		link.update(func() { link.blocksLargePackets = true })
	}
}

// Partition silences all traffic between process and others.
func (cluster *Cluster) Partition(process *Process, others ...*Process) {
	cluster.config.LogEvent("partition %s from %d processes, first %s", process.Name, len(others), others[0].Name)
	for _, other := range others {
		BlockConnections(process, other)
		BlockConnections(other, process)
	}
}

// Isolate partitions process from every other server and worker.
func (cluster *Cluster) Isolate(process *Process) {
	cluster.Partition(process, cluster.GetOthers(process)...)
}

// ResetConnections closes the connections that the process has opened to servers.
func (process *Process) ResetConnections() {
	for _, link := range process.serverLinks {
		link.closeConnections()
	}
}

// RefuseModelConnections closes a worker's connections to the model and refuses new ones.
func (process *Process) RefuseModelConnections() {
	process.modelLink.refuseConnections()
	process.modelLink.closeConnections()
}

// BlockModelRequests holds back what a worker sends to the model, so that its calls time out.
func (process *Process) BlockModelRequests() { process.modelLink.block(toTarget) }

// HealNetwork ends every network fault.
func (cluster *Cluster) HealNetwork() {
	cluster.config.LogEvent("heal the network")
	for _, link := range cluster.links {
		link.unblock()
	}
	for _, worker := range cluster.Workers {
		cluster.openLinks(worker)
	}
}

func (cluster *Cluster) openLinks(worker *Process) {
	require.NoError(cluster.t, worker.modelLink.open(worker.modelServer.listener.Addr().String()))
	cluster.openServerLinks(worker)
}

func (cluster *Cluster) openServerLinks(dialer *Process) {
	for server, link := range dialer.serverLinks {
		if server.IsRunning() {
			require.NoError(cluster.t, link.open(server.GetAddress()))
		}
	}
}
