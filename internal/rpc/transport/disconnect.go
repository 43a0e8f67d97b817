package transport

import (
	"context"
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// HasClientDisconnected reports whether the client of the HTTP request with context ctx has closed its connection.
// It asks the kernel, because net/http cancels ctx only once a concurrent read has observed the end of the stream.
func HasClientDisconnected(ctx context.Context) bool {
	socket, ok := ctx.Value(socketKey{}).(*acceptedSocket)
	if !ok || ctx.Err() != nil {
		return ctx.Err() != nil
	}
	raw, err := socket.Conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return true
	}
	polled := []unix.PollFd{{Events: peerCloseEvent}}
	err = raw.Control(func(descriptor uintptr) {
		polled[0].Fd = int32(descriptor)
		for pollErr := error(unix.EINTR); errors.Is(pollErr, unix.EINTR); {
			_, pollErr = unix.Poll(polled, 0)
		}
	})
	return err != nil || polled[0].Revents != 0
}
