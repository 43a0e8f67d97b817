package e2e

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/cli/localcluster"
	"outstep/internal/rpc/transport"
)

// The methods come from the protocol's descriptors, so a new one is covered without a change here.
func TestEveryPeerAndWorkerMethodRequiresTheToken(t *testing.T) {
	t.Parallel()
	tokenPath := writeFile(t, t.TempDir(), "token", testToken)
	servers, err := localcluster.Start(t.Context(),
		localcluster.Config{Directory: t.TempDir(), SecurityFlags: []string{"--token-file=" + tokenPath}})
	require.NoError(t, err)
	defer servers.Kill()

	var methods []string
	protoregistry.GlobalFiles.RangeFilesByPackage("outstep.v1", func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			service := file.Services().Get(serviceIndex)
			for methodIndex := range service.Methods().Len() {
				methods = append(methods,
					fmt.Sprintf("/%s/%s", service.FullName(), service.Methods().Get(methodIndex).Name()))
			}
		}
		return true
	})
	require.Subset(t, methods,
		[]string{"/outstep.v1.ReplicationService/Deliver", "/outstep.v1.CoordinatorService/Schedule"})

	relayed := metadata.AppendToOutgoingContext(t.Context(), "outstep-target-node", "2")
	for _, token := range []string{"", testToken[1:]} {
		security := transport.Security{Token: token}
		connection, err := transport.Dial(servers.GetServerAddresses()[0], security, transport.PeerProtocol,
			func() uint64 { return 0 })
		require.NoError(t, err)
		defer connection.Close()
		for _, method := range methods {
			for _, ctx := range []context.Context{t.Context(), relayed} {
				err := connection.Invoke(ctx, method, &emptypb.Empty{}, &emptypb.Empty{})
				require.Equal(t, codes.Unauthenticated, status.Code(err), "%s: %v", method, err)
			}
		}
	}
}
