package replica

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/storage/consensus"
)

const (
	// A report is sent when it changes and every reportInterval, and is valid for reportTimeout.
	reportInterval = 250 * time.Millisecond
	reportTimeout  = 1500 * time.Millisecond
)

// router exchanges reports with every other server. From them it derives the
// routes of all shards, and whether an empty shard may be founded.
type router struct {
	host    *Host
	table   atomic.Pointer[routingTable]
	outbox  atomic.Pointer[outgoingReport]
	isStale chan struct{}
	// record belongs to the goroutine of run.
	record *pb.NodeRecord

	mutex   sync.Mutex
	reports map[uint64]receivedReport
}

type routingTable struct {
	routing  *pb.Routing
	replaced chan struct{}
}

type outgoingReport struct {
	report   *pb.NodeReport
	replaced chan struct{}
}

type receivedReport struct {
	report     *pb.NodeReport
	receivedAt time.Time
}

func newRouter(host *Host, record *pb.NodeRecord) *router {
	r := &router{host: host, record: record, isStale: make(chan struct{}, 1), reports: map[uint64]receivedReport{}}
	r.table.Store(&routingTable{routing: r.mergeRoutes(nil), replaced: make(chan struct{})})
	r.outbox.Store(&outgoingReport{replaced: make(chan struct{})})
	return r
}

func (r *router) start(start startFunc) {
	start(r.run)
	for _, id := range r.host.config.NodeIDs {
		if id != r.host.config.NodeID {
			start(func(ctx context.Context) error { return r.host.maintainStream(ctx, id, reportShard, r) })
		}
	}
}

func (r *router) pump(ctx context.Context, stream deliverStream) error {
	for ctx.Err() == nil {
		outgoing := r.outbox.Load()
		if err := stream.Send(&pb.DeliverRequest{Report: outgoing.report}); err != nil {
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

// setReport records a peer's report, or with nil that the peer has none.
func (r *router) setReport(nodeID uint64, report *pb.NodeReport) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !proto.Equal(r.reports[nodeID].report, report) {
		signal(r.isStale)
	}
	r.reports[nodeID] = receivedReport{report: report, receivedAt: time.Now()}
}

func (r *router) listPeerReports() []*pb.NodeReport {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var reports []*pb.NodeReport
	for _, id := range slices.Sorted(maps.Keys(r.reports)) {
		if received := r.reports[id]; received.report != nil && time.Since(received.receivedAt) < reportTimeout {
			reports = append(reports, received.report)
		}
	}
	return reports
}

func (r *router) run(ctx context.Context) error {
	for ctx.Err() == nil {
		if err := r.refresh(); err != nil {
			return err
		}
		awaitReportInterval(ctx, r.isStale)
	}
	return nil
}

func (r *router) refresh() error {
	peerReports := r.listPeerReports()
	own := r.makeReport(peerReports)
	if previous := r.outbox.Load(); !proto.Equal(previous.report, own) {
		r.outbox.Store(&outgoingReport{report: own, replaced: make(chan struct{})})
		close(previous.replaced)
	}
	routing := r.mergeRoutes(append([]*pb.NodeReport{own}, peerReports...))
	// A restored replica reports its old term until there is a leader.
	if routing.Epoch = r.table.Load().routing.Epoch; routing.Shards[0].Leader != 0 {
		routing.Epoch = consensus.GetEpoch(routing.Shards[0].Term)
	}
	if previous := r.table.Load(); !proto.Equal(previous.routing, routing) {
		r.table.Store(&routingTable{routing: routing, replaced: make(chan struct{})})
		close(previous.replaced)
	}
	for _, group := range r.host.localGroups {
		mayFound := len(peerReports) == len(r.host.config.NodeIDs)-1 && !slices.Contains(own.FoundedShards, int32(group.shard))
		group.events.push(func(core *consensus.Core) { core.SetMayFound(mayFound) })
	}
	if slices.Equal(r.record.FoundedShards, own.FoundedShards) {
		return nil
	}
	r.record.FoundedShards = own.FoundedShards
	return r.host.directory.SaveNodeRecord(r.record)
}

// makeReport passes on which shards exist, but only first-hand routes: a relayed
// route could outlive its leader.
func (r *router) makeReport(peerReports []*pb.NodeReport) *pb.NodeReport {
	routes := map[int32]*pb.ShardRoute{}
	founded := slices.Clone(r.record.FoundedShards)
	for _, report := range peerReports {
		founded = append(founded, report.FoundedShards...)
	}
	for _, group := range r.host.localGroups {
		view := group.view.Load()
		route := &pb.ShardRoute{Leader: view.Leader, Term: view.Term}
		for i, id := range r.host.placement[group.shard] {
			if view.IsVoter[i] {
				route.Voters = append(route.Voters, id)
			}
		}
		slices.Sort(route.Voters)
		routes[int32(group.shard)] = route
		if view.IsFounded {
			founded = append(founded, int32(group.shard))
		}
	}
	slices.Sort(founded)
	return &pb.NodeReport{Routes: routes, FoundedShards: slices.Compact(founded)}
}

// mergeRoutes takes each shard's route from the first of the best informed reports.
func (r *router) mergeRoutes(reports []*pb.NodeReport) *pb.Routing {
	routing := &pb.Routing{NodeId: r.host.config.NodeID}
	for shard, replicas := range r.host.placement {
		var best *pb.ShardRoute
		for _, report := range reports {
			if route := report.Routes[int32(shard)]; best == nil || isBetterRoute(route, best) {
				best = route
			}
		}
		routing.Shards = append(routing.Shards, &pb.ShardRoute{
			Leader: best.GetLeader(), Term: best.GetTerm(), Voters: best.GetVoters(),
			Replicas: slices.Sorted(slices.Values(replicas[:])),
		})
	}
	return routing
}

func isBetterRoute(route, other *pb.ShardRoute) bool {
	if hasLeader := route.GetLeader() != 0; hasLeader != (other.Leader != 0) {
		return hasLeader
	}
	return route.GetTerm() > other.Term
}
