//go:build linux

package faults

import (
	"slices"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/faults/faultyfs"
)

// move has the servers of a move of shard 0. The one that stays is the leader, unless the source is.
type move struct{ source, target, remaining *cluster.Process }

func listMoveCases() []targetedFault {
	buildCase := func(name string, interrupt func(*harness, move)) targetedFault {
		return targetedFault{fault{name + "_during_moves", func(h *harness) { interruptMoves(h, interrupt) },
			options{serverBinary: faultyServerBinary, hasMoves: true}}, listPlazas(varyingModel, topology{2, 6, 3})}
	}
	buildCrashOfAll := func(crash func(...*cluster.Process)) func(*harness, move) {
		return func(h *harness, current move) {
			servers := append(h.GetActiveServers(), current.source)
			h.recordOutageUntilProgress(func() {
				crash(servers...)
				startProcesses(servers...)
			})
		}
	}
	cases := []targetedFault{
		buildCase("kill_all", buildCrashOfAll(cluster.Kill)),
		buildCase("power_loss_all", buildCrashOfAll(cluster.CutPower)),
	}
	for _, outage := range []namedOutage{
		{"power_loss", cutPowerOfServers}, {"partition", partitionServers}, {"erase", replaceDisks},
	} {
		cases = append(cases,
			buildCase(outage.name+"_source", func(h *harness, current move) { outage.inject(h, current.source) }),
			buildCase(outage.name+"_target", func(h *harness, current move) { outage.inject(h, current.target) }),
			buildCase(outage.name+"_voter", func(h *harness, current move) { outage.inject(h, current.remaining) }))
	}
	return cases
}

// movePhase reports whether the move of shard to target has reached a phase.
type movePhase func(shard cluster.ShardHealth, target *cluster.Process) bool

func hasTargetDirectory(_ cluster.ShardHealth, target *cluster.Process) bool {
	return target.HasReplica(0)
}

func isTargetVoter(shard cluster.ShardHealth, target *cluster.Process) bool {
	return slices.Contains(shard.Voters, target.ID)
}

// interruptMoves decommissions three of six servers, one after another, and interrupts each one's move of shard 0.
func interruptMoves(h *harness, interrupt func(*harness, move)) {
	for _, round := range []struct {
		isLeaderSource bool
		hasReached     movePhase
	}{{false, hasTargetDirectory}, {false, isTargetVoter}, {true, isTargetVoter}} {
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
