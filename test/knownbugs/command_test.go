//go:build linux

package knownbugs

import (
	"io"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/fixtures/longtest"
)

func TestSIGTERMToEveryProcessOfARunSavesTheCallsInFlight(t *testing.T) {
	const agentCount = 4
	w, release := newWorkspace(t), make(chan struct{})
	var isAbandoned atomic.Bool
	model := startModel(t, func(call *modelCall) any {
		isAbandoned.CompareAndSwap(false, !call.waitForRelease(release))
		return object{}
	})
	settings := model.buildHTTPSettings(object{"calls_per_endpoint": agentCount})
	run := w.buildCommand("run", w.writeScenario("town", buildScenario(buildAgents(agentCount, nil), 1, settings)))
	w.startCommand(run)
	require.True(t, pollUntil(cluster.WaitTimeout, func() bool { return model.callCount.Load() >= agentCount }))

	processes, err := procfs.AllProcs()
	require.NoError(t, err)
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && stat.PPID == run.Process.Pid {
			require.NoError(t, syscall.Kill(process.PID, syscall.SIGTERM))
		}
	}
	time.Sleep(300 * time.Millisecond) // Two signals that are pending at once count as one.
	require.NoError(t, run.Process.Signal(syscall.SIGTERM))
	pollUntil(10*time.Second, isAbandoned.Load)
	close(release)
	_ = run.Wait()
	require.Equal(t, agentCount, w.getStatus("town").SavedSteps, "saved calls")
}

func TestExportOfAStoppedDirectoryEndsWhileAnotherIsBlocked(t *testing.T) {
	longtest.SkipIfShort(t)
	w := newWorkspace(t)
	agents := buildAgents(1, object{"private": generateText(600_000)}) // An export exceeds the buffer of a pipe.
	scenario := buildScenario(agents, 1, startModel(t, respondRandomly).buildHTTPSettings(nil))
	w.runCommand("run", w.writeScenario("town", scenario), "--workers", "1")
	exportSize := len(w.runCommand("export", "town"))
	var outputs [2]*os.File
	for index := range outputs {
		export := w.buildCommand("export", "town")
		output, err := export.StdoutPipe()
		require.NoError(t, err)
		w.startCommand(export)
		_, err = io.CopyN(io.Discard, output, 1)
		require.NoError(t, err)
		outputs[index] = output.(*os.File)
	}
	_, err := io.CopyN(io.Discard, outputs[0], int64(exportSize-1))
	require.NoError(t, err)
	require.NoError(t, outputs[0].SetReadDeadline(time.Now().Add(5*time.Second)))
	_, readError := outputs[0].Read(make([]byte, 1))
	_, err = io.Copy(io.Discard, outputs[1])
	require.NoError(t, err)
	require.ErrorIs(t, readError, io.EOF, "read after the last record of the first export")
}
