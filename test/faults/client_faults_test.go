//go:build linux

package faults

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/faults/history"
	"outstep/test/faults/modelservice"
	"outstep/test/faults/observer"
)

// clientFaults holds the faults of the model service and of clients, and the backpressure cases.
var clientFaults = []fault{
	buildModelFault("model_hangs", modelservice.Hang),
	buildModelFault("model_hangs_mid_body", modelservice.HangMidBody),
	buildModelFault("model_closes_mid_body", modelservice.CloseMidBody),
	buildModelFault("model_closes_before_header", modelservice.CloseBeforeHeader),
	{"rate_limit_burst", func(h *harness) { limitRateDuring(h, sleepThroughTimeouts) }, options{}},
	{"slow_readers", func(h *harness) { stallReadersDuring(h, 12, h.requireProgress) }, options{}},
	{"workers_reconnect", func(h *harness) { killServer(h, h.findLeader()) }, options{workerCount: 24, slotCount: 3}},
	{"submit_client_crash", func(h *harness) { crashDuringSubmit(h, func(killClient func()) { killClient() }) },
		options{}},
	{"submit_leader_crash",
		func(h *harness) { crashDuringSubmit(h, func(func()) { restartProcess(h, h.findLeader()) }) }, options{}},
	{"submit_power_loss", func(h *harness) {
		crashDuringSubmit(h, func(killClient func()) {
			crashAllServers(h, cluster.CutPower)
			killClient()
		})
	}, withFaultyDisks},
	{"pause_run_across_failover", pauseRunAcrossFailover, options{}},
}

// buildModelFault permits one duplicate for each call that the model did not answer in full.
func buildModelFault(name string, injected modelservice.Fault) fault {
	return fault{name, func(h *harness) {
		const period, faultyCallCount = 10, 30
		firstIndex := h.recorder.GetFrontier().CallCount
		h.service.SetFault(injected, period)
		h.WaitUntil("the faulty calls are made", func() bool {
			return h.recorder.GetFrontier().CallCount >= firstIndex+period*faultyCallCount
		})
		h.service.ClearFault()
		endIndex := h.recorder.GetFrontier().CallCount
		sleepThroughTimeouts()
		h.requireProgress()
		h.WaitUntil("the faulty calls have ended", func() bool {
			isRunning := func(call history.Call) bool { return call.Outcome == history.Running }
			return !slices.ContainsFunc(h.recorder.GetCalls(0)[:endIndex], isRunning)
		})
		h.allowRepeatOfAbortedCalls()
		require.Positive(h.t, h.maxDuplicateCount)
	}, options{modelTimeout: shortModelTimeout}}
}

func (h *harness) allowRepeatOfAbortedCalls() {
	for _, call := range h.recorder.GetCalls(0) {
		if call.Outcome == history.Aborted && h.maxDuplicateCount != history.Unlimited {
			h.maxDuplicateCount++
		}
	}
}

func limitRateDuring(h *harness, action func()) {
	h.recorder.RecordOutage(func() {
		h.service.SetFault(modelservice.RateLimit, 1)
		h.WaitUntil("last_error shows the service's message", func() bool {
			return strings.Contains(h.getStatus().LastError, modelservice.RateLimitMessage)
		})
		action()
		h.service.ClearFault()
	})
}

// stallReadersDuring opens readerCount connections that each request more
// snapshots than the socket buffers hold, and read nothing.
func stallReadersDuring(h *harness, readerCount int, action func()) {
	const requestCount = 300
	for index := range readerCount {
		address := h.Servers[index%h.serverCount].GetAddress()
		connection, err := net.Dial("tcp", address)
		require.NoError(h.t, err)
		defer connection.Close()
		request := fmt.Appendf(nil, "GET /v1/runs/%s/snapshots/1 HTTP/1.1\r\nHost: %s\r\n\r\n", runID, address)
		_, err = connection.Write(bytes.Repeat(request, requestCount))
		require.NoError(h.t, err)
	}
	sleepThroughTimeouts()
	action()
}

// writeSecondScenario returns the path of a scenario for town, and the separate recorder of its calls.
func writeSecondScenario(h *harness, town *modelservice.Town) (string, *history.Recorder) {
	scenario, recorder := observer.NewTownScenario(town), history.NewRecorder()
	scenario.ModelURL = "http://" + h.StartHTTPServer(modelservice.New(recorder, town).NewHandler(""))
	path, err := scenario.WriteFiles(h.t.TempDir())
	require.NoError(h.t, err)
	return path, recorder
}

// crashDuringSubmit submits further runs and calls crash partway through each
// submission. The run must then be absent or complete, and a second submission must succeed.
func crashDuringSubmit(h *harness, crash func(killClient func())) {
	town := &modelservice.Town{Workload: modelservice.Plaza, AgentCount: 4000, StepCount: 1, OutputBytes: 1024}
	path, _ := writeSecondScenario(h, town)
	var expected []byte
	for _, agent := range town.BuildAgents() {
		expected = fmt.Appendf(expected, `{"id":%q,"step":0,"x":%d,"y":%d,"public":%s,"private":%s,"output":null}`+"\n",
			agent.ID, agent.X, agent.Y, agent.Public, agent.Private)
	}
	isPresent := func(id string) bool {
		var statusCode int
		var snapshot []byte
		h.WaitUntil("the run is served or not found", func() bool {
			statusCode, snapshot = h.Servers[0].FetchPath("/v1/runs/" + id + "/snapshots/0")
			return statusCode != 0 && statusCode != http.StatusServiceUnavailable
		})
		require.True(h.t, statusCode == http.StatusNotFound || bytes.Equal(expected, snapshot),
			"snapshot 0 of run %s has status %d and %d bytes, expected %d bytes",
			id, statusCode, len(snapshot), len(expected))
		return statusCode == http.StatusOK
	}
	submitRun := func(ctx context.Context, id string) error {
		return h.observer.RunCommand(ctx, "submit", path, "--run-id", id)
	}

	start := time.Now()
	require.NoError(h.t, submitRun(h.t.Context(), "timed"))
	submitDuration := time.Since(start)
	require.NoError(h.t, h.observer.RunCommand(h.t.Context(), "delete", "timed"))
	for _, percentage := range []time.Duration{55, 70, 85} {
		id, result := fmt.Sprintf("interrupted-%d", percentage), make(chan error, 1)
		ctx, killClient := context.WithTimeout(h.t.Context(), cluster.WaitTimeout)
		go func() { result <- submitRun(ctx, id) }()
		time.Sleep(submitDuration * percentage / 100)
		crash(killClient)
		isAcknowledged := <-result == nil
		killClient()
		h.WaitUntilReady()
		require.True(h.t, isPresent(id) || !isAcknowledged, "run %s was acknowledged and then lost", id)
		require.NoError(h.t, submitRun(h.t.Context(), id))
		require.True(h.t, isPresent(id))
		require.NoError(h.t, h.observer.RunCommand(h.t.Context(), "delete", id))
		require.False(h.t, isPresent(id))
	}
}

func pauseRunAcrossFailover(h *harness) {
	h.recorder.RecordOutage(func() {
		h.controlRun("pause")
		h.waitForStartedCalls()
		callCount := h.recorder.GetFrontier().CallCount
		restartProcess(h, h.findLeader())
		sleepThroughTimeouts()
		require.Equal(h.t, callCount, h.recorder.GetFrontier().CallCount, "calls started while the run was paused")
		h.controlRun("resume")
	})
}
