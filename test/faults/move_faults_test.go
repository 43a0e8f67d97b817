//go:build linux

package faults

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"outstep/internal/server"
	"outstep/internal/storage/replica"
	"outstep/test/faults/cluster"
	"outstep/test/faults/faultyfs"
)

// move has the servers of a move of shard 0. The one that stays is the leader, unless the source is.
type move struct{ source, target, remaining *cluster.Process }

// movePhase reports whether the move of shard to target has reached a phase.
type movePhase func(shard cluster.ShardHealth, target *cluster.Process) bool

func hasTargetDirectory(_ cluster.ShardHealth, target *cluster.Process) bool {
	return target.HasReplica(0)
}

func isTargetCopying(_ cluster.ShardHealth, target *cluster.Process) bool {
	return strings.Contains(target.ReadLog(), fmt.Sprintf("fetching a checkpoint node=%d shard=0", target.ID))
}

func isTargetVoter(shard cluster.ShardHealth, target *cluster.Process) bool {
	return slices.Contains(shard.Voters, target.ID)
}

// moveRound decommissions one server, and interrupts its move of shard 0 once hasReached is true.
type moveRound struct {
	isLeaderSource bool
	hasReached     movePhase
}

// With shortLogTuning, a Raft log is truncated after 2 MiB, so a new replica needs a checkpoint, which takes seconds.
var shortLogTuning = server.Tuning{Replica: replica.Tuning{LogBudgetDivisor: 96, TransferBytesPerSecond: 2 << 20}}

func listMoveCases() (cases []targetedFault) {
	interruptions := map[string]func(*harness, move){
		"kill_all":       func(h *harness, current move) { crashActiveServers(h, cluster.Kill, current.source) },
		"copy_all":       func(h *harness, current move) { crashActiveServers(h, killAndCopyDisks, current.source) },
		"power_loss_all": func(h *harness, current move) { crashActiveServers(h, cluster.CutPower, current.source) },
	}
	for name, inject := range map[string]serverOutage{
		"power_loss": cutPowerOfServers, "partition": partitionServers, "erase": replaceDisks,
	} {
		interruptions[name+"_source"] = func(h *harness, current move) { inject(h, current.source) }
		interruptions[name+"_target"] = func(h *harness, current move) { inject(h, current.target) }
		interruptions[name+"_voter"] = func(h *harness, current move) { inject(h, current.remaining) }
	}
	settings := listPlazas(varyingModel, topology{2, 6, 3})
	for _, name := range slices.Sorted(maps.Keys(interruptions)) {
		cases = append(cases, targetedFault{fault{name + "_during_moves", func(h *harness) {
			interruptMoves(h, interruptions[name],
				[]moveRound{{false, hasTargetDirectory}, {false, isTargetVoter}, {true, isTargetVoter}})
		}, options{serverBinary: faultyServerBinary, hasMoves: true}}, settings})
	}
	withCopies := options{
		serverBinary: faultyServerBinary, tuning: shortLogTuning, hasMoves: true, outputBytes: 2048, slotCount: 10,
	}
	for _, name := range []string{"power_loss_all", "power_loss_target", "erase_source", "partition_voter"} {
		cases = append(cases, targetedFault{fault{name + "_during_copies", func(h *harness) {
			h.WaitUntil("each shard has 3 MB", func() bool { return h.getStatus().CountSavedCalls() >= 3000 })
			interruptMoves(h, interruptions[name], []moveRound{{false, isTargetCopying}, {true, isTargetCopying}})
		}, withCopies}, settings})
	}
	return cases
}

func interruptMoves(h *harness, interrupt func(*harness, move), rounds []moveRound) {
	for _, round := range rounds {
		leader, followers := h.FindReplicas(0)
		current := move{source: followers[0], remaining: leader}
		if round.isLeaderSource {
			current.source, current.remaining = current.remaining, current.source
		}
		spares := h.GetActiveServers(append(followers, leader)...)
		slowDisksDuring(h, func() {
			cluster.Retire(current.source)
			h.controlCluster([]*cluster.Process{current.source}, "decommission", "--no-wait")
			current.target = waitForMovePhase(h, leader, spares, round.hasReached)
		})
		interrupt(h, current)
		current.source.WaitForExit()
		require.Regexp(h.t, removalPattern, current.source.ReadLog())
		current.source.EraseDisk()
		h.WaitUntilSettled()
	}
}

// slowDisksDuring stretches each phase of a move from milliseconds to at least faultyfs.SlowSyncDelay.
func slowDisksDuring(h *harness, action func()) {
	h.recorder.RecordOutage(func() {
		setDiskFaults(h, faultyfs.Slow)
		action()
		setDiskFaults(h, faultyfs.NoFault)
	})
}

// waitForMovePhase returns the one of spares to which shard 0 is moving.
func waitForMovePhase(
	h *harness, leader *cluster.Process, spares []*cluster.Process, hasReached movePhase,
) *cluster.Process {
	var shard cluster.ShardHealth
	var index int
	h.WaitUntil("the move reaches its phase", func() bool {
		shard = leader.WaitForHealth().Shards[0]
		index = slices.IndexFunc(spares,
			func(spare *cluster.Process) bool { return slices.Contains(shard.Desired, spare.ID) })
		return index >= 0 && hasReached(shard, spares[index])
	})
	require.True(h.t, shard.IsMoving, "the move ended before the fault")
	h.t.Logf("interrupting the move at %+v", shard)
	return spares[index]
}
