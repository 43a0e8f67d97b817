package transport

import (
	"net"

	"golang.org/x/sys/unix"
)

// countUnacknowledgedBytes returns 0 for a closed connection.
func countUnacknowledgedBytes(connection *net.TCPConn) (count int) {
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { count, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) })
	}
	return count
}
