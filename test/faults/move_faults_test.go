//go:build linux

package faults

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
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

var moveRoles = []struct {
	name       string
	findServer func(move) *cluster.Process
}{
	{"source", func(current move) *cluster.Process { return current.source }},
	{"target", func(current move) *cluster.Process { return current.target }},
	{"voter", func(current move) *cluster.Process { return current.remaining }},
}

// movePhase is a state of a move of shard 0, which has three replicas.
type movePhase struct {
	// The shard's configuration has this many members and voters during the phase.
	memberCount, voterCount int
	hasBegun                func(shard cluster.ShardHealth, target *cluster.Process) bool
	// interruptsChange delays the fault until the leader has begun the change or handover that ends the phase.
	interruptsChange bool
}

var (
	additionPhase = movePhase{3, 3, hasTargetDirectory, false}
	copyPhase     = movePhase{4, 3, isTargetCopying, false}
	removalPhase  = movePhase{4, 4, isTargetVoter, true}
)

func hasTargetDirectory(_ cluster.ShardHealth, target *cluster.Process) bool {
	return target.HasReplica(0)
}

func isTargetCopying(_ cluster.ShardHealth, target *cluster.Process) bool {
	return strings.Contains(target.ReadLog(), fmt.Sprintf("fetching a checkpoint node=%d shard=0", target.ID))
}

func isTargetVoter(shard cluster.ShardHealth, target *cluster.Process) bool {
	return slices.Contains(shard.Voters, target.ID)
}

// moveRound decommissions one server, and interrupts its move of shard 0 in phase.
type moveRound struct {
	isLeaderSource bool
	phase          movePhase
}

// With shortLogTuning, a Raft log is truncated after 2 MiB, so a new replica needs a checkpoint, which takes seconds.
var shortLogTuning = server.Tuning{Replica: replica.Tuning{LogBudgetDivisor: 96, TransferBytesPerSecond: 2 << 20}}

var moveSettings = listPlazas(varyingModel, topology{2, 6, 3})

func listMoveCases() (cases []targetedFault) {
	interruptions := map[string]func(*harness, move){
		"kill_all":       func(h *harness, current move) { crashActiveServers(h, cluster.Kill, current.source) },
		"copy_all":       func(h *harness, current move) { crashActiveServers(h, killAndCopyDisks, current.source) },
		"power_loss_all": func(h *harness, current move) { crashActiveServers(h, cluster.CutPower, current.source) },
	}
	for name, inject := range map[string]serverOutage{
		"power_loss": cutPowerOfServers, "partition": partitionServers, "erase": replaceDisks,
	} {
		for _, role := range moveRoles {
			interruptions[name+"_"+role.name] = func(h *harness, current move) { inject(h, role.findServer(current)) }
		}
	}
	for _, name := range slices.Sorted(maps.Keys(interruptions)) {
		cases = append(cases, buildMoveCase(name, interruptions[name]))
	}
	for _, name := range []string{"power_loss_all", "power_loss_target", "erase_source", "partition_voter"} {
		cases = append(cases, buildCopyCase(name, interruptions[name]))
	}
	return cases
}

func buildMoveCase(name string, interrupt func(*harness, move)) targetedFault {
	return targetedFault{fault{name + "_during_moves", func(h *harness) {
		interruptMoves(h, interrupt, []moveRound{{false, additionPhase}, {false, removalPhase}, {true, removalPhase}})
	}, options{serverBinary: faultyServerBinary, hasMoves: true, holdsMoves: true}}, moveSettings}
}

func buildCopyCase(name string, interrupt func(*harness, move)) targetedFault {
	return targetedFault{fault{name + "_during_copies", func(h *harness) {
		h.WaitUntil("each shard has 3 MB", func() bool { return h.getStatus().CountSavedCalls() >= 3000 })
		interruptMoves(h, interrupt, []moveRound{{false, copyPhase}, {true, copyPhase}})
	}, options{
		serverBinary: faultyServerBinary, tuning: shortLogTuning, hasMoves: true, holdsMoves: true,
		outputBytes: 2048, slotCount: 10,
	}}, moveSettings}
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
			releaseMoves := holdMoves(h, round.phase)
			cluster.Retire(current.source)
			h.controlCluster([]*cluster.Process{current.source}, "decommission", "--no-wait")
			current.target = waitForMovePhase(h, leader, spares, round.phase)
			releaseMoves()
		})
		interrupt(h, current)
		current.source.WaitForExit()
		require.Regexp(h.t, removalPattern, current.source.ReadLog())
		current.source.EraseDisk()
		h.WaitUntilSettled()
	}
}

// slowDisksDuring stretches each phase of a move from milliseconds to at least faultyfs.SlowSyncDelay.
// Saving must continue, though with longer pauses than maxSavingPause.
func slowDisksDuring(h *harness, action func()) {
	h.recorder.RecordOutage(func() {
		setDiskFaults(h, faultyfs.Slow)
		answeredCount := h.recorder.GetFrontier().AnsweredCount
		h.WaitUntil("a later response is saved", func() bool { return h.getStatus().CountSavedCalls() > answeredCount })
		action()
		setDiskFaults(h, faultyfs.NoFault)
	})
}

// changePattern matches a leader's log line for a step that follows removalPhase.
var changePattern = regexp.MustCompile(`(removing a member|handing over leadership) node=\d+ shard=0 `)

// holdMoves keeps every move from leaving phase, so that the phase lasts until the harness has observed it.
func holdMoves(h *harness, phase movePhase) (release func()) {
	path := filepath.Join(h.directory, fmt.Sprintf("hold-%d-%d", phase.memberCount, phase.voterCount))
	require.NoError(h.t, os.WriteFile(path, nil, 0o600))
	countChanges := func() (count int) {
		for _, server := range h.Servers {
			count += len(changePattern.FindAllString(server.ReadLog(), -1))
		}
		return count
	}
	return func() {
		changeCount := countChanges()
		require.NoError(h.t, os.Remove(path))
		if phase.interruptsChange {
			h.WaitUntil("the leader continues the move", func() bool { return countChanges() > changeCount })
		}
	}
}

// waitForMovePhase returns the one of spares to which shard 0 is moving.
func waitForMovePhase(
	h *harness, leader *cluster.Process, spares []*cluster.Process, phase movePhase,
) *cluster.Process {
	var shard cluster.ShardHealth
	var index int
	h.WaitUntil("the move reaches its phase", func() bool {
		shard = leader.WaitForHealth().Shards[0]
		index = slices.IndexFunc(spares,
			func(spare *cluster.Process) bool { return slices.Contains(shard.Desired, spare.ID) })
		return index >= 0 && phase.hasBegun(shard, spares[index])
	})
	require.True(h.t, shard.IsMoving, "the move ended before the fault")
	h.t.Logf("interrupting the move at %+v", shard)
	return spares[index]
}
