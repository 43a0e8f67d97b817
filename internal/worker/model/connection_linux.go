package model

import (
	"net"

	"golang.org/x/sys/unix"
)

// hasUnacknowledgedBytes reports whether the send queue of a TCP connection is known not to be empty.
func hasUnacknowledgedBytes(socket net.Conn) bool {
	byteCount := 0
	if raw, err := socket.(*net.TCPConn).SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { byteCount, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) })
	}
	return byteCount > 0
}
