package backup

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/storage/backupfile"
)

func TestCheckFileRefusesWhatARestoreRefuses(t *testing.T) {
	source := newMemorySource()
	checkSource := func() error {
		var file bytes.Buffer
		writer, err := backupfile.NewWriter(&file)
		require.NoError(t, err)
		for _, block := range source.buildBlocks() {
			require.NoError(t, writer.WriteBlock(block))
		}
		require.NoError(t, writer.Finish())
		_, err = CheckFile(bytes.NewReader(file.Bytes()), int64(file.Len()))
		return err
	}
	require.NoError(t, checkSource())
	source.records[6].Position.X += 2
	require.ErrorContains(t, checkSource(), "exceeds max_speed")
}
