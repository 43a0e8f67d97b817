package cli

import (
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnOutputPathThatNamesADescriptorKeepsTheFilesContent(t *testing.T) {
	file, err := os.CreateTemp(t.TempDir(), "log")
	require.NoError(t, err)
	defer file.Close()
	fmt.Fprint(file, "earlier ")
	require.NoError(t, writeOutputFile(fmt.Sprint("/dev/fd/", file.Fd()), func(output io.Writer) error {
		_, err := fmt.Fprint(output, "export")
		return err
	}))
	content, err := os.ReadFile(file.Name())
	require.NoError(t, err)
	require.Equal(t, "earlier export", string(content))
}
