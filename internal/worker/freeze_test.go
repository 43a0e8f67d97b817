//go:build unix

package worker

import (
	"context"
	"log"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/test/fixtures/loopback"
)

// With serversVariable set, the test binary is a worker process.
const serversVariable = "OUTSTEP_TEST_WORKER_SERVERS"

func TestMain(m *testing.M) {
	if servers := os.Getenv(serversVariable); servers != "" {
		log.Fatal(Run(context.Background(), Config{Servers: strings.Split(servers, ","), SlotCount: 2}))
	}
	m.Run()
}

func TestSession_FrozenWorkerStartsNoBufferedTask(t *testing.T) {
	t.Parallel()
	cluster := startFakeClusterOn(t, loopback.Listen)
	command := exec.CommandContext(t.Context(), os.Args[0])
	command.Env = append(os.Environ(), serversVariable+"="+strings.Join(cluster.addresses, ","))
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	first := receive(t, cluster.sessions)
	running := first.startCall(&pb.Task{CallId: 1})

	require.NoError(t, command.Process.Signal(syscall.SIGSTOP))
	_, err := syscall.Wait4(command.Process.Pid, nil, syscall.WUNTRACED, nil)
	require.NoError(t, err)
	first.sendTask(&pb.Task{CallId: 2, Agent: 1}, newTestInput())
	time.Sleep(sessionTimeout)
	require.NoError(t, command.Process.Signal(syscall.SIGCONT))

	second := receive(t, cluster.sessions)
	require.Equal(t, map[uint64]bool{1: false}, second.getAnnouncedCalls())
	running.response <- "{}"
	second.requireReport(1, pb.Outcome_OUTCOME_SUCCEEDED)
	require.Empty(t, cluster.modelCalls)
}
