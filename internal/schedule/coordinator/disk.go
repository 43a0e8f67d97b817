package coordinator

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"

	"outstep/internal/pb"
)

// maxDiskReserve leaves room for unflushed memtables, compactions and the calls
// in flight. A small disk reserves a quarter of its size.
const maxDiskReserve = 1 << 30

func (event DisksMeasured) applyTo(core *Core) {
	if reason := findDiskShortage(event.Routing, event.Statuses); reason != "" {
		for _, uid := range core.listActiveUIDs() {
			core.pauseRun(uid, reason, nil, ignoreResult)
		}
	}
}

// findDiskShortage returns a pause reason if the loss of the nearly full disks
// would leave a shard without a majority. A node that does not answer counts as
// lost, since a full disk stops its server.
func findDiskShortage(routing *pb.Routing, statuses map[uint64]*pb.NodeStatus) string {
	for shard, route := range routing.GetShards() {
		var shortages []string
		healthyCount := 0
		// A replica that is still moving in is no part of a majority.
		voters := route.GetVoters()
		if len(voters) == 0 {
			voters = route.GetReplicas()
		}
		for _, node := range voters {
			switch status := statuses[node]; {
			case status == nil:
			case status.GetFreeDiskBytes() < min(maxDiskReserve, status.GetTotalDiskBytes()/4):
				free := humanize.IBytes(status.GetFreeDiskBytes())
				shortages = append(shortages, fmt.Sprintf("node %d has %s free", node, free))
			default:
				healthyCount++
			}
		}
		if len(shortages) > 0 && healthyCount <= len(voters)/2 {
			return fmt.Sprintf("the disks of shard %d are nearly full (%s); free disk space, then resume the run",
				shard, strings.Join(shortages, ", "))
		}
	}
	return ""
}
