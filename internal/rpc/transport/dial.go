package transport

import (
	"context"
	"crypto/rand"
	"maps"
	"net"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/rpc/readdelay"
	"outstep/internal/sockets"
)

const (
	maxMessageBytes = 256 << 20

	// ClientStreamWindowBytes bounds the unread responses of one call. Windows are static, because gRPC's bandwidth
	// estimator costs a ping for almost every message on a quiet connection. A server's is smaller, since it has
	// thousands of streams.
	ClientStreamWindowBytes = 4 << 20
	serverStreamWindowBytes = 1 << 20
	connectionWindowBytes   = 16 << 20

	authorizationKey = "authorization"
	requireTokenKey  = "outstep-require-token"
)

var connectParameters = grpc.ConnectParams{
	Backoff: backoff.Config{
		BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.25, MaxDelay: 400 * time.Millisecond,
	},
	MinConnectTimeout: 3 * time.Second,
}

// Dial validates address and security. It opens no socket. Each call names the cluster that getClusterID returns.
func Dial(address string, security Security, protocol Protocol, getClusterID func() uint64) (*Connection, error) {
	return newConnection(address, security, protocol, getClusterID, func(ctx context.Context) (net.Conn, error) {
		socket, err := sockets.Dial(&net.Dialer{}, ctx, "tcp", address)
		if err != nil || protocol != PeerProtocol {
			return socket, err
		}
		prioritized := &readdelay.Socket{Conn: socket}
		prioritized.Prioritize()
		return prioritized, nil
	})
}

type socketOpener func(context.Context) (net.Conn, error)

func newConnection(
	address string, security Security, protocol Protocol, getClusterID func() uint64, openSocket socketOpener,
) (*Connection, error) {
	if err := security.LoadCAFile(); err != nil {
		return nil, err
	}
	tlsConfig, err := security.GetClientTLS(address)
	if err != nil {
		return nil, err
	}
	encryption := insecure.NewCredentials()
	if tlsConfig != nil {
		encryption = currentTLS{credentials.NewTLS(tlsConfig), security}
	}
	socketCount := SocketsPerWorker
	if protocol == PeerProtocol {
		socketCount = SocketsPerPeer
	}
	connection, clientID := &Connection{}, rand.Text()
	for class := range socketCount {
		headers := map[string]string{protocolKey: string(protocol), clientKey: clientID, classKey: strconv.Itoa(class)}
		// A server with a token relays requests that require one, so it requires one too.
		if security.RequireServerToken || protocol == PeerProtocol && security.Token != "" {
			headers[requireTokenKey] = "true"
		}
		channel, err := newChannel(address, encryption, requestHeaders{headers, security, getClusterID}, openSocket)
		if err != nil {
			connection.Close()
			return nil, err
		}
		connection.channels = append(connection.channels, channel)
	}
	return connection, nil
}

func newChannel(
	address string, encryption credentials.TransportCredentials, headers requestHeaders, openSocket socketOpener,
) (created *channel, err error) {
	created = &channel{}
	created.monitor.sendPing = func() {
		_ = created.Invoke(context.Background(), pingMethod, &emptypb.Empty{}, &emptypb.Empty{})
	}
	dialSocket := func(ctx context.Context, _ string) (net.Conn, error) {
		socket, err := openSocket(ctx)
		if err != nil {
			return nil, err
		}
		return created.monitor.wrapSocket(socket), nil
	}
	// With passthrough, each connection attempt resolves the name again, so a server can move.
	created.ClientConn, err = grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(encryption),
		grpc.WithPerRPCCredentials(headers),
		grpc.WithContextDialer(dialSocket), // also bypasses proxies, which are meant for model calls
		grpc.WithIdleTimeout(0),
		grpc.WithConnectParams(connectParameters),
		grpc.WithStaticStreamWindowSize(ClientStreamWindowBytes),
		grpc.WithStaticConnWindowSize(connectionWindowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxMessageBytes)),
	)
	return created, err
}

// currentTLS verifies each server with the certificates that the CA file has at that time.
type currentTLS struct {
	credentials.TransportCredentials
	security Security
}

func (current currentTLS) ClientHandshake(
	ctx context.Context, authority string, socket net.Conn,
) (net.Conn, credentials.AuthInfo, error) {
	return credentials.NewTLS(current.security.BuildClientTLS()).ClientHandshake(ctx, authority, socket)
}

func (current currentTLS) Clone() credentials.TransportCredentials { return current }

// requestHeaders implements credentials.PerRPCCredentials.
type requestHeaders struct {
	constants    map[string]string
	security     Security
	getClusterID func() uint64
}

func (headers requestHeaders) GetRequestMetadata(ctx context.Context, _ ...string) (map[string]string, error) {
	values := maps.Clone(headers.constants)
	if authorization := headers.security.GetAuthorization(); authorization != "" {
		values[authorizationKey] = authorization
	}
	if ctx.Value(anyClusterKey{}) == nil {
		values[ClusterKey] = FormatClusterID(headers.getClusterID())
	}
	return values, nil
}

// RequireTransportSecurity is false because GetClientTLS has made that decision.
func (requestHeaders) RequireTransportSecurity() bool { return false }
