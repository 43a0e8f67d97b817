package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestMergeRoutes_PassesALeaderOnAndForgetsItWithItsOrigin(t *testing.T) {
	// The nodes form a line. The first and the last have replicas, of which only the first knows the leader.
	firstHand := map[int]*pb.ShardRoute{0: {Leader: 7, Term: 3}, maxHopCount: {Term: 3}}
	reports := make([]*pb.NodeReport, maxHopCount+1)
	exchangeReports := func() (leaders []uint64) {
		for range maxHopCount + 1 {
			next := make([]*pb.NodeReport, len(reports))
			for index := range next {
				next[index] = &pb.NodeReport{Routes: map[int32]*pb.ShardRoute{}, HopCounts: map[int32]int32{}}
				if route := firstHand[index]; route != nil {
					next[index].Routes[0] = route
				}
				for peer, report := range reports {
					if report != nil && (peer == index-1 || peer == index+1) {
						mergeRoutes(next[index], report)
					}
				}
			}
			reports = next
		}
		for _, report := range reports {
			leaders = append(leaders, report.Routes[0].GetLeader())
		}
		return leaders
	}
	require.Equal(t, []uint64{7, 7, 7, 7, 7}, exchangeReports())
	delete(firstHand, 0)
	require.Equal(t, []uint64{0, 0, 0, 0, 0}, exchangeReports())
}
