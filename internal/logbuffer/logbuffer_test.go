package logbuffer

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWriter_QueuesAndThenDropsLinesWhileTheDestinationBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, destination := io.Pipe()
		buffer := newWriter(destination)
		defer close(buffer.operations)
		writeLine := func(text string) {
			line := []byte(text)
			_, err := buffer.Write(line)
			require.NoError(t, err)
			clear(line) // Package log reuses its buffer.
		}
		writeLine("first\n")
		synctest.Wait()
		for range maxQueuedCount + 3 {
			writeLine("next\n")
		}
		startTime := time.Now()
		buffer.flush()
		require.Equal(t, flushTimeout, time.Since(startTime))

		go func() {
			buffer.flush()
			destination.Close()
		}()
		output, err := io.ReadAll(source)
		require.NoError(t, err)
		expected := "first\ndropped 3 log lines while the output was blocked\n" +
			strings.Repeat("next\n", maxQueuedCount)
		require.Equal(t, expected, string(output))
	})
}
