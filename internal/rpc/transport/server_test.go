package transport

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/rpc"
)

func TestServer_RefusesAMissingTokenBeforeTheMessageAndClosesAfterManyRefusals(t *testing.T) {
	address := startNode(t, Security{Token: "secret"}, ampleLimits)
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	localAddresses := map[string]bool{}
	for index := range 2 * maxTokenRefusalCount {
		stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true},
			rpc.ShardService_GetNodeStatus_FullMethodName, grpc.WaitForReady(true))
		require.NoError(t, err)
		err = stream.RecvMsg(new(pb.NodeStatus))
		if index < maxTokenRefusalCount {
			require.Equal(t, codes.Unauthenticated, status.Code(err), err)
		}
		if server, ok := peer.FromContext(stream.Context()); ok {
			localAddresses[server.LocalAddr.String()] = true
		}
	}
	require.Greater(t, len(localAddresses), 1)
}
