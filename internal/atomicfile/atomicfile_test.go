package atomicfile

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWriteReplacesTheFileOnlyOnSuccess(t *testing.T) {
	for expected, failure := range map[string]error{"new": nil, "old": errors.New("interrupted")} {
		path := filepath.Join(t.TempDir(), "file")
		requireContent := func(expected string) {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, expected, string(content))
		}
		require.NoError(t, os.WriteFile(path, []byte("old"), 0o600))
		require.Equal(t, failure, Write(path, 0o600, func(file *os.File) error {
			_, err := file.WriteString("new")
			require.NoError(t, err)
			requireContent("old")
			return failure
		}))
		requireContent(expected)
		entries, err := os.ReadDir(filepath.Dir(path))
		require.NoError(t, err)
		require.Len(t, entries, 1)
	}
}
