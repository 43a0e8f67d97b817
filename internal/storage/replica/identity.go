package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"outstep/internal/pb"
	"outstep/internal/storage/consensus"
	"outstep/internal/storage/placement"
	"outstep/internal/storage/raftlog"
)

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
	if loaded.record, err = h.directory.LoadNodeRecord(); err != nil {
		return loaded, err
	}
	if loaded.core, err = placement.New(h.config.Config, loaded.record); err != nil {
		return loaded, err
	}
	if loaded.shards, err = h.directory.ListShards(); err != nil {
		return loaded, err
	}
	for _, shard := range loaded.shards {
		if shard >= len(loaded.core.GetMap().GetShards()) {
			return loaded, fmt.Errorf("it stores shard %d but has no NODE file that lists it; %s",
				shard, consensus.RebuildAdvice)
		}
	}
	if loaded.record.NodeId = h.config.NodeID; len(loaded.shards) > 0 {
		loaded.isCopy, err = h.isCopy(loaded.record)
	}
	return loaded, err
}

func (h *Host[M]) openLog(shard int) (*raftlog.Log, error) {
	return raftlog.Open(h.config.FS, h.directory.GetLogPath(shard), int64(h.getLimits().SegmentBytes))
}

func (h *Host[M]) isCopy(record *pb.NodeRecord) (bool, error) {
	identity, err := h.directory.ReadMarkerIdentity(record.MarkerName)
	if (err != nil && !errors.Is(err, fs.ErrNotExist)) || identity == record.MarkerIdentity {
		return false, err
	}
	slog.Info("the data directory was copied or restored; its replicas will check with their peers before they vote")
	return true, nil
}

// replaceMarker must follow the revocation of a copy's votes, since it erases the evidence.
func (h *Host[M]) replaceMarker(record *pb.NodeRecord) (err error) {
	if record.MarkerName, record.MarkerIdentity, err = h.directory.CreateMarker(); err != nil {
		return err
	}
	if err := h.directory.SaveNodeRecord(record); err != nil {
		return err
	}
	return h.directory.RemoveOtherMarkers(record.MarkerName)
}
