package replica

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/silence"
	"outstep/internal/storage/consensus"
	"outstep/internal/storage/statemachine"
)

const (
	// A report is sent when it changes and every reportInterval, and is valid for reportTimeout.
	reportInterval = 250 * time.Millisecond
	reportTimeout  = 1500 * time.Millisecond
)

// reporter exchanges reports with every other server. From them it derives the
// routes of all shards, and whether an empty shard may be bootstrapped.
type reporter[M statemachine.StateMachine] struct {
	host     *Host[M]
	table    atomic.Pointer[routingTable]
	outgoing atomic.Pointer[outgoingReport]
	isStale  contexts.Signal
	// record belongs to the goroutine of run.
	record *pb.NodeRecord

	mutex   sync.Mutex
	reports map[uint64]*pb.NodeReport
}

type routingTable struct {
	routing  *pb.Routing
	replaced chan struct{}
}

type outgoingReport struct {
	report   *pb.NodeReport
	replaced chan struct{}
}

func newReporter[M statemachine.StateMachine](host *Host[M], record *pb.NodeRecord) *reporter[M] {
	r := &reporter[M]{host: host, record: record, isStale: contexts.NewSignal(), reports: map[uint64]*pb.NodeReport{}}
	r.table.Store(&routingTable{routing: r.buildTable(nil), replaced: make(chan struct{})})
	r.outgoing.Store(&outgoingReport{replaced: make(chan struct{})})
	return r
}

func (r *reporter[M]) start(start startFunc) {
	start(r.run)
	for _, id := range r.host.config.NodeIDs {
		if id != r.host.config.NodeID {
			start(func(ctx context.Context) error {
				return r.host.links.maintainStream(ctx, id, reportShard, deliver, r.sendReports)
			})
		}
	}
}

func (r *reporter[M]) sendReports(ctx context.Context, send sendFunc) error {
	for ctx.Err() == nil {
		outgoing := r.outgoing.Load()
		if err := send(&pb.DeliverRequest{Report: outgoing.report}); err != nil {
			return err
		}
		awaitReportInterval(ctx, outgoing.replaced)
	}
	return nil
}

func awaitReportInterval(ctx context.Context, changed <-chan struct{}) {
	select {
	case <-ctx.Done():
	case <-changed:
	case <-time.After(reportInterval):
	}
}

// receiveReports keeps a peer's latest report until its stream ends or falls silent.
func (r *reporter[M]) receiveReports(peerID uint64, stream rpc.ReplicationService_DeliverServer) error {
	defer r.setReport(peerID, nil)
	expiry := silence.NewTimer(reportTimeout, func() { r.setReport(peerID, nil) })
	defer expiry.Stop()
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		expiry.Reset()
		r.setReport(peerID, request.Report)
	}
}

// setReport records a peer's report, or with nil that the peer has none.
func (r *reporter[M]) setReport(peerID uint64, report *pb.NodeReport) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !proto.Equal(r.reports[peerID], report) {
		r.isStale.Notify()
	}
	r.reports[peerID] = report
}

func (r *reporter[M]) listPeerReports() []*pb.NodeReport {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var reports []*pb.NodeReport
	for _, id := range slices.Sorted(maps.Keys(r.reports)) {
		if report := r.reports[id]; report != nil {
			reports = append(reports, report)
		}
	}
	return reports
}

func (r *reporter[M]) run(ctx context.Context) error {
	for ctx.Err() == nil {
		if err := r.refresh(); err != nil {
			return err
		}
		awaitReportInterval(ctx, r.isStale)
	}
	return nil
}

func (r *reporter[M]) refresh() error {
	peerReports := r.listPeerReports()
	own := r.makeReport(peerReports)
	if previous := r.outgoing.Load(); !proto.Equal(previous.report, own) {
		r.outgoing.Store(&outgoingReport{report: own, replaced: make(chan struct{})})
		close(previous.replaced)
	}
	routing := r.buildTable(own)
	if previous := r.table.Load(); !proto.Equal(previous.routing, routing) {
		r.table.Store(&routingTable{routing: routing, replaced: make(chan struct{})})
		close(previous.replaced)
	}
	hasAllReports := len(peerReports) == len(r.host.config.NodeIDs)-1
	for _, group := range r.host.localGroups {
		isBootstrapAllowed := hasAllReports && !slices.Contains(own.BootstrappedShards, int32(group.shard))
		group.setPlacement(consensus.Placement{Nodes: r.host.placement[group.shard][:], MayBootstrap: isBootstrapAllowed})
	}
	if slices.Equal(r.record.BootstrappedShards, own.BootstrappedShards) {
		return nil
	}
	r.record.BootstrappedShards = own.BootstrappedShards
	return r.host.directory.SaveNodeRecord(r.record)
}

// makeReport combines what the local replicas know with peerReports.
func (r *reporter[M]) makeReport(peerReports []*pb.NodeReport) *pb.NodeReport {
	routes := map[int32]*pb.ShardRoute{}
	bootstrapped := slices.Clone(r.record.BootstrappedShards)
	for _, report := range peerReports {
		bootstrapped = append(bootstrapped, report.BootstrappedShards...)
	}
	for _, group := range r.host.localGroups {
		view := group.view.Load()
		routes[int32(group.shard)] = &pb.ShardRoute{Leader: view.Leader, Term: view.Term, Voters: view.Voters}
		if view.IsBootstrapped {
			bootstrapped = append(bootstrapped, int32(group.shard))
		}
	}
	slices.Sort(bootstrapped)
	own := &pb.NodeReport{
		Routes: routes, HopCounts: map[int32]int32{}, BootstrappedShards: slices.Compact(bootstrapped),
	}
	for _, report := range peerReports {
		mergeRoutes(own, report)
	}
	return own
}

func (r *reporter[M]) buildTable(own *pb.NodeReport) *pb.Routing {
	routing := &pb.Routing{NodeId: r.host.config.NodeID}
	for shard, replicas := range r.host.placement {
		route := own.GetRoutes()[int32(shard)]
		routing.Shards = append(routing.Shards, &pb.ShardRoute{
			Leader: route.GetLeader(), Term: route.GetTerm(), Voters: route.GetVoters(),
			Replicas: slices.Sorted(slices.Values(replicas[:])),
		})
	}
	return routing
}
