package client

import (
	"io"

	"outstep/internal/rpc/inactivity"
)

// timedReader does not count the time between reads, which belongs to the consumer.
type timedReader struct {
	reader io.Reader
	timer  *inactivity.Timer
}

func (timed timedReader) Read(buffer []byte) (int, error) {
	timed.timer.Reset()
	defer timed.timer.Stop()
	return timed.reader.Read(buffer)
}

type timedWriter struct {
	writer io.Writer
	timer  *inactivity.Timer
}

func (timed timedWriter) Write(data []byte) (int, error) {
	defer timed.timer.Reset()
	return timed.writer.Write(data)
}
