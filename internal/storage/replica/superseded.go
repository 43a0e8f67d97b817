package replica

import (
	"google.golang.org/protobuf/encoding/protowire"

	"outstep/internal/pb"
)

var commandFields = (&pb.Command{}).ProtoReflect().Descriptor().Fields()

// isDiscardableCommand is consensus.Config.IsDiscardable. A pb.Command has one field, so its first tag gives its kind.
// The kinds that store no run and no step return to an earlier state at any rollback, which the coordinator expects.
func isDiscardableCommand(encoded []byte) bool {
	number, _, _ := protowire.ConsumeTag(encoded)
	field := commandFields.ByNumber(number)
	if field == nil {
		return len(encoded) == 0
	}
	switch field.Name() {
	case "drop_run", "put_run", "put_roster", "open_run", "rewind_run", "put_ledger", "put_cluster_map",
		"put_reopenings", "sum_digests", "confirm_digests":
		return true
	default:
		return false
	}
}

// setAsideFiles requires that the group is closed.
func (g *Group[M]) setAsideFiles() error {
	path, err := g.host.directory.SetAsideShard(g.shard)
	if err == nil {
		g.logger.Warn("kept the files of a superseded replica; delete them once the cluster is healthy", "path", path)
	}
	return err
}
