package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/storage/consensus"
	"outstep/internal/storage/raftlog"
)

func describeLayout(layout *pb.ClusterLayout) string {
	return fmt.Sprintf("node ids %v and --shards %d", layout.GetNodeIds(), layout.GetShardCount())
}

// checkIdentity checks that the directory is this node's, or claims it if it is
// unused. isCopy reports that its marker is not the file that the last start created.
func (h *Host[M]) checkIdentity() (record *pb.NodeRecord, isCopy bool, err error) {
	record, err = h.directory.LoadNodeRecord()
	switch {
	case err != nil:
	case record.NodeId == 0:
		err = h.checkEmpty()
	case record.NodeId != h.config.NodeID || !proto.Equal(record.Layout, h.layout):
		err = h.discardUnusedLayout(record)
	default:
		isCopy, err = h.isCopy(record)
		return record, isCopy, err
	}
	if err != nil {
		return nil, false, err
	}
	record = &pb.NodeRecord{NodeId: h.config.NodeID, Layout: h.layout}
	return record, false, h.directory.SaveNodeRecord(record)
}

func (h *Host[M]) checkEmpty() error {
	hasShards, err := h.directory.HasShards()
	if hasShards {
		return errors.New("it has stored shards but no NODE file; " + consensus.RebuildAdvice)
	}
	return err
}

func (h *Host[M]) openLog(shard int) (*raftlog.Log, error) {
	return raftlog.Open(h.config.FS, h.directory.GetLogPath(shard), int64(h.config.Limits.SegmentBytes))
}

// discardUnusedLayout refuses a changed configuration, unless the directory has
// never joined a cluster: a mistyped first start must be easy to correct.
func (h *Host[M]) discardUnusedLayout(record *pb.NodeRecord) error {
	refusal := fmt.Errorf("it belongs to node %d of a cluster with %s, "+
		"but this server is node %d with %s; these settings cannot change",
		record.NodeId, describeLayout(record.Layout), h.config.NodeID, describeLayout(h.layout))
	if len(record.BootstrappedShards) > 0 {
		return refusal
	}
	for _, shard := range ListLocalShards(record.NodeId, record.Layout.NodeIds, int(record.Layout.ShardCount)) {
		log, err := h.openLog(shard)
		if err != nil {
			return err
		}
		if err := log.Close(); err != nil || log.GetContents().State.Term != 0 {
			return errors.Join(refusal, err)
		}
	}
	return h.directory.RemoveShards()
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
