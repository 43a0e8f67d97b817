package transport

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// countUnacknowledgedBytes returns 0 for a closed connection.
func countUnacknowledgedBytes(connection *net.TCPConn) (count int) {
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { count, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) })
	}
	return count
}

func readAcknowledgmentGap(connection *net.TCPConn) (gap time.Duration) {
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
			if err == nil && info.Unacked > 0 {
				gap = time.Duration(info.Last_ack_recv) * time.Millisecond
			}
		})
	}
	return gap
}
