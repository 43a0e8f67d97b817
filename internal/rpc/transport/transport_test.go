package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/test/fixtures/certificates"
)

// The policy tests open no socket.
func TestPolicy_OffLoopbackNeedsATokenAndEncryptionOrConsent(t *testing.T) {
	certFile, keyFile := certificates.WriteCertificate(t)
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
		{Security{Token: "secret", CAFile: keyFile, CertFile: keyFile, KeyFile: keyFile}, "--tls-cert", "no PEM"},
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
		_, err := Dial(address, Security{}, WorkerProtocol,
			func() uint64 { return 0 })
		require.ErrorContains(t, err, "HOST:PORT", address)
	}
}

var ampleLimits = SocketLimits{MaxOpenCount: 200, MaxClientCount: 100}

type testNode struct {
	rpc.UnimplementedShardServiceServer
}

func (testNode) GetNodeStatus(context.Context, *emptypb.Empty) (*pb.NodeStatus, error) {
	return &pb.NodeStatus{}, nil
}

func (testNode) Save(stream rpc.ShardService_SaveServer) error {
	return stream.Send(&pb.SaveResponse{})
}

func (testNode) Propose(context.Context, *pb.ProposeRequest) (*emptypb.Empty, error) { return nil, nil }

// startNode returns the node's address.
func startNode(t *testing.T, security Security, limits SocketLimits) string {
	listener, err := Listen("127.0.0.1:0", security)
	require.NoError(t, err)
	server := NewServer(security,
		func() Identity { return Identity{} })
	rpc.RegisterShardServiceServer(server, testNode{})
	listener.SetLimits(limits)
	go listener.AcceptConnections()
	go func() { _ = server.Serve(listener.GRPC) }()
	go func() { _ = http.Serve(listener.HTTP, http.NotFoundHandler()) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func dialNode(t *testing.T, address string, security Security, protocol Protocol) *Connection {
	connection, err := Dial(address, security, protocol,
		func() uint64 { return 0 })
	require.NoError(t, err)
	t.Cleanup(connection.Close)
	return connection
}

// callNode returns the outcomes of a unary call in controlClass and of a stream in bulkClass.
func callNode(t *testing.T, connection *Connection) []error {
	client := rpc.NewShardServiceClient(connection)
	_, unaryError := client.GetNodeStatus(t.Context(), &emptypb.Empty{})
	stream, streamError := client.Save(t.Context())
	if streamError == nil {
		_, streamError = stream.Recv()
	}
	return []error{unaryError, streamError}
}

func TestListen_ServesBothProtocolsOnOnePort(t *testing.T) {
	certFile, keyFile := certificates.WriteCertificate(t)
	for scheme, security := range map[string]Security{
		"http": {}, "https": {CertFile: certFile, KeyFile: keyFile, CAFile: certFile},
	} {
		address := startNode(t, security, ampleLimits)
		idle, err := net.Dial("tcp", address) // must not delay later connections
		require.NoError(t, err)
		defer idle.Close()

		require.NoError(t, errors.Join(callNode(t, dialNode(t, address, security, WorkerProtocol))...))
		tlsConfig, err := security.GetClientTLS(address)
		require.NoError(t, err)
		client := http.Client{Transport: &http.Transport{
			TLSClientConfig: tlsConfig, ForceAttemptHTTP2: true, DisableKeepAlives: true,
		}}
		response, err := client.Get(scheme + "://" + address)
		require.NoError(t, err)
		response.Body.Close()
		require.Equal(t, "HTTP/1.1 404", fmt.Sprint(response.Proto, " ", response.StatusCode))
	}
}

func TestServer_AuthenticatesUnaryAndStreamingCalls(t *testing.T) {
	certFile, keyFile := certificates.WriteCertificate(t)
	otherCAFile, _ := certificates.WriteCertificate(t)
	address := startNode(t, Security{Token: "secret", CertFile: certFile, KeyFile: keyFile}, ampleLimits)
	for security, expected := range map[Security]codes.Code{
		{Token: "secret", CAFile: certFile}:    codes.OK,
		{Token: "secret2", CAFile: certFile}:   codes.Unauthenticated,
		{CAFile: certFile}:                     codes.Unauthenticated,
		{Token: "secret", CAFile: otherCAFile}: codes.Unavailable,
		{Token: "secret"}:                      codes.Unavailable,
	} {
		for _, err := range callNode(t, dialNode(t, address, security, WorkerProtocol)) {
			require.Equal(t, expected, status.Code(err), "%+v: %v", security, err)
		}
	}
}

func TestServer_WithoutATokenRefusesClientsThatRequireOne(t *testing.T) {
	address := startNode(t, Security{}, ampleLimits)
	for connection, expected := range map[*Connection]error{
		dialNode(t, address, Security{Token: "secret"}, WorkerProtocol):          nil,
		dialNode(t, address, Security{Token: "secret"}, PeerProtocol):            ErrServerWithoutToken,
		dialNode(t, address, Security{RequireServerToken: true}, WorkerProtocol): ErrServerWithoutToken,
	} {
		for _, err := range callNode(t, connection) {
			require.ErrorIs(t, err, expected)
		}
	}
}

func TestServer_RefusesOtherProtocolVersions(t *testing.T) {
	address := startNode(t, Security{}, ampleLimits)
	for protocol, expected := range map[Protocol]string{
		"": "announces no version", "worker/6": `speaks "worker/6"`, "peer/2": `speaks "peer/2"`,
		"worker/3": `speaks "worker/3"`, "peer/3": `speaks "peer/3"`,
		"worker/4": `speaks "worker/4"`, "peer/4": `speaks "peer/4"`,
	} {
		for _, err := range callNode(t, dialNode(t, address, Security{}, protocol)) {
			require.Equal(t, codes.Unimplemented, status.Code(err))
			require.ErrorContains(t, err, expected)
			require.ErrorContains(t, err, string(WorkerProtocol))
		}
	}
}

func TestDialRemovedServer_SendsATokenThatPermitsOnlyThatNotice(t *testing.T) {
	security := Security{Token: "secret"}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := NewServer(security, func() Identity { return Identity{NodeID: 1} })
	rpc.RegisterShardServiceServer(server, testNode{})
	rpc.RegisterReplicationServiceServer(server, rpc.UnimplementedReplicationServiceServer{})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	for nodeID, expected := range map[uint64]codes.Code{1: codes.Unimplemented, 2: codes.Unauthenticated} {
		connection, err := DialRemovedServer(listener.Addr().String(), security, nodeID)
		require.NoError(t, err)
		defer connection.Close()
		_, err = rpc.NewReplicationServiceClient(connection).AnnounceRemoval(t.Context(), &pb.DeliverRequest{})
		require.Equal(t, expected, status.Code(err))
		for _, err := range callNode(t, connection) {
			require.Equal(t, codes.Unauthenticated, status.Code(err))
		}
	}
}
