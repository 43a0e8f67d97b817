package shardserver

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func TestUnreadValueFetchesBlockNoOtherRead(t *testing.T) {
	client, group := startService(t)
	private := []byte(`"` + strings.Repeat("x", world.MaxPrivateBytes/2) + `"`)
	record := &world.Record{
		AgentStep: world.AgentStep{Step: 1},
		Public:    world.Value{Step: 1, Bytes: []byte("null")}, Private: world.Value{Step: 1, Bytes: private},
	}
	batch := &pb.RecordBatch{RunUid: testUID, Records: world.AppendRecord(nil, record)}
	group.commitElsewhere(t, makeSaveCommand([]*pb.RecordBatch{batch}))
	keys := slices.Repeat([]*pb.ValueKey{{Step: 1, Private: true}}, 1000)
	for range maxStoreReadCount + 1 {
		stream, err := client.FetchValues(t.Context(), &pb.FetchValuesRequest{Run: testRun, Keys: keys})
		require.NoError(t, err)
		require.NoError(t, getError(stream.Recv()))
	}
	size := int32(len(batch.GetRecords()))
	for maxBytes, expected := range map[int32]codes.Code{0: codes.OK, size: codes.OK, size - 1: codes.OutOfRange} {
		_, err := client.GetRecord(t.Context(), &pb.GetRecordRequest{Run: testRun, Step: 1, MaxBytes: maxBytes})
		require.Equal(t, expected, status.Code(err), "max_bytes %d", maxBytes)
	}
}
