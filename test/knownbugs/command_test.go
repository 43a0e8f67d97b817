//go:build linux

package knownbugs

import (
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/fixtures/longtest"
)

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

// After a recovery, the survivors and a new server can be fewer than the cluster's replica count.
func TestServerWithFiveReplicasMayListFewerPeers(t *testing.T) {
	c := startServers(t, cluster.Config{ServerCount: 5, ReplicaCount: 5})
	server := c.CreateServer(c.Servers[:2]...)
	server.Start()
	c.WaitUntil("the server answers or has exited", func() bool {
		statusCode, _ := server.FetchPath("/healthz")
		return statusCode != 0 || !server.IsRunning()
	})
	require.True(t, server.IsRunning(), server.ReadLog())
}
