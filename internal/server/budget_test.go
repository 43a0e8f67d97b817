package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/transport"
)

func TestResourceBudget_OffersOnlyReplicasThatFitAndNeverStopsARunningServer(t *testing.T) {
	listener, err := transport.Listen("127.0.0.1:0", transport.Security{})
	require.NoError(t, err)
	defer listener.Close()
	budget := &resourceBudget{limit: 1024, listener: listener}
	_, err = budget.resize(3, 100)
	require.ErrorContains(t, err, "a server with 100 replicas")

	maxReplicaCount, err := budget.resize(3, 1)
	require.NoError(t, err)
	require.Greater(t, maxReplicaCount, 40)
	filled, err := budget.resize(3, maxReplicaCount)
	require.NoError(t, err)
	require.Equal(t, maxReplicaCount, filled)

	overfilled, err := budget.resize(30, maxReplicaCount)
	require.NoError(t, err)
	require.Zero(t, overfilled)
}
