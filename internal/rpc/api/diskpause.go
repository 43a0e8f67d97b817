package api

import (
	"strings"

	"outstep/internal/pb"
)

// IsPausedForDisks reports whether the run is paused until its servers have disk space.
func (status *RunStatus) IsPausedForDisks() bool {
	return status.State == StatePaused && strings.HasSuffix(status.Reason, pb.DiskPauseSuffix)
}
