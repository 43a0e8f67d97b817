package coordinator

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"outstep/internal/pb"
)

// maxSmallStagingBytes may be staged while a minority of a shard's disks is nearly full.
const maxSmallStagingBytes = 4 << 20

func getDiskReserve(status *pb.NodeStatus) uint64 {
	return pb.ComputeDiskReserve(status.GetTotalDiskBytes())
}

func (event DisksMeasured) applyTo(core *Core) {
	core.regionNodes = listRegionNodes(event)
	readDelay := computeReadDelay(event.Routing.GetNodeId(), event.Statuses)
	// The wait for the end of a round is no backlog.
	queueDelay := max(0, event.QueueDelay-core.dispatcher.GetRoundInterval())
	core.dispatcher.ObserveReadDelay(core.now, readDelay+queueDelay)
	if reason := findDiskShortage(event.Routing, event.Statuses); reason != "" {
		for _, uid := range core.listActiveUIDs() {
			core.pauseRun(core.runs[uid], reason, nil)
		}
	} else if hasSpaceToResume(event.Routing, event.Statuses) {
		for _, uid := range core.listActiveUIDs() {
			core.resumeAfterDiskPause(core.runs[uid])
		}
	}
}

// computeReadDelay returns the delay of the coordinator or of the median server, whichever is greater. Relays have
// equal shares of the sessions, so too many calls delay them all. The delay of a minority has another cause.
func computeReadDelay(coordinatorID uint64, statuses map[uint64]*pb.NodeStatus) time.Duration {
	if len(statuses) == 0 {
		return 0
	}
	var delays []int64
	for _, status := range statuses {
		delays = append(delays, status.GetReadDelayNanoseconds())
	}
	slices.Sort(delays)
	return time.Duration(max(delays[len(delays)/2], statuses[coordinatorID].GetReadDelayNanoseconds()))
}

// findDiskShortage returns a pause reason if the loss of the nearly full disks would leave a shard without a majority.
func findDiskShortage(routing *pb.Routing, statuses map[uint64]*pb.NodeStatus) string {
	for shard, route := range routing.GetShards() {
		// Neither set is exactly Raft's voters: Replicas includes learners, and Voters omits replaced disks.
		for _, nodes := range [][]uint64{route.GetReplicas(), route.GetVoters()} {
			if shortages := listCriticalShortages(nodes, statuses); len(shortages) > 0 {
				return fmt.Sprintf("the disks of shard %d are nearly full (%s)%s",
					shard, strings.Join(shortages, ", "), pb.DiskPauseSuffix)
			}
		}
	}
	return ""
}

// FindStagingShortage returns the reason for refusing to stage more on shard, or "". getStagedBytes returns the total
// of a shard's unfinished uploads.
//
// An upload can fill a disk's reserve between two measurements, and its removal must first flush it. So a disk
// also needs room for the staged bytes in its log and in its store, up to another pb.MaxDiskReserve.
func (event DisksMeasured) FindStagingShortage(shard int, getStagedBytes func(shard int) uint64) string {
	routes := event.Routing.GetShards()
	isCritical := len(listCriticalShortages(routes[shard].GetReplicas(), event.Statuses)) > 0
	for _, node := range routes[shard].GetReplicas() {
		var stagedBytes uint64
		for other, route := range routes {
			if slices.Contains(route.GetReplicas(), node) {
				stagedBytes += getStagedBytes(other)
			}
		}
		status := cmp.Or(event.Statuses[node], event.EarlierStatuses[node]) // An absent node must catch up later.
		freeBytes := status.GetFreeDiskBytes()
		neededBytes := getDiskReserve(status) + min(pb.MaxDiskReserve, 2*stagedBytes)
		isMeasured := status.GetTotalDiskBytes() > 0
		if isMeasured && freeBytes < neededBytes && (isCritical || stagedBytes > maxSmallStagingBytes) {
			return fmt.Sprintf("the run does not fit on the disks: after receiving %s, node %d has %s free "+
				"but needs %s; delete runs or enlarge the disks",
				humanize.IBytes(stagedBytes), node, humanize.IBytes(freeBytes), humanize.IBytes(neededBytes))
		}
	}
	return ""
}

// listCriticalShortages describes the nearly full disks, unless the other nodes are a majority.
// A node that does not answer counts as lost, since a full disk stops its server.
func listCriticalShortages(nodes []uint64, statuses map[uint64]*pb.NodeStatus) (shortages []string) {
	healthyCount := 0
	for _, node := range nodes {
		switch status := statuses[node]; {
		case status == nil:
		case status.GetFreeDiskBytes() < getDiskReserve(status):
			free := humanize.IBytes(status.GetFreeDiskBytes())
			shortages = append(shortages, fmt.Sprintf("node %d has %s free", node, free))
		default:
			healthyCount++
		}
	}
	if healthyCount > len(nodes)/2 {
		return nil
	}
	return shortages
}
