package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/inactivity"
	"outstep/internal/storage/placement"
	"outstep/internal/storage/statemachine"
)

// joinLogInterval separates the log messages of a server that has not joined a cluster.
const joinLogInterval = 5 * time.Second

// reporter drives the server's placement.Core: it exchanges reports with every other server, and
// publishes the resulting state.
type reporter[M statemachine.StateMachine] struct {
	host     *Host[M]
	state    atomic.Pointer[placement.State]
	table    *watched[*pb.Routing]
	outgoing *watched[*pb.NodeReport]
	isStale  contexts.Signal
	// maxReplicaCount belongs to the goroutine of run.
	maxReplicaCount int

	// mutex guards core. It is never held during I/O.
	mutex sync.Mutex
	core  *placement.Core
}

func newReporter[M statemachine.StateMachine](
	host *Host[M], core *placement.Core, storedShards []int,
) (*reporter[M], error) {
	r := &reporter[M]{
		host: host, core: core, isStale: contexts.NewSignal(),
		table: newWatched[*pb.Routing](nil), outgoing: newWatched[*pb.NodeReport](nil),
	}
	r.state.Store(&placement.State{})
	replicas := map[int]placement.Replica{}
	for _, shard := range storedShards {
		replicas[shard] = placement.Replica{}
	}
	return r, r.publishState(core.Update(placement.Input{Replicas: replicas}))
}

// useCore calls use under the mutex. If use changes the core, isStale must be notified.
func (r *reporter[M]) useCore(use func(*placement.Core)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	use(r.core)
}

func (r *reporter[M]) adoptMap(clusterMap *pb.ClusterMap) {
	r.useCore(func(core *placement.Core) { core.AdoptMap(clusterMap) })
	r.isStale.Notify()
}

func (r *reporter[M]) run(ctx context.Context) error {
	senders := goroutineSet[uint64]{}
	defer senders.stopAll()
	updatedAt, joinLog := time.Now(), rate.Sometimes{Interval: joinLogInterval}
	for ; ctx.Err() == nil; awaitUpdateInterval(ctx, r.isStale) {
		input := r.gatherInput()
		input.Elapsed, updatedAt = time.Since(updatedAt), time.Now()
		var state *placement.State
		r.useCore(func(core *placement.Core) { state = core.Update(input) })
		if err := r.publishState(state); err != nil {
			return err
		}
		r.updateSenders(ctx, senders, state.Addresses)
		if state.Report.Map == nil {
			joinLog.Do(func() {
				slog.Warn("the data directory is empty, so this server waits for its cluster. Only if that is new, "+
					"run `outstep cluster init`", "connected_peers", state.Report.HeardNodeIds)
			})
		}
	}
	return nil
}

func awaitUpdateInterval(ctx context.Context, changed <-chan struct{}) {
	select {
	case <-ctx.Done():
	case <-changed:
	case <-time.After(placement.UpdateInterval):
	}
}

func (r *reporter[M]) gatherInput() placement.Input {
	usage := r.host.groups.diskUsage.Load()
	input := placement.Input{
		Replicas:      map[int]placement.Replica{},
		FreeDiskBytes: usage.freeBytes, TotalDiskBytes: usage.totalBytes, MaxReplicaCount: r.maxReplicaCount,
		DiskDelays: r.host.diskMonitor.getDelays(),
	}
	input.CorruptionCount, _ = r.host.GetRepairCounts()
	for shard, group := range r.host.groups.getCurrent() {
		input.Replicas[shard] = placement.Replica{
			Status: group.getReportedStatus(), SizeBytes: usage.replicaBytes[shard], Damage: group.GetDamage(),
			PendingCheck: group.describePendingCheck(),
		}
	}
	return input
}

func (r *reporter[M]) publishState(state *placement.State) (err error) {
	previous := r.state.Load()
	hasNewAddresses := !maps.Equal(state.Addresses, previous.Addresses)
	if hasNewAddresses || state.ExpectedReplicaCount != previous.ExpectedReplicaCount {
		r.maxReplicaCount, err = r.host.config.Resize(len(state.Addresses), state.ExpectedReplicaCount)
		if err != nil {
			return err
		}
	}
	if hasNewAddresses {
		if err := r.host.config.SetAddresses(state.Addresses); err != nil {
			slog.Error("cannot connect to a server of the cluster", "error", err)
		}
	}
	logDiskChange(previous.Report.GetServer(), state.Report.Server)
	if state.Refusal != nil && fmt.Sprint(previous.Refusal) != state.Refusal.Error() {
		slog.Error(state.Refusal.Error())
	}
	r.state.Store(state)
	storeIfChanged(r.outgoing, state.Report)
	storeIfChanged(r.table, state.Routing)
	r.host.groups.isStale.Notify()
	return nil
}

func logDiskChange(previous, current *pb.ServerReport) {
	switch {
	case current.IsDiskHung == previous.GetIsDiskHung():
	case current.IsDiskHung:
		slog.Error("the disk hangs; this server counts as failed until it responds")
	default:
		slog.Info("the disk no longer counts as hung", "latency", time.Duration(current.DiskLatencyNanoseconds))
	}
}

func storeIfChanged[T proto.Message](destination *watched[T], value T) {
	if previous, _ := destination.load(); !proto.Equal(previous, value) {
		destination.store(value)
	}
}

func (r *reporter[M]) updateSenders(ctx context.Context, senders goroutineSet[uint64], addresses map[uint64]string) {
	for id := range senders {
		if _, isMember := addresses[id]; !isMember {
			senders.stop(id)
		}
	}
	for id := range addresses {
		if id != r.host.config.NodeID {
			senders.start(ctx, id, func(ctx context.Context) {
				if err := r.host.links.maintainStream(ctx, id, reportShard, deliver, r.sendReports); err != nil {
					r.host.Fail(err)
				}
			})
		}
	}
}

func (r *reporter[M]) sendReports(ctx context.Context, send sendFunc) error {
	for paddedAt := time.Now(); ctx.Err() == nil; {
		report, replaced := r.outgoing.load()
		request := &pb.DeliverRequest{Report: report}
		if time.Since(paddedAt) >= paddingInterval {
			request.Header, paddedAt = &pb.StreamHeader{Padding: packetPadding}, time.Now()
		}
		if err := send(request); err != nil {
			return err
		}
		awaitUpdateInterval(ctx, replaced)
	}
	return nil
}

// receiveReports keeps a peer's latest report until its stream ends or falls silent.
func (r *reporter[M]) receiveReports(peerID uint64, stream rpc.ReplicationService_DeliverServer) error {
	forgetReport := func() {
		r.useCore(func(core *placement.Core) { core.ForgetReport(peerID) })
		r.isStale.Notify()
	}
	defer forgetReport()
	expiry := inactivity.NewTimer(placement.ReportTimeout, forgetReport)
	defer expiry.Stop()
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		expiry.Reset()
		if err := r.handleReport(peerID, request.Report); err != nil {
			return err
		}
	}
}

// handleReport returns the status with which to refuse the peer, which peerLinks.handleFailure reads.
func (r *reporter[M]) handleReport(peerID uint64, report *pb.NodeReport) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !proto.Equal(r.core.GetReport(peerID), report) {
		r.isStale.Notify()
	}
	switch err := r.core.HandleReport(peerID, report); {
	case err == nil:
		return nil
	case errors.Is(err, placement.ErrNotMember), errors.Is(err, placement.ErrRemoved):
		refusal, err := status.New(codes.PermissionDenied, err.Error()).WithDetails(r.core.GetMap())
		if err != nil {
			return err
		}
		return refusal.Err()
	case errors.Is(err, placement.ErrOtherCluster):
		return status.Error(codes.PermissionDenied, err.Error())
	case r.core.GetMap() == nil && r.host.links.awaitsAddition():
		// This server belongs in an existing cluster, so the peer's command line need not match its own.
		return status.Error(codes.Unavailable, err.Error())
	default:
		return status.Error(codes.FailedPrecondition, err.Error())
	}
}
