package transport

import (
	"context"
	"fmt"
	"maps"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/emptypb"
)

const (
	maxMessageBytes = 256 << 20

	// Windows are static, because gRPC's bandwidth estimator costs a ping for almost every
	// message on a quiet connection. A server's is smaller, since it has thousands of streams.
	clientStreamWindowBytes = 4 << 20
	serverStreamWindowBytes = 1 << 20
	connectionWindowBytes   = 16 << 20

	authorizationKey = "authorization"
)

// Dial returns a connection that is established on first use and reestablished after any failure.
func Dial(address string, security Security) (*grpc.ClientConn, error) {
	tlsConfig, err := security.GetClientTLS(address)
	if err != nil {
		return nil, err
	}
	transportCredentials := insecure.NewCredentials()
	if tlsConfig != nil {
		transportCredentials = credentials.NewTLS(tlsConfig)
	}
	var connection *grpc.ClientConn
	dialSocket := func(ctx context.Context, _ string) (net.Conn, error) {
		socket, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		monitored := &monitoredConnection{Conn: socket}
		go monitored.monitorSilence(func() { _ = connection.Invoke(context.Background(), pingMethod, &emptypb.Empty{}, &emptypb.Empty{}) })
		return monitored, nil
	}
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(transportCredentials),
		grpc.WithContextDialer(dialSocket), // also bypasses proxies, which are meant for model calls
		grpc.WithIdleTimeout(0),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.25, MaxDelay: 400 * time.Millisecond},
			MinConnectTimeout: 3 * time.Second,
		}),
		grpc.WithStaticStreamWindowSize(clientStreamWindowBytes),
		grpc.WithStaticConnWindowSize(connectionWindowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxMessageBytes)),
	}
	if security.Token != "" {
		options = append(options, grpc.WithPerRPCCredentials(tokenCredentials{authorizationKey: security.GetAuthorization()}))
	}
	// With passthrough, each connection attempt resolves the name again, so a server can move.
	connection, err = grpc.NewClient("passthrough:///"+address, options...)
	return connection, err
}

type tokenCredentials map[string]string

func (headers tokenCredentials) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return headers, nil
}

// RequireTransportSecurity is false because GetClientTLS has made that decision.
func (tokenCredentials) RequireTransportSecurity() bool { return false }

// Peers holds one connection to each server of a cluster. It is immutable.
type Peers struct {
	addresses   map[uint64]string
	connections map[uint64]*grpc.ClientConn
}

// NewPeers dials each address; the keys are node ids.
func NewPeers(addresses map[uint64]string, security Security) (*Peers, error) {
	peers := &Peers{addresses: maps.Clone(addresses), connections: map[uint64]*grpc.ClientConn{}}
	for nodeID, address := range addresses {
		connection, err := Dial(address, security)
		if err != nil {
			peers.Close()
			return nil, fmt.Errorf("peer %d: %w", nodeID, err)
		}
		peers.connections[nodeID] = connection
	}
	return peers, nil
}

// GetConnection returns nil for an unknown nodeID.
func (peers *Peers) GetConnection(nodeID uint64) *grpc.ClientConn { return peers.connections[nodeID] }

// GetAddresses returns a copy of the addresses by node id.
func (peers *Peers) GetAddresses() map[uint64]string { return maps.Clone(peers.addresses) }

// Close closes every connection.
func (peers *Peers) Close() {
	for _, connection := range peers.connections {
		connection.Close()
	}
}
