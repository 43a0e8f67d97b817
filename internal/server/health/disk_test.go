package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestANearlyFullDiskIsAProblem(t *testing.T) {
	for freeBytes, isProblem := range map[uint64]bool{pb.MaxDiskReserve - 1: true, pb.MaxDiskReserve: false} {
		report := &pb.ServerReport{IsReady: true, FreeDiskBytes: freeBytes, TotalDiskBytes: 100 << 30}
		view := &pb.ClusterHealth{
			Map:     &pb.ClusterMap{ReplicaCount: 1, Servers: []*pb.Server{{Id: 1}}},
			Servers: []*pb.ServerHealth{{Id: 1, IsUp: true, Report: report}},
		}
		if problems := AssessCluster(view, &pb.Routing{}, nil).Problems; isProblem {
			require.Equal(t, []string{"the disk of server 1 is nearly full"}, problems)
		} else {
			require.Empty(t, problems)
		}
	}
}
