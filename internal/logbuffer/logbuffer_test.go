package logbuffer

import (
	"io"
	"strings"
	"sync/atomic"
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

// slowWriter takes delay for each write.
type slowWriter struct {
	delay     atomic.Int64
	lineCount atomic.Int64
}

func (w *slowWriter) Write(line []byte) (int, error) {
	time.Sleep(time.Duration(w.delay.Load()))
	w.lineCount.Add(1)
	return len(line), nil
}

// A panic or os.Exit may follow any line, and neither flushes.
func TestWriter_WritesEachLineBeforeReturningUnlessTheDestinationBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		destination := &slowWriter{}
		buffer := newWriter(destination)
		defer close(buffer.operations)
		writeLine := func(delay time.Duration) (writtenCount int) {
			destination.delay.Store(int64(delay))
			_, _ = buffer.Write([]byte("line\n"))
			return int(destination.lineCount.Load())
		}
		require.Equal(t, 1, writeLine(time.Millisecond))

		startTime := time.Now()
		for range 100 {
			require.Equal(t, 1, writeLine(time.Minute))
		}
		require.LessOrEqual(t, time.Since(startTime), 100*time.Millisecond, "only the first blocked line waits")

		time.Sleep(2 * time.Hour)
		require.Equal(t, 102, writeLine(time.Millisecond))
	})
}
