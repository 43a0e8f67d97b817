package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADisconnectIsDetectedBehindUnreadData(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	ctx := WithSocket(t.Context(), newSocketTable(SocketLimits{}).addSocket(accepted))

	_, err = client.Write([]byte("{}"))
	require.NoError(t, err)
	require.False(t, HasClientDisconnected(ctx))
	require.NoError(t, client.Close())
	require.Eventually(t, func() bool { return HasClientDisconnected(ctx) }, time.Minute, time.Millisecond)
}
