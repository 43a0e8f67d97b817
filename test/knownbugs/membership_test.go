//go:build linux

package knownbugs

import (
	"fmt"
	"io"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/fixtures/longtest"
)

func TestAFrozenServerDropsAnAbandonedMembershipChange(t *testing.T) {
	longtest.SkipIfShort(t)
	const body = `{"decommission":[4]}`
	c := startServers(t, cluster.Config{ServerCount: 4})
	c.WaitUntilSettled()
	frozen, _ := c.FindReplicas(0)
	frozen.SendSignal(syscall.SIGSTOP)
	frozen.WaitUntilPaused()
	var sockets []net.Conn
	for range 200 { // Each request races with the server's read of the disconnect.
		socket, err := net.Dial("tcp", frozen.GetAddress())
		require.NoError(t, err)
		t.Cleanup(func() { socket.Close() })
		_, err = fmt.Fprintf(socket,
			"POST /v1/cluster/membership HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
		require.NoError(t, err)
		require.NoError(t, socket.(*net.TCPConn).CloseWrite())
		sockets = append(sockets, socket)
	}
	frozen.SendSignal(syscall.SIGCONT)
	for _, socket := range sockets {
		response, _ := io.ReadAll(socket) // It ends with the request's handler.
		require.NotRegexp(t, `^HTTP/1.1 [24]`, string(response))
	}
	c.runCommand("cluster", "set-replicas", "3") // It follows every pending change.
	require.NotRegexp(t, "decommissioning|removed", c.waitForBody(frozen, "/v1/cluster/health"))
}

func TestDecommissionReturnsDespiteABrokenLinkBetweenTheCoordinatorAndTheOnlyTarget(t *testing.T) {
	longtest.SkipIfShort(t)
	c := startServers(t, cluster.Config{ServerCount: 4})
	c.WaitUntilSettled()
	leader, followers := c.FindReplicas(0)
	c.Partition(leader, c.Servers[3])
	c.runCommand("cluster", "decommission", fmt.Sprint(followers[0].ID))
}
