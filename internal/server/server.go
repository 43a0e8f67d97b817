// Package server assembles one node of the cluster: its replicas, the
// coordinator, and the gRPC and HTTP services on one address.
package server

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"outstep/internal/filelimit"
	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/readdelay"
	"outstep/internal/rpc/routing"
	"outstep/internal/rpc/transport"
	"outstep/internal/server/archive"
	"outstep/internal/server/coordinatorserver"
	"outstep/internal/server/dashboard"
	"outstep/internal/server/httpapi"
	"outstep/internal/server/query"
	"outstep/internal/server/regionserver"
	"outstep/internal/server/relay"
	"outstep/internal/server/scrub"
	"outstep/internal/server/shardserver"
	"outstep/internal/server/tokens"
	"outstep/internal/storage/objectstore"
	"outstep/internal/storage/placement"
	"outstep/internal/storage/replica"
	"outstep/internal/storage/store"
)

// Config describes one node.
type Config struct {
	NodeID        uint64
	DataDirectory string
	Listen        string
	ListenConfig  net.ListenConfig
	// IsSupervised, AllowedOrigins and SubmitScenario are as in httpapi.Config.
	IsSupervised   bool
	AllowedOrigins []string
	SubmitScenario httpapi.SubmitScenarioFunc
	// Peers has the addresses of this node and others, by id. A new cluster consists of exactly these.
	Peers      map[uint64]string
	ShardCount int
	// ReplicaCount is 3, 5, or 0 for the cluster's count or the default.
	ReplicaCount int
	Zone         string
	// HealingDelay is the downtime after which a server's replicas are rebuilt on others. 0 means never.
	HealingDelay time.Duration
	// QuorumRecoveryDelay is as in placement.Config.
	QuorumRecoveryDelay time.Duration
	Security            transport.Security
	// Archive is nil unless the runs are archived.
	Archive objectstore.Bucket
	// FS defaults to the operating system's file system.
	FS     vfs.FS
	Tuning Tuning
}

// Run serves until ctx is canceled, and then hands over its leaderships. It
// returns nil once the node is decommissioned, and an error if a disk or the listener fails.
func Run(ctx context.Context, config Config) error {
	syscall.Umask(0o077) // Pebble creates its files with mode 0666.
	startHeapTuner()
	if err := readdelay.Start(); err != nil {
		return err
	}
	listener, err := transport.ListenWithConfig(config.ListenConfig, config.Listen, config.Security)
	if err != nil {
		return err
	}
	defer listener.HTTP.Close()
	defer listener.GRPC.Close()
	var host *replica.Host[*store.Store] // No call precedes the assignment.
	peers, err := transport.NewPeers(config.Peers, config.Security,
		func() uint64 { return host.GetIdentity().ClusterID })
	if err != nil {
		return err
	}
	defer peers.Close()

	// The node outlives ctx until the handover is done.
	nodeCtx, stopNode := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stopNode(nil)
	storeCtx, failStore := context.WithCancelCause(context.Background()) // A store can fail before host exists.
	host, err = openHost(config, peers, &resourceBudget{limit: filelimit.Get(), listener: listener}, failStore)
	if err != nil {
		return err
	}
	go listener.AcceptConnections()
	defer context.AfterFunc(storeCtx, func() { host.Fail(context.Cause(storeCtx)) })()
	router := routing.NewServerRouter(config.NodeID, peers, host.GetRouting)
	defer router.Close()
	cluster := query.New(query.Config{
		NodeID: config.NodeID, GetAddresses: peers.GetAddresses, Router: router,
		GetRouting: func() *pb.Routing {
			table, _ := host.GetRouting()
			return table
		},
	})
	shardService := shardserver.New(host)
	cluster.SetLocalService(shardService)
	coordinatorService := coordinatorserver.New(host.GetHandle(0), cluster, config.Tuning.Coordinator)
	scrubber := scrub.New(scrub.Config{
		NodeID: config.NodeID, Storage: scrub.HostStorage{Host: host},
		GetRouting: cluster.GetRouting, GetAddresses: peers.GetAddresses, GetReplicaCount: host.GetReplicaCount,
		GetClient: func(nodeID uint64) rpc.ScrubServiceClient {
			return rpc.NewScrubServiceClient(router.GetNodeConnection(nodeID))
		},
	})

	network := relay.Network{Router: router, LocalShards: shardService}
	sessions := relay.New(nodeCtx, relay.Config{
		NodeID: config.NodeID, ShardCount: cluster.GetShardCount(), GetCoordinator: coordinatorService.GetCoordinator,
		OpenRelay: network.OpenRelay, Save: network.Save,
	})

	grpcServer := transport.NewServer(config.Security, host.GetIdentity, append(
		router.GetRelayOptions(rpc.CoordinatorService_Schedule_FullMethodName),
		grpc.ChainStreamInterceptor(coordinatorService.TrackWorkerStream))...)
	defer grpcServer.Stop()
	host.Register(grpcServer)
	router.RegisterTunnelService(grpcServer)
	rpc.RegisterShardServiceServer(grpcServer, shardService)
	archiveService := newArchiveService(config, cluster, host.GetHandle(0), router)
	rpc.RegisterCoordinatorServiceServer(grpcServer,
		sessionService{coordinatorService, router, sessions, archiveService})
	rpc.RegisterRegionServiceServer(grpcServer, &regionserver.Service{})
	rpc.RegisterLookupServiceServer(grpcServer, query.LookupService{Cluster: cluster})
	rpc.RegisterScrubServiceServer(grpcServer, scrubber)
	if archiveService != nil {
		rpc.RegisterArchiveServiceServer(grpcServer, archiveService)
		go archiveService.Run(nodeCtx)
	}
	go func() { stopNode(grpcServer.Serve(listener.GRPC)) }()

	authenticator := httpapi.Authenticator{Security: config.Security, Tokens: tokens.NewCache(cluster.ListTokens)}
	httpServer := &http.Server{
		Handler: limitConnections(authenticator, httpapi.NewHandler(httpapi.Config{
			Cluster: cluster, Authenticator: authenticator, IsReady: host.IsReady, Dashboard: dashboard.NewHandler(),
			GetIdentity: host.GetIdentity, Scrubber: scrubber, IsSupervised: config.IsSupervised,
			AllowedOrigins: config.AllowedOrigins, SubmitScenario: config.SubmitScenario, Archive: archiveService,
		})),
		ConnContext:       transport.WithSocket,
		ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 64 << 10,
	}
	httpServer.Handler = announceUpgrade(host, cluster.GetShardCount(), httpServer.Handler)
	defer httpServer.Close()
	go func() { stopNode(httpServer.Serve(listener.HTTP)) }()

	coordinatorCtx, stopCoordinator := context.WithCancel(ctx)
	defer stopCoordinator()
	go func() {
		// The coordinator stops first, or it would requeue the steps of the workers
		// that move to its successor.
		coordinatorService.Run(coordinatorCtx)
		<-coordinatorCtx.Done()
		host.HandOver(nodeCtx)
		stopNode(nil)
	}()
	go scrubber.Run(nodeCtx)
	go logUnlistedRuns(nodeCtx, host, cluster)

	slog.Info("server started", "id", config.NodeID, "address", config.Listen, "shards", config.ShardCount)
	err = host.Run(nodeCtx)
	if cause := context.Cause(nodeCtx); cause != nil && !errors.Is(cause, context.Canceled) {
		return cause
	}
	return err
}

// sessionService has the methods of rpc.CoordinatorService that need more than the coordinator.
type sessionService struct {
	*coordinatorserver.Service
	router   *routing.Router
	sessions *relay.Relay
	archive  *archive.Service
}

func (service sessionService) Schedule(stream rpc.CoordinatorService_ScheduleServer) error {
	nodeID, err := service.router.GetTarget(stream.Context())
	if err != nil {
		return err
	}
	return service.sessions.ServeSession(stream, nodeID)
}

func openHost(
	config Config, peers *transport.Peers, budget *resourceBudget, onFatal func(error),
) (*replica.Host[*store.Store], error) {
	return replica.Open(replica.Config[*store.Store]{
		Config: placement.Config{
			NodeID: config.NodeID, Addresses: config.Peers, Zone: config.Zone,
			ShardCount: config.ShardCount, ReplicaCount: config.ReplicaCount,
			HealingDelay: config.HealingDelay, QuorumRecoveryDelay: config.QuorumRecoveryDelay,
			LoopbackID: transport.GetLoopbackID(),
		},
		SetAddresses: peers.SetAddresses, Resize: budget.resize, LoadClusterMap: (*store.Store).GetClusterMap,
		Directory: config.DataDirectory, FS: config.FS, Tuning: config.Tuning.Replica,
		GetConnection: func(nodeID uint64) replica.Connection { return peers.GetConnection(nodeID) },
		DialRemovedServer: func(ctx context.Context, nodeID uint64, address string) (replica.Connection, error) {
			connection, err := transport.DialRemovedServer(address, config.Security, nodeID)
			if err == nil {
				context.AfterFunc(ctx, connection.Close)
			}
			return connection, err
		},
		OpenStateMachine: func(shard int, fs vfs.FS, directory string) (*store.Store, error) {
			return store.Open(store.Config{
				Directory: directory, FS: fs, Shard: shard, ShardCount: config.ShardCount,
				Resources: budget.stores, OnFatal: onFatal,
			})
		},
	})
}
