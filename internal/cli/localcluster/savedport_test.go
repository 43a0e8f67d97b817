package localcluster

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheFirstServerKeepsItsPortUnlessThatIsTaken(t *testing.T) {
	cluster := &Cluster{directory: &directory{path: t.TempDir()}}
	chooseAddress := func() string {
		defer cluster.ports.release()
		reserved, err := cluster.reserveFirstServer()
		require.NoError(t, err)
		return reserved.listenAddress
	}
	address := chooseAddress()
	require.Equal(t, address, chooseAddress())
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	defer listener.Close()
	require.NotEqual(t, address, chooseAddress())

	listener.Close()
	cluster.config.Listen = address
	require.Equal(t, address, chooseAddress())
	cluster.config.Listen = ""
	require.Equal(t, address, chooseAddress())
}
