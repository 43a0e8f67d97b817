package scrub

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestJudgeRange(t *testing.T) {
	// Each answer is a checksum and an applied index. The first is that of node 1.
	type answers [][2]uint64
	for name, test := range map[string]struct {
		answers      answers
		majority     int
		outcome      outcome
		divergentIDs []uint64
	}{
		"equal at any index": {answers{{7, 1}, {7, 2}, {7, 3}}, 2, allEqual, nil},
		"one answer":         {answers{{7, 1}}, 2, noQuorum, nil},
		"a lagging replica":  {answers{{7, 2}, {7, 2}, {8, 1}}, 2, changing, nil},
		"the first differs":  {answers{{8, 1}, {7, 1}, {7, 1}}, 2, minorityDiffers, []uint64{1}},
		"two of five differ": {
			answers{{7, 1}, {8, 1}, {7, 1}, {9, 1}, {7, 1}}, 3, minorityDiffers, []uint64{2, 4},
		},
		"all differ":                   {answers{{7, 1}, {8, 1}, {9, 1}}, 2, noMajority, nil},
		"two differ and one is absent": {answers{{7, 1}, {8, 1}}, 2, noMajority, nil},
		"two of five are no majority":  {answers{{7, 1}, {7, 1}, {8, 1}}, 3, noMajority, nil},
		// Node 2 may have failed to apply entry 2, so its agreement with node 1 proves nothing.
		"an older state has no vote": {answers{{7, 1}, {7, 2}, {8, 2}}, 2, noMajority, nil},
	} {
		checksums := map[uint64]*pb.ContentChecksum{}
		for index, answer := range test.answers {
			checksums[uint64(index+1)] = &pb.ContentChecksum{Checksum: answer[0], AppliedIndex: answer[1]}
		}
		result := judgeRange(checksums, test.majority)
		require.Equal(t, test.outcome, result.outcome, name)
		require.Equal(t, test.divergentIDs, result.divergentIDs, name)
	}
}

func TestJudgeRange_ContinuesAfterTheShortestRange(t *testing.T) {
	checksums := map[uint64]*pb.ContentChecksum{
		1: {AppliedIndex: 1},
		2: {AppliedIndex: 2, Checksum: 2, Next: &pb.ContentCursor{Key: []byte("b")}},
		3: {AppliedIndex: 3, Checksum: 3, Next: &pb.ContentCursor{Key: []byte("c")}},
	}
	require.Same(t, checksums[2], judgeRange(checksums, 2).shortest)
}
