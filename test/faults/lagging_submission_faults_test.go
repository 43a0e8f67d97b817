//go:build linux

package faults

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/faults/faultyfs"
)

// forkWithLaggingFollower reads a fork's carried messages through a server while that is still receiving them.
func forkWithLaggingFollower(h *harness) {
	const forkStep, lagDuration = 2, 8 * time.Second
	h.waitForSnapshot(runID, forkStep)
	follower := h.findFollower()
	expected := readStep(h, follower, runID, "undelivered", forkStep)
	// The origin is paused, so that the submission is all that the follower lacks.
	h.recorder.RecordOutage(func() {
		h.controlRun("pause")
		removeLimit := h.LimitBandwidth(follower, int64(float64(len(expected))/lagDuration.Seconds()))
		submitEndedFork(h, "fork", forkStep)
		for startTime := time.Now(); time.Since(startTime) < lagDuration; {
			actual := readStep(h, follower, "fork", "undelivered", forkStep)
			require.True(h.t, bytes.Equal(expected, actual),
				"the fork's undelivered messages have %d of %d bytes", len(actual), len(expected))
		}
		removeLimit()
		h.WaitUntilReady()
		h.controlRun("resume")
	})
	require.NoError(h.t, h.observer.RunCommand(h.t.Context(), "verify", "fork"))
}

func buildStepPath(id, kind string, step int) string {
	return fmt.Sprintf("/v1/runs/%s/%s/%d", id, kind, step)
}

// readStep waits until server serves the "snapshots" or "undelivered" of a step.
func readStep(h *harness, server *cluster.Process, id, kind string, step int) (lines []byte) {
	h.WaitUntil(server.Name+" serves "+kind, func() bool {
		var statusCode int
		statusCode, lines = server.FetchPath(buildStepPath(id, kind, step))
		return statusCode == http.StatusOK
	})
	return lines
}

// submitEndedFork submits a fork of the observed run that begins and ends at step.
func submitEndedFork(h *harness, id string, step int) {
	town := h.buildTown()
	town.StepCount = step
	path, _ := writeSecondScenario(h, town)
	require.NoError(h.t, h.observer.RunCommand(h.t.Context(), "submit", path, "--run-id", id,
		"--set", "agents=null", "--set", fmt.Sprintf("from={run: %s, step: %d}", runID, step)))
}

// forkWithRandomLags draws a server, the cause of its lag and a fork's step. From the end of the submission, every
// server must serve the fork's whole first state or refuse the read, while that server lags and while it catches up.
func forkWithRandomLags(h *harness) {
	const roundCount, maxForkStep = 4, 3
	random := h.newRandom("")
	for round := range roundCount {
		id, step := fmt.Sprint("fork-", round), 1+random.IntN(maxForkStep)
		leader, followers := h.FindReplicas(0)
		messages := readStep(h, leader, runID, "undelivered", step)
		h.recorder.RecordOutage(func() { // The origin is paused, so that the server lacks only the submission.
			h.controlRun("pause")
			lagging := drawElement(random, followers)
			endLag := startRandomLag(h, random, lagging, len(messages))
			submitEndedFork(h, id, step)
			snapshot := readStep(h, leader, id, "snapshots", step)
			var readers sync.WaitGroup
			defer readers.Wait()
			for range 4 + random.IntN(8) { // A read that waits for the lagging server must not hold back the next.
				for _, server := range []*cluster.Process{lagging, drawElement(random, h.Servers)} {
					for kind, expected := range map[string][]byte{"snapshots": snapshot, "undelivered": messages} {
						readers.Go(func() { assertFirstResponse(h, server, buildStepPath(id, kind, step), expected) })
					}
				}
				time.Sleep(400 * time.Millisecond)
			}
			endLag()
			readers.Wait()
			h.WaitUntilReady()
			h.controlRun("resume")
		})
		require.NoError(h.t, h.observer.RunCommand(h.t.Context(), "verify", id))
	}
}

// startRandomLag delays a submission of submissionBytes on server.
func startRandomLag(h *harness, random *rand.Rand, server *cluster.Process, submissionBytes int) (endLag func()) {
	switch random.IntN(6) {
	case 0:
		server.SetDiskFault(faultyfs.Slow)
	case 1:
		h.Isolate(server)
	case 2:
		server.SendSignal(syscall.SIGSTOP)
		return func() { server.SendSignal(syscall.SIGCONT) }
	default:
		return h.LimitBandwidth(server, int64(max(submissionBytes, 1<<20)/(2+random.IntN(6))))
	}
	return func() { repairFaults(h) }
}

// assertFirstResponse repeats a read until it is neither refused nor unanswered.
func assertFirstResponse(h *harness, server *cluster.Process, path string, expected []byte) {
	for startTime := time.Now(); time.Since(startTime) < cluster.WaitTimeout; time.Sleep(10 * time.Millisecond) {
		if statusCode, body := server.FetchPath(path); statusCode != 0 && statusCode != http.StatusServiceUnavailable {
			assert.True(h.t, statusCode == http.StatusOK && bytes.Equal(expected, body),
				"%s answered %s with status %d and %d of %d bytes",
				server.Name, path, statusCode, len(body), len(expected))
			return
		}
	}
	h.t.Errorf("%s did not serve %s within %v", server.Name, path, cluster.WaitTimeout)
}
