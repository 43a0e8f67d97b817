//go:build linux

package faults

import (
	"bytes"
	"fmt"
	"net/http"
	"time"

	"github.com/stretchr/testify/require"
)

// forkWithLaggingFollower reads a fork's carried messages through a server while that is still receiving them.
func forkWithLaggingFollower(h *harness) {
	const forkStep, lagDuration = 2, 8 * time.Second
	h.waitForSnapshot(runID, forkStep)
	follower := h.findFollower()
	readMessages := func(id string) (lines []byte) {
		h.WaitUntil("the undelivered messages are served", func() bool {
			var statusCode int
			statusCode, lines = follower.FetchPath(fmt.Sprintf("/v1/runs/%s/undelivered/%d", id, forkStep))
			return statusCode == http.StatusOK
		})
		return lines
	}
	town, expected := h.buildTown(), readMessages(runID)
	town.StepCount = forkStep
	path, _ := writeSecondScenario(h, town)
	// The origin is paused, so that the submission is all that the follower lacks.
	h.recorder.RecordOutage(func() {
		h.controlRun("pause")
		removeLimit := h.LimitBandwidth(follower, int64(float64(len(expected))/lagDuration.Seconds()))
		require.NoError(h.t, h.observer.RunCommand(h.t.Context(), "submit", path, "--run-id", "fork",
			"--set", "agents=null", "--set", fmt.Sprintf("from={run: %s, step: %d}", runID, forkStep)))
		for startTime := time.Now(); time.Since(startTime) < lagDuration; {
			actual := readMessages("fork")
			require.True(h.t, bytes.Equal(expected, actual),
				"the fork's undelivered messages have %d of %d bytes", len(actual), len(expected))
		}
		removeLimit()
		h.WaitUntilReady()
		h.controlRun("resume")
	})
	require.NoError(h.t, h.observer.RunCommand(h.t.Context(), "verify", "fork"))
}
