//go:build linux

package faults

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/api"
	"outstep/test/faults/cluster"
	"outstep/test/faults/history"
	"outstep/test/faults/modelservice"
)

const (
	remotePrefix = "remote_"
	// indexPeriodStepCount is the number of steps in one section of a shard's message index.
	indexPeriodStepCount = 128
)

// addRemoteEffects returns the fault in a town with idle periods, rooms, follows, messages, totals, travel and
// param_changes.
func addRemoteEffects(original fault, lookahead int) fault {
	original.name = remotePrefix + original.name
	original.options.hasIdlePeriods, original.options.lookahead = true, lookahead
	return original
}

// A step of withMessageFlood sends up to 8 MiB.
var withMessageFlood = options{
	agentCount: 20, workerCount: 2, latency: 300 * time.Millisecond, lookahead: 2, hasMessageFlood: true,
}

func listRemoteCases() []targetedFault {
	buildCase := func(injected fault, lookahead int, selected setting) targetedFault {
		return targetedFault{addRemoteEffects(injected, lookahead), []setting{selected}}
	}
	withQuickRun := options{agentCount: 60, latency: 10 * time.Millisecond}
	withQuickRunAndFaultyDisks := withQuickRun
	withQuickRunAndFaultyDisks.serverBinary = faultyServerBinary
	withMessageFloodAndFaultyDisks := withMessageFlood
	withMessageFloodAndFaultyDisks.serverBinary = faultyServerBinary
	return []targetedFault{
		{fault{remotePrefix + "message_flood", crashDuringFlood, withMessageFlood},
			listPlazas(varyingModel, threeOnThree)},
		{fault{remotePrefix + "fork_with_lagging_follower", forkWithLaggingFollower, withMessageFlood},
			listPlazas(varyingModel, oneOnThree)},
		{fault{remotePrefix + "random_lags_during_forks", forkWithRandomLags, withMessageFloodAndFaultyDisks},
			listPlazas(varyingModel, oneOnThree, threeOnThree)},
		buildCase(fault{"reuse_during_crashes", reuseDuringCrashes, withFaultyDisks}, 4, getPlaza(threeOnThree)),
		buildCase(fault{"bit_flips_in_all_replicas", salvageMessageIndex, withSlowRun}, 2, getPlaza(oneOnThree)),
		buildCase(findCase(membershipFaults, "power_loss_target_during_copies"), 4, moveSettings[0]),
		buildCase(fault{"rewind", rewindAcrossPeriods, withQuickRun}, 4, getPlaza(fiveOnFive)),
		buildCase(findCase(backupCases, "backup_during_power_loss_into_3on3"), 16,
			listPlazas(cachingModel, sixOnSix)[0]),
		buildCase(fault{"forks_during_crashes", forkDuringCrashes, withFaultyDisks}, 8,
			listPlazas(deterministicModel, fiveOnFive)[0]),
		buildCase(fault{"crashes", crashWithOldMessages, withQuickRunAndFaultyDisks}, 4, getPlaza(threeOnThree)),
		buildCase(fault{"silences", silenceInTurn, options{workerCount: 2}}, 1, getPlaza(oneOnThree)),
		buildCase(findCase(mixedCases, "overlapping_minority_faults"), 4, getSpeculativePlaza(threeOnThree)),
		buildCase(findCase(standbyCases, "standby_kill_leader"), 16, getPlaza(sixOnSix)),
	}
}

// listExhaustiveRemoteCases repeats the other faults once each, with rotating lookaheads.
func listExhaustiveRemoteCases() (cases []targetedFault) {
	for index, row := range slices.Concat(listIdleCases(), corruptionCases, listMembershipCases()) {
		selected := row.settings[0]
		if selected.model != stubModel && !row.options.startsOnFirstRelease {
			selected.workload, row.name = modelservice.Plaza, "any_"+row.name
			lookahead := []int{4, 1, 16, 2, 8}[index%5]
			if row.options.cacheSize > 0 {
				lookahead = modelservice.TownRules.MaxSkew // A shorter one limits the depth of temporal blocks.
			}
			cases = append(cases, targetedFault{addRemoteEffects(row.fault, lookahead), []setting{selected}})
		}
	}
	return cases
}

// crashWithOldMessages allows no repeated call. The inboxes after its faults span two periods of the index.
func crashWithOldMessages(h *harness) {
	require.NoError(h.t, h.observer.WaitForStep(indexPeriodStepCount))
	failOverAndCutPower(h)
	h.WaitUntilReady()
	changeParamsAtOpenStep(h)
}

func silenceInTurn(h *harness) {
	killWorkers(h, h.Workers[:1])
	for _, silence := range []func(*harness, *cluster.Process){pauseServer, isolateServer} {
		h.WaitUntilReady()
		silence(h, h.findLeader())
	}
}

// crashDuringFlood requires an inbox that overflows on each side of a failover and of a worker's crash.
func crashDuringFlood(h *harness) {
	waitForFullInbox := func() {
		firstIndex := h.recorder.GetFrontier().CallCount
		h.WaitUntil("a call gets 1,000 messages", func() bool {
			return slices.ContainsFunc(h.recorder.GetCalls(firstIndex),
				func(call history.Call) bool { return call.Inbox.MessageCount == history.MaxInboxLength })
		})
	}
	waitForFullInbox()
	killServer(h, h.findLeader())
	waitForFullInbox()
	h.allowOneDuplicatePerAgent()
	restartProcess(h, h.findBusiestWorker())
	waitForFullInbox()
}

// rewindAcrossPeriods discards the messages of part of one period of the index, and of all of the next.
func rewindAcrossPeriods(h *harness) {
	keptStep := backUpStoppedCluster(h)
	require.Less(h.t, keptStep, indexPeriodStepCount)
	require.NoError(h.t, h.observer.WaitForStep(indexPeriodStepCount+h.lookahead))
	rollBackDisks(h, keptStep, h.Servers, h.Servers[1:], (*cluster.Process).RestoreDisk)
	repairCut(h, keptStep, func(h *harness) {
		rewindRun(h)
		// Only the run's entry may remember the calls of the discarded steps.
		for _, process := range append(slices.Clone(h.Workers), h.findLeader()) {
			restartProcess(h, process)
		}
		h.WaitUntilReady()
		changeParamsOfPausedRun(h)
	})
	require.NoError(h.t, h.observer.WaitForStep(h.recorder.GetFrontier().HighestCalledStep+h.lookahead))
}

var openStepPattern = regexp.MustCompile(`the lowest step that is still open is (\d+)`)

func changeParamsAtOpenStep(h *harness) {
	h.recorder.RecordOutage(func() {
		h.controlRun("pause")
		changeParamsOfPausedRun(h)
		h.controlRun("resume")
	})
}

// changeParamsOfPausedRun requires that every step that the model has received is closed, and changes the lowest open
// one. The history then shows whether exactly the requests from that step on have the new params.
func changeParamsOfPausedRun(h *harness) {
	submitChange := func(step int) error {
		kept := slices.DeleteFunc(modelservice.ListParamChanges(),
			func(change history.ParamChange) bool { return change.Step >= step })
		h.town.ParamChanges = append(kept, history.ParamChange{Step: step, Params: []byte(`{"tax":-1}`)})
		var entries []string
		for _, change := range h.town.ParamChanges {
			entries = append(entries, fmt.Sprintf(`{"step":%d,"params":%s}`, change.Step, change.Params))
		}
		// Only an override removes the later entries.
		return h.observer.SubmitScenario(h.t.Context(), "--set=param_changes=["+strings.Join(entries, ",")+"]")
	}
	h.waitForStartedCalls()
	calledStep := h.recorder.GetFrontier().HighestCalledStep
	err := submitChange(calledStep)
	require.Regexp(h.t, openStepPattern, fmt.Sprint(err), "the params of step %d must not change", calledStep)
	openStep, err := strconv.Atoi(openStepPattern.FindStringSubmatch(err.Error())[1])
	require.NoError(h.t, err)
	require.NoError(h.t, submitChange(openStep))
}

// flipBitsOfMessageIndex damages each index table of a stopped server and its local copy, so the repair needs a peer.
func flipBitsOfMessageIndex(h *harness, server *cluster.Process) {
	const indexKeyPrefix = 'u'
	directories := server.FindFiles("shard-0/state-*")
	require.Len(h.t, directories, 1)
	database, err := pebble.Open(directories[0], &pebble.Options{ReadOnly: true})
	require.NoError(h.t, err)
	levels, err := database.SSTables()
	require.NoError(h.t, errors.Join(err, database.Close()))
	flipCount := 0
	for _, table := range slices.Concat(levels...) {
		path := filepath.Join(directories[0], table.BackingSSTNum.String()+tableKind)
		if table.Smallest.UserKey[0] == indexKeyPrefix && server.FlipBit(path, 0.1) != nil {
			server.FlipBit(path+".copy", 0.1)
			flipCount++
		}
	}
	require.Positive(h.t, flipCount, "%s has no table of the message index", server.Name)
}

// divergencePattern matches a report of wrong content in intact files.
const divergencePattern = `differs from its digest`

// repairMessageIndex damages the leader's index. isSalvaged is false if a checkpoint has replaced the whole store,
// which happens when the damage halts it.
func repairMessageIndex(h *harness) (isSalvaged bool) {
	leader := h.findLeader()
	leader.Terminate()
	directories := leader.FindFiles("shard-0/state-*")
	flipBitsOfMessageIndex(h, leader)
	leader.Start()
	h.WaitUntilReady()
	// The digests would reveal the omissions of a salvage, before or after this scrub.
	require.NotRegexp(h.t, divergencePattern, fmt.Sprint(h.scrubCluster()))
	h.WaitUntil("the cluster is healthy", func() bool {
		err := h.runClusterCommand("status")
		require.NotRegexp(h.t, divergencePattern, fmt.Sprint(err))
		return err == nil
	})
	h.requireIntactReplicas()
	return slices.Equal(directories, leader.FindFiles("shard-0/state-*"))
}

// salvageMessageIndex reads every inbox afterwards, since the run itself reads only the undelivered messages.
func salvageMessageIndex(h *harness) {
	flipBitsInAllReplicas(h)
	const maxCheckpointCount = 8
	for checkpointCount := 1; !repairMessageIndex(h); checkpointCount++ {
		require.Less(h.t, checkpointCount, maxCheckpointCount, "no repair was a salvage")
	}
	lastStep := h.waitForStatus().MinStep
	for _, call := range h.recorder.GetCalls(0) {
		if call.Step > lastStep || call.Inbox.MessageCount == 0 {
			continue
		}
		for _, server := range h.Servers {
			statusCode, body := server.FetchPath(
				fmt.Sprintf("/v1/runs/%s/agents/%s/inbox/%d", runID, url.PathEscape(call.Agent), call.Step))
			require.Equal(h.t, http.StatusOK, statusCode, "%s", body)
			var inbox api.Inbox
			require.NoError(h.t, history.DecodeJSON(body, &inbox))
			var messages []history.ReceivedMessage
			for _, message := range inbox.Messages {
				messages = append(messages, history.ReceivedMessage{
					From: message.From, Step: int(message.Step), Body: []byte(message.BodyJSON),
				})
			}
			require.Equal(h.t, call.Inbox, history.HashInbox(messages), "inbox %v on %s", call.AgentStep, server.Name)
		}
	}
}
