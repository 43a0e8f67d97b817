package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/transport/transporttest"
)

// The policy tests open no socket.
func TestPolicy_OffLoopbackNeedsATokenAndEncryptionOrConsent(t *testing.T) {
	certFile, keyFile := transporttest.WriteCertificate(t)
	for _, test := range []struct {
		security                 Security
		serverError, clientError string
	}{
		{Security{}, "requires a token", ""},
		{Security{AllowPlaintext: true}, "requires a token", ""},
		{Security{CertFile: certFile, KeyFile: keyFile}, "requires a token", ""},
		{Security{Token: "secret"}, "--allow-plaintext", "refusing to send the token"},
		{Security{Token: "secret", AllowPlaintext: true}, "", ""},
		{Security{Token: "secret", CertFile: certFile, KeyFile: keyFile}, "", ""},
		{Security{Token: "secret", CAFile: certFile, AllowPlaintext: true}, "also needs --tls-cert", ""},
		{Security{Token: "secret", CAFile: keyFile, CertFile: keyFile, KeyFile: keyFile}, "--tls-cert", "no PEM certificate"},
		{Security{Token: "secret", CertFile: certFile}, "given together", "given together"},
		{Security{Token: "secret\n", AllowPlaintext: true}, "printable ASCII", "printable ASCII"},
	} {
		for _, address := range []string{":1", "0.0.0.0:1", "[::]:1", "localhost.invalid:1", "127.0.0.1.invalid:1"} {
			requireError := func(expected string, err error) {
				if expected == "" {
					require.NoError(t, err)
					return
				}
				require.ErrorIs(t, err, ErrInvalidConfig)
				require.ErrorContains(t, err, expected)
				require.NotContains(t, err.Error(), "secret")
			}
			_, err := test.security.getServerTLS(address)
			requireError(test.serverError, err)
			_, err = test.security.GetClientTLS(address)
			requireError(test.clientError, err)
		}
	}
}

func TestPolicy_LoopbackNeedsNothing(t *testing.T) {
	for _, address := range []string{"127.0.0.1:1", "[::1]:1", "LocalHost:1"} {
		_, err := Security{}.getServerTLS(address)
		require.NoError(t, err)
		_, err = Security{Token: "secret"}.GetClientTLS(address)
		require.NoError(t, err)
	}
}

func TestDial_RefusesAMalformedAddress(t *testing.T) {
	for _, address := range []string{"", "127.0.0.1", "127.0.0.1:", "http://127.0.0.1", "http://127.0.0.1:1"} {
		_, err := Dial(address, Security{})
		require.ErrorContains(t, err, "HOST:PORT", address)
	}
}

type testNode struct {
	rpc.UnimplementedShardServiceServer
	id          uint64
	streamEnded chan error
}

func (node *testNode) GetNodeStatus(context.Context, *emptypb.Empty) (*pb.NodeStatus, error) {
	return &pb.NodeStatus{}, nil
}

// Save answers each request with the node's id plus the size of the request's records.
func (node *testNode) Save(stream rpc.ShardService_SaveServer) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			node.streamEnded <- err
			return nil
		}
		if len(request.Batches) == 0 {
			return status.Error(codes.InvalidArgument, "no batch")
		}
		_ = stream.Send(&pb.SaveResponse{AppliedRequestCount: node.id + uint64(len(request.Batches[0].Records))})
	}
}

// startNodes starts nodes 1 and 2, and returns node 1's address.
func startNodes(t *testing.T, security Security) (address string, streamEnded chan error) {
	listeners, addresses := map[uint64]*Listener{}, map[uint64]string{}
	for _, nodeID := range []uint64{1, 2} {
		listener, err := Listen("127.0.0.1:0", security)
		require.NoError(t, err)
		listeners[nodeID], addresses[nodeID] = listener, listener.Addr().String()
	}
	peers, err := NewPeers(addresses, security)
	require.NoError(t, err)
	t.Cleanup(peers.Close)
	streamEnded = make(chan error, 10)
	for nodeID, listener := range listeners {
		server := NewGRPCServer(security, nodeID, peers)
		rpc.RegisterShardServiceServer(server, &testNode{id: nodeID, streamEnded: streamEnded})
		go func() { _ = server.Serve(listener.GRPC) }()
		go func() { _ = http.Serve(listener.HTTP, http.NotFoundHandler()) }()
		t.Cleanup(server.Stop)
	}
	return addresses[1], streamEnded
}

func dialNode(t *testing.T, address string, security Security) rpc.ShardServiceClient {
	connection, err := Dial(address, security)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return rpc.NewShardServiceClient(connection)
}

// openStream makes one exchange on a new stream, and returns the id of the node that answered.
func openStream(ctx context.Context, client rpc.ShardServiceClient, size int) (rpc.ShardService_SaveClient, uint64, error) {
	stream, err := client.Save(ctx)
	if err != nil {
		return nil, 0, err
	}
	_ = stream.Send(&pb.SaveRequest{Batches: []*pb.RecordBatch{{Records: bytes.Repeat([]byte{0xff}, size)}}})
	response, err := stream.Recv()
	return stream, response.GetAppliedRequestCount() - uint64(size), err
}

func TestListen_ServesBothProtocolsOnOnePort(t *testing.T) {
	certFile, keyFile := transporttest.WriteCertificate(t)
	for scheme, security := range map[string]Security{"http": {}, "https": {CertFile: certFile, KeyFile: keyFile, CAFile: certFile}} {
		address, _ := startNodes(t, security)
		idle, err := net.Dial("tcp", address) // must not delay later connections
		require.NoError(t, err)
		defer idle.Close()

		_, err = dialNode(t, address, security).GetNodeStatus(t.Context(), &emptypb.Empty{})
		require.NoError(t, err)
		tlsConfig, err := security.GetClientTLS(address)
		require.NoError(t, err)
		client := http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, ForceAttemptHTTP2: true, DisableKeepAlives: true}}
		response, err := client.Get(scheme + "://" + address)
		require.NoError(t, err)
		response.Body.Close()
		require.Equal(t, "HTTP/1.1 404", fmt.Sprint(response.Proto, " ", response.StatusCode))
	}
}

func TestServer_AuthenticatesUnaryStreamingAndRelayedCalls(t *testing.T) {
	certFile, keyFile := transporttest.WriteCertificate(t)
	otherCAFile, _ := transporttest.WriteCertificate(t)
	address, _ := startNodes(t, Security{Token: "secret", CertFile: certFile, KeyFile: keyFile, CAFile: certFile})
	for security, expected := range map[Security]codes.Code{
		{Token: "secret", CAFile: certFile}:    codes.OK,
		{Token: "secret2", CAFile: certFile}:   codes.Unauthenticated,
		{CAFile: certFile}:                     codes.Unauthenticated,
		{Token: "secret", CAFile: otherCAFile}: codes.Unavailable,
		{Token: "secret"}:                      codes.Unavailable,
	} {
		client := dialNode(t, address, security)
		_, unaryError := client.GetNodeStatus(t.Context(), &emptypb.Empty{})
		_, _, streamError := openStream(t.Context(), client, 0)
		_, _, relayError := openStream(WithTarget(t.Context(), 2), client, 0)
		for _, err := range []error{unaryError, streamError, relayError} {
			require.Equal(t, expected, status.Code(err), "%+v: %v", security, err)
		}
	}
}

func TestRelay_ForwardsMessagesAndEveryKindOfEnd(t *testing.T) {
	address, streamEnded := startNodes(t, Security{})
	client := dialNode(t, address, Security{})
	openTarget := func(ctx context.Context, target uint64) rpc.ShardService_SaveClient {
		stream, nodeID, err := openStream(WithTarget(ctx, target), client, 2*clientStreamWindowBytes)
		require.NoError(t, err)
		require.Equal(t, target, nodeID)
		return stream
	}
	for _, target := range []uint64{1, 2} {
		stream := openTarget(t.Context(), target)
		require.NoError(t, stream.CloseSend())
		_, err := stream.Recv()
		require.ErrorIs(t, err, io.EOF)
		require.ErrorIs(t, <-streamEnded, io.EOF)

		stream = openTarget(t.Context(), target)
		require.NoError(t, stream.Send(&pb.SaveRequest{}))
		_, err = stream.Recv()
		require.Equal(t, codes.InvalidArgument, status.Code(err))

		ctx, cancel := context.WithCancel(t.Context())
		openTarget(ctx, target)
		cancel()
		require.False(t, errors.Is(<-streamEnded, io.EOF))
	}
	_, _, err := openStream(WithTarget(t.Context(), 3), client, 0)
	require.Equal(t, codes.Unavailable, status.Code(err))
}
