package shardserver

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestMergeBatches_KeepsEachRunsOrderAndGenerations(t *testing.T) {
	large, buffer := strings.Repeat("L", maxMergedBatchBytes+1), []byte("a-")
	var actual []string
	for _, batch := range mergeBatches([]*pb.RecordBatch{
		{RunUid: 1, Generation: 7, Records: buffer[:1]},
		{RunUid: 2, Generation: 7, Records: []byte("b")},
		{RunUid: 1, Generation: 7, Records: []byte("c")},
		{RunUid: 1, Generation: 7, Records: []byte(large)},
		{RunUid: 1, Generation: 7, Records: []byte("d")},
		{RunUid: 1, Generation: 8, Records: []byte("e")},
		{RunUid: 2, Generation: 7, Records: []byte("f")},
	}) {
		actual = append(actual, fmt.Sprintf("%d %d %s", batch.GetRunUid(), batch.GetGeneration(), batch.GetRecords()))
	}
	require.Equal(t, []string{"1 7 ac", "2 7 bf", "1 7 " + large, "1 7 d", "1 8 e"}, actual)
	require.Equal(t, "a-", string(buffer), "the spare capacity of a batch belongs to its owner")
}
