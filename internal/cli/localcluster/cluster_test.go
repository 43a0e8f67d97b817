package localcluster

import (
	"context"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// brokenIDsVariable lists the ids of the fake servers that exit at once.
const brokenIDsVariable = "OUTSTEP_TEST_BROKEN_IDS"

// TestMain makes a child of the test binary a fake server, which only listens, or a command that succeeds.
func TestMain(m *testing.M) {
	if os.Getenv(childVariable) == "" {
		os.Exit(m.Run())
	}
	if slices.Contains(os.Args, "init") {
		return
	}
	ExitWithParent()
	getFlag := func(name string) string { return os.Args[slices.Index(os.Args, name)+1] }
	if strings.Contains(os.Getenv(brokenIDsVariable), getFlag("--id")) {
		log.Fatal("checksum mismatch")
	}
	listenConfig := GetListenConfig()
	listener, err := listenConfig.Listen(context.Background(), "tcp", getFlag("--listen"))
	if err == nil {
		err = http.Serve(listener, nil)
	}
	log.Fatal(err)
}

func startTestCluster(t *testing.T, config Config) *Cluster {
	cluster, err := Start(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(cluster.Kill)
	return cluster
}

func TestACrashedProcessRestartsOnItsPortButAKilledOneStaysDown(t *testing.T) {
	servers := startTestCluster(t, Config{Directory: t.TempDir()}).Servers
	servers[0].Kill()
	crashedPID := servers[1].GetPID()
	require.NoError(t, syscall.Kill(crashedPID, syscall.SIGKILL))
	require.NoError(t, pollUntil(t.Context(), func() bool {
		return servers[1].GetPID() != crashedPID && servers[1].isListening()
	}))

	_, err := net.Dial("tcp", servers[0].Address)
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
	require.NoError(t, servers[0].Restart())
	require.NoError(t, pollUntil(t.Context(), servers[0].isListening))
	require.Zero(t, servers[0].consecutiveCrashCount)
}

func TestNoOtherServerCanTakeThePortOfAStoppedChild(t *testing.T) {
	for _, listenAddress := range []string{"", "localhost:0"} {
		server := startTestCluster(t, Config{Directory: t.TempDir(), Listen: listenAddress}).Servers[0]
		server.Kill()
		_, err := net.Listen("tcp", server.Address)
		require.ErrorIs(t, err, syscall.EADDRINUSE)
		_, err = Start(t.Context(), Config{Directory: t.TempDir(), Listen: server.Address})
		require.ErrorIs(t, err, syscall.EADDRINUSE)
	}
}

func TestAPortIsFreeAtOnceAfterItsClusterStops(t *testing.T) {
	first := startTestCluster(t, Config{Directory: t.TempDir()})
	connection, err := net.Dial("tcp", first.Servers[0].Address)
	require.NoError(t, err)
	defer connection.Close()
	first.Kill()
	second := startTestCluster(t, Config{Directory: t.TempDir(), Listen: first.Servers[0].Address})
	require.True(t, second.Servers[0].isListening())
}

func TestStartToleratesOneBrokenServerButNotTwo(t *testing.T) {
	config := Config{Directory: t.TempDir()}
	t.Setenv(brokenIDsVariable, "2,3")
	_, err := Start(t.Context(), config)
	require.ErrorContains(t, err, "checksum mismatch")
	t.Setenv(brokenIDsVariable, "2")
	require.NoError(t, startTestCluster(t, config).failure.Err())
}

func TestTheLayoutIsFixedAndVersioned(t *testing.T) {
	directory := t.TempDir()
	startTestCluster(t, Config{Directory: directory, ServerCount: 4, ShardCount: 2}).Kill()
	reopened := startTestCluster(t, Config{Directory: directory})
	require.Contains(t, strings.Join(reopened.Servers[3].arguments, " "), "--shards 2")
	reopened.Kill()

	_, err := Start(t.Context(), Config{Directory: directory, ShardCount: 3})
	require.ErrorContains(t, err, "--shards 2")
	require.NoError(t, os.WriteFile(filepath.Join(directory, layoutName), []byte(`{"format":2}`), 0o600))
	_, err = Start(t.Context(), Config{Directory: directory})
	require.ErrorContains(t, err, "format 2")
}

func TestTheOwnerKeepsItsServersUpForAnAttachment(t *testing.T) {
	config := Config{Directory: t.TempDir()}
	_, err := Attach(t.Context(), config)
	require.ErrorIs(t, err, ErrNoCluster)

	owner := startTestCluster(t, config)
	reader, err := Attach(t.Context(), config)
	require.NoError(t, err)
	require.Nil(t, reader.Cluster)
	require.Equal(t, owner.GetServerAddresses(), reader.ServerAddresses)

	stopped := make(chan struct{})
	go func() {
		owner.Stop(context.Background())
		close(stopped)
	}()
	time.Sleep(100 * time.Millisecond)
	require.True(t, owner.Servers[0].isListening())
	reader.Close(t.Context())

	successor, err := Attach(t.Context(), config)
	require.NoError(t, err)
	successor.Close(t.Context())
	<-stopped
	require.ErrorIs(t, owner.Servers[0].current.process.Signal(syscall.Signal(0)), os.ErrProcessDone)
}

func TestAddressesOfAKilledOwnerAreIgnored(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, serversName), []byte("stale"), 0o600))
	_, err := attachAsReader(directory)
	require.ErrorIs(t, err, errLocked)
}
