package replica

import (
	"context"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/storage/consensus"
	"outstep/internal/storage/datadir"
)

var errTruncatedByPeer = errors.New("a peer has it only in its state machine")

// readEntries is Log.ReadEntries, but takes each damaged entry from a peer's log.
func (g *Group[M]) readEntries(ctx context.Context, low, high uint64) ([]*raftpb.Entry, error) {
	entries, err := g.log.ReadEntries(low, high)
	if !errors.Is(err, datadir.ErrCorrupt) {
		return entries, err
	}
	var history *pb.LogHistory
	g.callCore(func(core *consensus.Core) { _, history = core.DescribeLog() })
	nodeIDs, _ := g.listRepairSources()
	for index := low; index < high; index++ {
		found, damage := g.log.ReadEntries(index, index+1)
		if errors.Is(damage, datadir.ErrCorrupt) {
			entry, err := g.fetchEntry(ctx, nodeIDs, index, history.FindTerm(index))
			if err != nil {
				return nil, fmt.Errorf("%w, and %w", damage, err)
			}
			found = []*raftpb.Entry{entry}
		} else if len(found) == 0 {
			return nil, damage
		}
		entries = append(entries, found...)
	}
	return entries, nil
}

func (g *Group[M]) fetchEntry(ctx context.Context, nodeIDs []uint64, index, term uint64) (*raftpb.Entry, error) {
	err := errors.New("no reachable peer has it")
	for _, nodeID := range nodeIDs {
		ctx, cancel := context.WithTimeout(ctx, peerReadTimeout)
		response, _ := g.getClient(nodeID).ReadLogEntry(ctx, &pb.LogEntryRequest{Shard: int32(g.shard), Index: index})
		cancel()
		if response.GetIsTruncated() {
			err = errTruncatedByPeer
		} else if response.GetTerm() == term && term != 0 {
			entry := &raftpb.Entry{Index: &index, Term: &term, Data: response.GetData()}
			if response.GetIsConfigurationChange() {
				entry.Type = raftpb.EntryConfChange.Enum()
			}
			return entry, nil
		}
	}
	return nil, err
}

// loadTask waits until a peer supplies the task's damaged entries. If only a checkpoint can, the state machine halts.
func (g *Group[M]) loadTask(ctx context.Context, task *consensus.Task) error {
	current := g.machines.current.Load()
	defer g.isMissingEntry.Store(false)
	for !current.isHalted() {
		err := task.LoadEntries(func(low, high uint64) ([]*raftpb.Entry, error) {
			return g.readEntries(ctx, low, high)
		})
		if !errors.Is(err, datadir.ErrCorrupt) {
			return err
		}
		g.logRepairFailure(err)
		g.isMissingEntry.Store(true)
		if errors.Is(err, errTruncatedByPeer) || !contexts.Sleep(ctx, minRepairDelay) {
			current.state.Halt(err)
		}
	}
	return current.state.GetDamage()
}

// getReportedStatus adds the wait of loadTask to the core's status.
func (g *Group[M]) getReportedStatus() consensus.Status {
	status := g.view.Load().Status
	if g.isMissingEntry.Load() {
		status.WaitReason = fmt.Sprintf("no reachable server can read a damaged log entry of server %d; start the "+
			"servers that are down, or to give up the steps that only its log has, stop server %[1]d, move that "+
			"shard's log directory away and restart it", g.host.config.NodeID)
	}
	return status
}

func (s *service[M]) ReadLogEntry(_ context.Context, request *pb.LogEntryRequest) (*pb.LogEntry, error) {
	group, err := s.findGroup(request.GetShard())
	if err != nil {
		return nil, err
	}
	index, state := request.GetIndex(), group.log.GetState()
	if index <= state.TruncatedIndex || index > state.LastIndex {
		return &pb.LogEntry{IsTruncated: index <= state.TruncatedIndex}, nil
	}
	entries, err := group.log.ReadEntries(index, index+1)
	if len(entries) == 0 {
		return &pb.LogEntry{}, err
	}
	return &pb.LogEntry{
		Term: entries[0].GetTerm(), Data: entries[0].Data,
		IsConfigurationChange: entries[0].GetType() == raftpb.EntryConfChange,
	}, nil
}
