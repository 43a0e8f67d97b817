//go:build linux

package faults

import (
	"context"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/faults/modelservice"
)

// shortModelTimeout is the model.timeout for faults in which calls hang.
const shortModelTimeout = 2 * time.Second

var networkFaults = slices.Concat(
	buildServerFaults("isolate", isolateServer, options{}),
	buildPartitionFaults("block_bytes_from", cluster.BlockBytes),
	buildPartitionFaults("block_bytes_to", func(server, other *cluster.Process) { cluster.BlockBytes(other, server) }),
	buildPartitionFaults("block_connections_from", cluster.BlockConnections),
	buildPartitionFaults("block_connections_to",
		func(server, other *cluster.Process) { cluster.BlockConnections(other, server) }),
	[]fault{
		buildNetworkFault("partition_leader_from_follower", options{}, func(h *harness) {
			leader, followers := h.FindReplicas(0)
			h.Partition(leader, followers[0])
		}),
		buildNetworkFault("partition_leader_from_servers", options{},
			func(h *harness) { h.Partition(h.findLeader(), h.Servers...) }),
		buildNetworkFault("partition_leader_from_workers", options{},
			func(h *harness) { h.Partition(h.findLeader(), h.Workers...) }),
		buildNetworkFault("partition_follower_from_workers", options{},
			func(h *harness) { h.Partition(h.findFollower(), h.Workers...) }),
		buildNetworkFault("partition_leader_with_half_of_workers", options{}, func(h *harness) {
			minority := append([]*cluster.Process{h.findLeader()}, h.Workers[:h.workerCount/2]...)
			for _, process := range minority {
				h.Partition(process, h.GetOthers(minority...)...)
			}
		}),
		buildNetworkFault("isolate_worker", options{}, func(h *harness) { h.Isolate(h.Workers[0]) }),
		buildNetworkFault("block_bytes_to_worker", options{}, func(h *harness) {
			for _, server := range h.Servers {
				cluster.BlockBytes(server, h.Workers[0])
			}
		}),
		buildNetworkFault("block_bytes_from_worker", options{}, func(h *harness) {
			for _, server := range h.Servers {
				cluster.BlockBytes(h.Workers[0], server)
			}
		}),
		buildNetworkFault("model_refuses_worker", options{},
			func(h *harness) { h.Workers[0].RefuseModelConnections() }),
		buildNetworkFault("model_silent_for_worker", options{modelTimeout: shortModelTimeout},
			func(h *harness) { h.Workers[0].BlockModelRequests() }),
		{"reset_connections", func(h *harness) { resetConnections(h.GetOthers()...) }, options{}},
	},
)

var networkCases = []targetedFault{
	{fault{"reset_worker_with_free_slots", resetBusyWorker, withFreeSlots},
		listPlazas(varyingModel, oneOnThree, fiveOnFive)},
	{buildNetworkFault("partition_coordinator_from_shards", options{}, partitionCoordinator),
		listPlazas(varyingModel, fiveOnFive, sixOnSix)},
	{buildNetworkFault("propose_through_partition", options{}, proposeThroughPartition),
		listPlazas(varyingModel, fiveOnFive, sixOnSix)},
}

// buildPartitionFaults applies block to a server and each other process.
func buildPartitionFaults(name string, block func(server, other *cluster.Process)) []fault {
	return buildServerFaults(name, func(h *harness, server *cluster.Process) {
		for _, other := range h.GetOthers(server) {
			block(server, other)
		}
		requireProgressThenHeal(h)
	}, options{})
}

func buildNetworkFault(name string, overrides options, partition func(*harness)) fault {
	return fault{name, func(h *harness) {
		partition(h)
		requireProgressThenHeal(h)
	}, overrides}
}

// requireProgressThenHeal requires progress after every timeout has had its effect.
func requireProgressThenHeal(h *harness) {
	h.allowOneDuplicatePerAgent()
	sleepThroughTimeouts()
	h.requireProgress()
	h.HealNetwork()
}

func resetConnections(processes ...*cluster.Process) {
	for range 10 {
		for _, process := range processes {
			process.ResetConnections()
		}
		time.Sleep(150 * time.Millisecond)
	}
}

// resetBusyWorker resets the connections of a worker whose calls the other workers have free slots to repeat.
func resetBusyWorker(h *harness) {
	holdCallsDuring(h, func() { resetConnections(h.findBusiestWorker()) })
}

// partitionCoordinator separates the coordinator from the servers without a replica of shard 0.
// Every shard keeps a majority, which the coordinator reaches only through another server.
func partitionCoordinator(h *harness) {
	leader, followers := h.FindReplicas(0)
	h.Partition(leader, slices.DeleteFunc(slices.Clone(h.Servers), func(server *cluster.Process) bool {
		return server == leader || slices.Contains(followers, server)
	})...)
}

// proposeThroughPartition needs the coordinator's commands on shards that it cannot reach directly.
func proposeThroughPartition(h *harness) {
	partitionCoordinator(h)
	sleepThroughTimeouts()
	restartProcess(h, h.Servers[h.serverCount-1])
	path, _ := writeSecondScenario(h, &modelservice.Town{Workload: modelservice.Plaza, AgentCount: 20, StepCount: 3})
	ctx, cancel := context.WithTimeout(h.t.Context(), cluster.WaitTimeout)
	defer cancel()
	require.NoError(h.t, h.observer.RunCommand(ctx, "submit", path, "--run-id", "second"))
	require.NoError(h.t, h.observer.RunCommand(ctx, "wait", "second"))
	require.NoError(h.t, h.observer.RunCommand(ctx, "delete", "second"))
}

func isolateServer(h *harness, server *cluster.Process) {
	h.Isolate(server)
	h.WaitUntil(server.Name+" reports that it has no quorum", func() bool { return !server.IsReady() })
	requireProgressThenHeal(h)
}
