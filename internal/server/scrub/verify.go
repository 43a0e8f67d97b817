package scrub

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"outstep/internal/pb"
	"outstep/internal/storage/datadir"
)

// verifiedBytesPerStep takes tens of milliseconds to read from a network disk.
const verifiedBytesPerStep = 16 << 20

// verifyFiles is the stepFunc of a verification. It continues past a corrupt file, since others may be damaged too.
func (scrubber *Scrubber) verifyFiles(_ context.Context, shard int32, task *pb.ScrubTask) (time.Duration, bool) {
	pass, startTime := task.Current, time.Now()
	next, readBytes, err := scrubber.config.Storage.VerifyFiles(shard, pass.GetFileCursor(), verifiedBytesPerStep)
	cost := max(time.Since(startTime), minStepCost)
	switch {
	case errors.Is(err, datadir.ErrCorrupt):
		addCause(&pass.CorruptionCauses, scrubber.config.NodeID, pb.FormatError(err))
	case err != nil:
		slog.Debug("cannot verify a replica now", "shard", shard, "error", err)
		return 0, false
	}
	pass.FileCursor = next
	pass.ReadBytes += uint64(readBytes)
	return cost, next == ""
}

// addCause keeps the first cause for each node.
func addCause(causes *map[uint64]string, nodeID uint64, cause string) {
	if *causes == nil {
		*causes = map[uint64]string{}
	}
	if (*causes)[nodeID] == "" {
		(*causes)[nodeID] = cause
	}
}
