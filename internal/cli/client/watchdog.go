package client

import (
	"context"
	"errors"
	"io"
	"time"
)

var errSilent = errors.New("the server stopped responding")

// watchdog cancels an attempt that waits for the server for timeout without transferring a byte.
type watchdog struct {
	timer   *time.Timer
	timeout time.Duration
}

func startWatchdog(timeout time.Duration, cancel context.CancelCauseFunc) watchdog {
	return watchdog{time.AfterFunc(timeout, func() { cancel(errSilent) }), timeout}
}

// watchedReader does not count the time between reads, which belongs to the consumer.
type watchedReader struct {
	reader io.Reader
	watchdog
}

func (watched watchedReader) Read(buffer []byte) (int, error) {
	watched.timer.Reset(watched.timeout)
	defer watched.timer.Stop()
	return watched.reader.Read(buffer)
}

type watchedWriter struct {
	writer io.Writer
	watchdog
}

func (watched watchedWriter) Write(data []byte) (int, error) {
	defer watched.timer.Reset(watched.timeout)
	return watched.writer.Write(data)
}
