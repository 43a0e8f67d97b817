package worker

import (
	"fmt"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/worker/calltable"
	"outstep/internal/world"
	"outstep/test/fixtures/virtualtime"
)

var frameDecoder, _ = zstd.NewReader(nil)

func TestRecord_IsCompressedFromMinCompressedBytes(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, session := startSession(t, calltable.Limits{})
		for _, size := range []int{world.MinCompressedBytes - 1, world.MinCompressedBytes, world.MaxOutputBytes} {
			output := `"` + strings.Repeat("a", size-2) + `"`
			call := session.startCall(&pb.Task{CallId: uint64(size)})
			call.response <- fmt.Sprintf(`{"private":1,"output":%s}`, output)
			record := receive(t, cluster.saves).record
			require.Equal(t, size >= world.MinCompressedBytes, record.Output == nil)
			content, err := frameDecoder.DecodeAll(record.Compressed.Frame, nil)
			require.NoError(t, err)
			record.RestoreLargeValues(content)
			require.Equal(t, output, string(record.Output))
			require.Equal(t, "1", string(record.Private.Bytes))
		}
	})
}
