package transport

import (
	"context"
	"log/slog"
	"math"
	"strconv"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"outstep/internal/rpc"
)

// refusalLogInterval separates the log lines about one kind of refusal, which every client repeats.
const refusalLogInterval = 10 * time.Second

// These bound the memory of a connection without the token. gRPC keeps the context of each call that checkToken
// refuses until the connection closes.
const maxHeaderBytes, maxTokenRefusalCount = 64 << 10, 1000

// ErrServerWithoutToken is the response to a request with Security.RequireServerToken.
var ErrServerWithoutToken = status.Error(codes.Unauthenticated,
	"the server has no token and accepts any client; start it with the same OUTSTEP_TOKEN or --token-file")

// NewServer returns a server that checks the token, the protocol version, the limit on sockets and the cluster id
// before every call, and before any chained interceptor of options.
func NewServer(security Security, getIdentity func() Identity, options ...grpc.ServerOption) *grpc.Server {
	checker := &requestChecker{
		security: security, getIdentity: getIdentity, mismatchLog: rate.Sometimes{Interval: refusalLogInterval},
	}
	return grpc.NewServer(append([]grpc.ServerOption{
		grpc.InTapHandle(checker.checkToken),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.UnaryInterceptor(checker.interceptUnary),
		grpc.StreamInterceptor(checker.interceptStream),
		grpc.ConnectionTimeout(prefixTimeout), // Stop waits for unfinished handshakes.
		grpc.MaxRecvMsgSize(maxMessageBytes),
		grpc.StaticStreamWindowSize(serverStreamWindowBytes),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		// gRPC keepalive is off; see socketMonitor. TCP keepalive removes the connections of lost clients.
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: math.MaxInt64}),
	}, options...)...)
}

type requestChecker struct {
	security    Security
	getIdentity func() Identity
	mismatchLog rate.Sometimes
}

func (checker *requestChecker) interceptUnary(
	ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler,
) (any, error) {
	if err := checker.checkRequest(ctx, info.FullMethod); err != nil {
		return nil, err
	}
	return handle(ctx, request)
}

func (checker *requestChecker) interceptStream(
	service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler,
) error {
	if err := checker.checkRequest(stream.Context(), info.FullMethod); err != nil {
		return err
	}
	if err := stream.SetHeader(metadata.Pairs(protocolKey, getHeader(stream.Context(), protocolKey))); err != nil {
		return err
	}
	return handle(service, stream)
}

// checkToken runs when a call's headers arrive, whereas a unary interceptor runs after its message is decoded. It must
// not block, because the connection's reader calls it.
func (checker *requestChecker) checkToken(ctx context.Context, info *tap.Info) (context.Context, error) {
	security := checker.security
	if info.FullMethodName == rpc.ReplicationService_AnnounceRemoval_FullMethodName {
		security = security.restrictToRemoval(checker.getIdentity().NodeID)
	}
	if security.IsAuthorized(getHeader(ctx, authorizationKey)) {
		return ctx, nil
	}
	client, _ := peer.FromContext(ctx) // always present on a server
	address, isLimited := client.Addr.(socketAddress)
	if isLimited && address.socket.tokenRefusalCount.Add(1) == maxTokenRefusalCount+1 {
		go address.socket.Close()
	}
	return ctx, status.Error(codes.Unauthenticated,
		"the token is missing or wrong: set OUTSTEP_TOKEN or pass --token-file")
}

func (checker *requestChecker) checkRequest(ctx context.Context, method string) error {
	identity := checker.getIdentity()
	if checker.security.Token == "" && getHeader(ctx, requireTokenKey) != "" {
		return ErrServerWithoutToken
	}
	client, _ := peer.FromContext(ctx) // always present on a server
	protocol := Protocol(getHeader(ctx, protocolKey))
	if err := checkClientProtocol(protocol, method); err != nil {
		checker.mismatchLog.Do(func() {
			slog.Error("refusing a worker or peer",
				"address", client.Addr.String(), "reason", status.Convert(err).Message())
		})
		return err
	}
	address, isLimited := client.Addr.(socketAddress)
	switch {
	case !isLimited:
	case protocol == PeerProtocol:
		address.socket.admitPeer()
	default:
		isBulk := getHeader(ctx, classKey) == strconv.Itoa(int(bulkClass))
		if err := address.socket.admitWorker(getHeader(ctx, clientKey), isBulk); err != nil {
			return err
		}
	}
	expectedID := getHeader(ctx, ClusterKey)
	if err := identity.CheckCluster(expectedID); err != nil && expectedID != "" {
		return status.Error(codes.Unavailable, err.Error())
	}
	return nil
}

// IsSocketOpen reports whether the TCP connection of the incoming call of ctx is open. gRPC closes a failed connection
// before it cancels the calls, so a canceled call on an open one was ended by a client that still ran.
func IsSocketOpen(ctx context.Context) bool {
	socket := findSocket(ctx)
	if socket == nil {
		return false
	}
	socket.table.mutex.Lock()
	defer socket.table.mutex.Unlock()
	return socket.state != closed
}

func getHeader(ctx context.Context, key string) string {
	if values := metadata.ValueFromIncomingContext(ctx, key); len(values) > 0 {
		return values[0]
	}
	return ""
}
