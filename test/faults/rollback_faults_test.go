//go:build linux

package faults

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/faults/history"
	"outstep/test/faults/modelservice"
)

const (
	rewindAdvice   = "outstep rewind"
	recoveryAdvice = "`outstep cluster recover`"
)

// rollbackCases lose saved steps, which is beyond promise 2. Whatever is saved afterwards must still be right.
var rollbackCases = []targetedFault{
	{fault{"restored_cluster", restoreCluster, options{}}, listPlazas(cachingModel, oneOnThree, fiveOnFive)},
	{fault{"rolled_back_cluster", rollBackCluster, withFreeSlots}, slices.Concat(
		listPlazas(varyingModel, fiveOnFive), listPlazas(deterministicModel, oneOnThree),
		[]setting{getSpeculativePlaza(threeOnThree)})},
	{fault{"rolled_back_neighbors", rollBackNeighbors, withFreeSlots},
		append(listPlazas(varyingModel, oneOnThree, fiveOnFive), listPlazas(deterministicModel, threeOnThree)...)},
	// The first server has a replica of shard 0, and the last has none.
	{fault{"restored_all_but_first_server", func(h *harness) { restoreServers(h, h.Servers[1:], rewindRun) },
		options{}},
		append(listPlazas(varyingModel, fiveOnFive), getSpeculativePlaza(sixOnSix))},
	{fault{"restored_all_but_last_server",
		func(h *harness) { restoreServers(h, h.Servers[:h.serverCount-1], rewindRun) },
		options{}}, listPlazas(cachingModel, fiveOnFive, sixOnSix)},
	{fault{"interrupted_rewind", func(h *harness) { restoreServers(h, h.Servers[1:], interruptRewind) }, options{}},
		listPlazas(varyingModel, fiveOnFive)},
	{fault{"restored_shards_of_completed_run", restoreCompletedRun, options{stepCount: 50}},
		listPlazas(varyingModel, fiveOnFive)},
	{fault{"rolled_back_shards_of_completed_run", rollBackCompletedRun, options{stepCount: 50}},
		listPlazas(varyingModel, sixOnSix)},
	{fault{"two_empty_disks", func(h *harness) { eraseTwoDisks(h, 3) }, options{}},
		listPlazas(varyingModel, threeOnThree, fiveOnFive, sixOnSix)},
	{fault{"two_empty_disks_beyond_skew", func(h *harness) { eraseTwoDisks(h, modelservice.TownRules.MaxSkew+3) },
		options{latency: 10 * time.Millisecond}}, listPlazas(varyingModel, fiveOnFive)},
	{fault{"rolled_back_shards", rollBackShards, options{}}, listPlazas(varyingModel, sixOnSix)},
	{fault{"mixed_histories", mixHistories, withFreeSlots}, listPlazas(varyingModel, sixOnSix)},
}

// pauseStepRollbackCases repeat two of those cases with a pause step, which aligns the clocks.
var pauseStepRollbackCases = []targetedFault{
	{fault{"rolled_back_aligned_neighbors", rollBackAlignedNeighbors, withFreeSlots},
		append(listPlazas(varyingModel, oneOnThree, fiveOnFive), listPlazas(deterministicModel, threeOnThree)...)},
	{fault{"mixed_paused_histories", mixPausedHistories, withFreeSlots}, listPlazas(varyingModel, sixOnSix)},
}

// takeSnapshots backs up servers at one instant, and returns a step that every backup has.
func takeSnapshots(h *harness, servers []*cluster.Process) (keptStep int) {
	keptStep = h.getStatus().MinStep
	h.recorder.RecordOutage(func() {
		pauseDuring(func() {
			for _, server := range servers {
				server.BackUpDisk()
			}
		}, servers...)
	})
	return keptStep
}

// backUpStoppedCluster lets the run advance after the backup, and returns a step that the backup has.
func backUpStoppedCluster(h *harness) (keptStep int) {
	keptStep = crashAndBackUpServers(h)
	h.requireProgress()
	return keptStep
}

func crashAndBackUpServers(h *harness) (keptStep int) {
	keptStep = h.getStatus().MinStep
	crashAllServers(h, func(servers ...*cluster.Process) {
		cluster.Kill(servers...)
		for _, server := range servers {
			server.BackUpDisk()
		}
	})
	h.WaitUntilReady()
	return keptStep
}

// holdCallsBeforePauseStep returns a pause step that no agent reaches until the model's fault is replaced.
func (h *harness) holdCallsBeforePauseStep() (step int) {
	step = h.holdCalls() + 1
	h.controlRun("pause", "--at-step", strconv.Itoa(step))
	return step
}

// rollBackDisks kills the stopped servers, applies replace to the changed ones, and starts them all again.
// The workers keep running. It returns the number of calls that the model had received before the start.
func rollBackDisks(
	h *harness, keptStep int, stopped, changed []*cluster.Process, replace func(*cluster.Process),
) (callCount int) {
	cluster.Kill(stopped...)
	h.HealNetwork()
	for _, server := range changed {
		replace(server)
	}
	if len(stopped) < len(h.Servers) {
		// The coordinator may still run, and start the steps that were ready. No status shows the last of them.
		time.Sleep(time.Second)
	}
	h.waitForStartedCalls()
	h.recorder.RecordRollback(keptStep)
	callCount = h.recorder.GetFrontier().CallCount
	startProcesses(stopped...)
	h.acceptReportedLoss(changed)
	h.WaitUntilReady()
	return callCount
}

// acceptReportedLoss follows the manual after older or empty disks have replaced those of the changed servers. A shard
// continues by itself if no server and no worker can tell, and it must if most of its replicas have their disks.
func (h *harness) acceptReportedLoss(changed []*cluster.Process) {
	h.WaitUntil("every server is ready, or a shard waits for a recovery", func() bool {
		shards := h.listShardsAwaitingRecovery()
		for _, shard := range shards {
			require.True(h.t, h.hasMajority(changed, shard), "shard %d needlessly waits for a recovery", shard)
		}
		if len(shards) > 0 {
			h.recoveryCount++
			h.recorder.RecordOutage(func() { h.controlCluster(nil, "recover", "--yes") })
		}
		isUnready := func(server *cluster.Process) bool { return !server.IsReady() }
		return !slices.ContainsFunc(h.GetActiveServers(), isUnready)
	})
}

// hasMajority requires that no replica has moved, unless servers are all of the cluster's.
func (h *harness) hasMajority(servers []*cluster.Process, shard int) bool {
	isElsewhere := func(id int) bool { return !slices.Contains(servers, h.Servers[id-1]) }
	return len(servers) == len(h.Servers) ||
		2*len(slices.DeleteFunc(h.listInitialVoters()[shard], isElsewhere)) > h.replicaCount
}

func (h *harness) isRecoveryAdvised() bool { return len(h.listShardsAwaitingRecovery()) > 0 }

var recoveryAdvicePattern = regexp.MustCompile(`shards (\[[\d ]+\]): [^"]*` + recoveryAdvice)

func (h *harness) listShardsAwaitingRecovery() (shards []int) {
	_, body := h.GetActiveServers()[0].FetchPath("/v1/cluster/health")
	for _, match := range recoveryAdvicePattern.FindAllSubmatch(body, -1) {
		var listed []int
		require.NoError(h.t, json.Unmarshal(bytes.ReplaceAll(match[1], []byte(" "), []byte(",")), &listed))
		shards = append(shards, listed...)
	}
	return shards
}

func restoreCluster(h *harness) {
	keptStep := backUpStoppedCluster(h)
	h.waitForAcknowledgedStep(h.getStatus().MinStep)
	rollBackDisks(h, keptStep, h.Servers, h.Servers, (*cluster.Process).RestoreDisk)
	h.requireProgress()
	isCached := func(call history.Call) bool { return call.Outcome == history.Cached }
	require.True(h.t, slices.ContainsFunc(h.recorder.GetCalls(0), isCached), "no repeated step kept its key")
}

// rollBackCluster leaves no sign of the rollback on any disk. The model answers calls of
// the abandoned history at the time when the new history can accept their records.
func rollBackCluster(h *harness) {
	const heldCallCount = 20
	keptStep := takeSnapshots(h, h.Servers)
	h.requireProgress()
	firstIndex := h.recorder.GetFrontier().CallCount
	h.service.SetFaultIf(modelservice.Hold, func(callIndex int, _ history.AgentStep) bool {
		return callIndex >= firstIndex && callIndex < firstIndex+heldCallCount
	})
	h.WaitUntil("the calls are held", func() bool { return len(h.recorder.GetCalls(firstIndex)) >= heldCallCount })
	lowestCall := slices.MinFunc(h.recorder.GetCalls(firstIndex)[:heldCallCount],
		func(a, b history.Call) int { return cmp.Compare(a.Step, b.Step) })
	rollBackDisks(h, keptStep, h.Servers, h.Servers, (*cluster.Process).RollBackDisk)
	require.NoError(h.t, h.observer.WaitForStep(lowestCall.Step-1))
	h.service.ClearFault()
}

func rollBackNeighbors(h *harness) { loseNeighborSteps(h, h.holdCalls()+1, func() {}) }

func rollBackAlignedNeighbors(h *harness) {
	step := h.holdCallsBeforePauseStep()
	loseNeighborSteps(h, step, func() {
		h.WaitUntil("every step up to the pause step is saved or held", func() bool {
			return h.getStatus().SavedSteps+h.service.CountHeldCalls() >= h.agentCount*step
		})
		h.controlRun("pause", "--at-step", "none")
	})
}

// loseNeighborSteps loses the latest steps of a few agents in the plaza. Every other agent keeps
// its clock, so its running call is for exactly its next step, from an input that may be lost.
func loseNeighborSteps(h *harness, step int, beforeSnapshots func()) {
	isLost := func(id string) bool { return strings.HasPrefix(id, "plaza") && strings.HasSuffix(id, "0") }
	h.service.SetFaultIf(modelservice.Hold, func(_ int, key history.AgentStep) bool {
		return key.Step > step || key.Step == step && isLost(key.Agent)
	})
	require.NoError(h.t, h.observer.WaitForStep(step-1))
	beforeSnapshots()
	h.waitForHeldCalls()
	keptStep := takeSnapshots(h, h.Servers)
	h.service.SetFaultIf(modelservice.Hold, func(_ int, key history.AgentStep) bool {
		return key.Step > step && !isLost(key.Agent)
	})
	h.waitForAcknowledgedStep(step)
	rollBackDisks(h, keptStep, h.Servers, h.Servers, (*cluster.Process).RollBackDisk)
	h.service.ClearFault()
}

// waitForAcknowledgedStep outlasts the delayed acknowledgments, before which a worker could send a record again.
func (h *harness) waitForAcknowledgedStep(step int) {
	require.NoError(h.t, h.observer.WaitForStep(step))
	time.Sleep(time.Second)
}

// restoreServers stops all servers and restores some, so that only the shards without another replica lose steps.
func restoreServers(h *harness, restored []*cluster.Process, rewind func(*harness)) {
	keptStep := backUpStoppedCluster(h)
	callCount := rollBackDisks(h, keptStep, h.Servers, restored, (*cluster.Process).RestoreDisk)
	repairCut(h, keptStep, func(h *harness) {
		require.Equal(h.t, callCount, h.recorder.GetFrontier().CallCount, "calls started from an inconsistent cut")
		rewind(h)
	})
}

// restoreCompletedRun leaves shard 0 with a completed run whose steps other shards have lost.
func restoreCompletedRun(h *harness) {
	keptStep := backUpStoppedCluster(h)
	h.controlRun("wait")
	rollBackDisks(h, keptStep, h.Servers, h.Servers[1:], (*cluster.Process).RestoreDisk)
	repairCut(h, keptStep, rewindRun)
}

// rollBackCompletedRun does the same while the coordinator keeps running.
func rollBackCompletedRun(h *harness) {
	replicas := h.Servers[3:]
	keptStep := takeSnapshots(h, replicas)
	h.controlRun("wait")
	rollBackDisks(h, keptStep, replicas, replicas, (*cluster.Process).RollBackDisk)
	repairCut(h, keptStep, rewindRun)
}

// eraseTwoDisks leaves the last shard with one replica, which lacks lostStepCount steps.
// The other servers keep running.
func eraseTwoDisks(h *harness, lostStepCount int) {
	replicas, keptStep := h.Servers[h.serverCount-3:], h.getStatus().MinStep
	h.requireProgress()
	h.Isolate(replicas[0])
	h.requireProgress()
	require.NoError(h.t, h.observer.WaitForStep(h.getStatus().MinStep+lostStepCount))
	rollBackDisks(h, keptStep, replicas, replicas[1:], (*cluster.Process).EraseDisk)
	require.Positive(h.t, h.recoveryCount, "the shard continued without a majority")
	repairCut(h, keptStep, rewindRun)
}

// rollBackShards rolls back every replica of half of the shards while the coordinator keeps running.
func rollBackShards(h *harness) {
	replicas := h.Servers[3:]
	keptStep := takeSnapshots(h, replicas)
	h.requireProgress()
	rollBackDisks(h, keptStep, replicas, replicas, (*cluster.Process).RollBackDisk)
	repairCut(h, keptStep, rewindRun)
}

// mixHistories takes half of the shards from each of two histories in which all clocks are equal.
func mixHistories(h *harness) {
	keptStep := backUpStoppedCluster(h)
	lastStep := h.holdCalls()
	h.service.SetFaultIf(modelservice.Hold, func(_ int, key history.AgentStep) bool { return key.Step > lastStep })
	for _, changed := range [][]*cluster.Process{h.Servers, h.Servers[3:]} {
		h.waitForAcknowledgedStep(lastStep)
		rollBackDisks(h, keptStep, h.Servers, changed, (*cluster.Process).SwapDisk)
	}
	h.service.ClearFault()
	repairCut(h, keptStep, rewindRun)
}

// mixPausedHistories does the same, but only its second rollback has running calls.
func mixPausedHistories(h *harness) {
	lastStep := h.holdCallsBeforePauseStep()
	keptStep := crashAndBackUpServers(h)
	h.service.ClearFault()
	h.waitForAcknowledgedStep(lastStep)
	rollBackDisks(h, keptStep, h.Servers, h.Servers, (*cluster.Process).SwapDisk)
	h.waitForAcknowledgedStep(lastStep)
	h.requirePause("paused at step")
	h.service.SetFault(modelservice.Hold, 1)
	h.controlRun("resume")
	h.waitForHeldCalls()
	rollBackDisks(h, keptStep, h.Servers, h.Servers[3:], (*cluster.Process).SwapDisk)
	h.service.ClearFault()
	repairCut(h, keptStep, rewindRun)
}

// repairCut accepts a run that continues by itself. The check of its records shows whether that was right.
func repairCut(h *harness, keptStep int, rewind func(*harness)) {
	h.allowOneDuplicatePerAgent()
	minStep := h.waitForStatus().MinStep
	h.WaitUntil("the run pauses or advances", func() bool {
		return h.getStatus().State == "paused" || h.getStatus().MinStep >= minStep+3
	})
	if h.getStatus().State != "paused" {
		h.t.Log("the run continued without a rewind")
		return
	}
	h.requirePause(rewindAdvice)
	h.assertRefusedResume(rewindAdvice)
	restartProcess(h, h.findLeader())
	h.assertRefusedResume(rewindAdvice)
	h.requirePause(rewindAdvice)
	rewind(h)
	h.recorder.RecordRollback(keptStep)
	h.controlRun("resume")
}

func rewindRun(h *harness) { h.controlRun("rewind", "--yes") }

// interruptRewind crashes all servers at later and later points of the command, until it succeeds.
func interruptRewind(h *harness) {
	for delay := 10 * time.Millisecond; ; delay += delay / 2 {
		require.Less(h.t, delay, cluster.WaitTimeout, "rewind never succeeded")
		h.WaitUntilReady()
		ctx, killClient := context.WithCancel(h.t.Context())
		result := make(chan error, 1)
		go func() { result <- h.observer.RunCommand(ctx, "rewind", runID, "--yes") }()
		time.Sleep(delay)
		cluster.Kill(h.Servers...)
		killClient()
		err := <-result
		startProcesses(h.Servers...)
		if err == nil {
			return
		}
	}
}
