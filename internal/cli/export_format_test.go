package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnExportNeverContradictsItsFileName(t *testing.T) {
	for path, expected := range map[string]string{
		"": "jsonl", "/dev/stdout": "jsonl", "town.v2": "jsonl", "town.PARQUET": "parquet", "town.pq": "parquet",
	} {
		format, err := inferExportFormat(path)
		require.NoError(t, err)
		require.Equal(t, expected, format, path)
	}
	for _, path := range []string{"town.csv", "town.XLSX", "town.jsonl.gz"} {
		command := newExportCommand()
		require.NoError(t, command.ParseFlags([]string{"--output", path}))
		require.ErrorContains(t, command.PreRunE(command, nil), "end the name in .jsonl or .parquet", path)
		require.NoError(t, command.ParseFlags([]string{"--format", "jsonl"}))
		require.NoError(t, command.PreRunE(command, nil), path)
	}
}
