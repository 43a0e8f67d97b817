package replica

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/transport"
	"outstep/internal/storage/consensus"
	"outstep/internal/storage/datadir"
	"outstep/internal/storage/placement"
	"outstep/internal/storage/raftlog"
)

// releaseCheckTimeout delays an upgrade if a peer is unreachable, or is making the same check.
const releaseCheckTimeout = time.Second

// identity is what a data directory says about its server.
type identity struct {
	record *pb.NodeRecord
	core   *placement.Core
	// shards lists the stored replicas.
	shards []int
	// isCopy reports that the marker is not the file that the last start created.
	isCopy bool
}

// loadIdentity checks that the directory is this node's. One that has never joined a
// cluster suits any command line, so that a mistyped first start is easy to correct.
func (h *Host[M]) loadIdentity() (loaded identity, err error) {
	loaded.record, err = h.directory.LoadNodeRecord()
	if errors.Is(err, datadir.ErrCorrupt) {
		slog.Error("the server will take the cluster map from its peers", "cause", err)
		loaded.record = &pb.NodeRecord{NodeId: h.config.NodeID}
	} else if err != nil {
		return loaded, err
	}
	loaded.shards, err = h.directory.ListShards()
	if err != nil {
		return loaded, err
	}
	loaded.core, err = placement.New(h.config.Config, loaded.record)
	if err != nil {
		return loaded, err
	}
	for _, shard := range loaded.shards {
		if loaded.record.NodeId == 0 || shard >= h.config.ShardCount {
			return loaded, fmt.Errorf("it stores shard %d but has no NODE file that lists it; %s",
				shard, consensus.RebuildAdvice)
		}
	}
	loaded.record.NodeId = h.config.NodeID
	if len(loaded.shards) > 0 {
		loaded.isCopy, err = h.isCopy(loaded.record)
	}
	return loaded, err
}

func (h *Host[M]) openLog(shard int) (*raftlog.Log, error) {
	return raftlog.Open(h.config.FS, h.directory.GetLogPath(shard), int64(h.getLimits().SegmentBytes))
}

// upgradeFormat adopts the logs first, so that a crash during the upgrade retires no Raft id.
func (h *Host[M]) upgradeFormat(shards []int) error {
	if h.directory.HasOlderFormat() {
		if err := h.checkPeerReleases(); err != nil {
			return err
		}
	}
	if h.directory.HasLegacyLogs() {
		for _, shard := range shards {
			if err := raftlog.AdoptLegacyLog(h.config.FS, h.directory.GetLogPath(shard)); err != nil {
				return err
			}
		}
	}
	return h.directory.UpgradeFormat()
}

// checkPeerReleases fails if a running peer speaks another protocol. This server could not join it, and after an
// upgrade the previous release could not open the directory either. Peers that do not answer are being upgraded too.
func (h *Host[M]) checkPeerReleases() error {
	ctx, cancel := context.WithTimeout(transport.WithAnyCluster(context.Background()), releaseCheckTimeout)
	defer cancel()
	var checks errgroup.Group
	for id := range h.getState().Addresses {
		if id == h.config.NodeID {
			continue
		}
		checks.Go(func() error {
			_, err := rpc.NewClusterServiceClient(h.config.GetConnection(id)).GetClusterHealth(ctx, &emptypb.Empty{})
			if status.Code(err) != codes.Unimplemented {
				return nil
			}
			return fmt.Errorf("it was not upgraded, because node %d runs another release (%s); "+
				"stop all servers before you start the new release", id, status.Convert(err).Message())
		})
	}
	return checks.Wait()
}

func (h *Host[M]) isCopy(record *pb.NodeRecord) (bool, error) {
	identity, err := h.directory.ReadMarkerIdentity(record.MarkerName)
	if (err != nil && !errors.Is(err, fs.ErrNotExist)) || identity == record.MarkerIdentity {
		return false, err
	}
	slog.Info("the data directory was copied or restored; its replicas will check with their peers before they vote")
	return true, nil
}

// replaceMarker must follow the retirement of a copy's Raft ids, because isCopy returns false afterwards.
func (h *Host[M]) replaceMarker(record *pb.NodeRecord) (err error) {
	record.MarkerName, record.MarkerIdentity, err = h.directory.CreateMarker()
	if err != nil {
		return err
	}
	if err := h.directory.SaveNodeRecord(record); err != nil {
		return err
	}
	return h.directory.RemoveOtherMarkers(record.MarkerName)
}

// GetIdentity returns the cluster for which the server accepts requests.
func (h *Host[M]) GetIdentity() transport.Identity {
	state := h.getState()
	return transport.Identity{
		NodeID: h.config.NodeID, ClusterID: state.Report.Map.GetClusterId(), Refusal: state.Refusal,
		IsEmpty: state.Report.Map == nil,
	}
}
