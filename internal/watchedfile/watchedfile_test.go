package watchedfile

import (
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func parseNumber(contents ...[]byte) (int, error) { return strconv.Atoi(string(contents[0])) }

func TestAValueFollowsOnlyStableAndValidContents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "number")
		_, err := Load(parseNumber, path)
		require.ErrorIs(t, err, os.ErrNotExist)
		require.NoError(t, os.WriteFile(path, []byte("1"), 0o600))
		value, err := Load(parseNumber, path)
		require.NoError(t, err)
		time.Sleep(pollInterval / 2)
		for _, change := range []struct {
			content             string
			pollCount, expected int
		}{{"2", 1, 1}, {"23", 1, 1}, {"23", 1, 23}, {"invalid", 5, 23}, {"", 5, 23}, {"4", 2, 4}} {
			require.NoError(t, os.WriteFile(path, []byte(change.content), 0o600))
			if change.content == "" {
				require.NoError(t, os.Remove(path))
			}
			time.Sleep(time.Duration(change.pollCount) * pollInterval)
			require.Equal(t, change.expected, value.Get(), change)
		}
		runtime.GC()
		time.Sleep(pollInterval) // synctest fails unless the polling has ended.
	})
}
