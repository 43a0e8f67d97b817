package model

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// hasUnacknowledgedBytes reports whether the send queue of a TCP connection is known not to be empty.
func hasUnacknowledgedBytes(socket net.Conn) bool {
	byteCount := 0
	if raw, err := socket.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { byteCount, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) })
	}
	return byteCount > 0
}

// getRetransmissionAge returns the time since the last acknowledgment, or 0 unless data is being retransmitted.
func getRetransmissionAge(socket net.Conn) (age time.Duration, isOpen bool) {
	raw, err := socket.(syscall.Conn).SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
			if err == nil && info.Retransmits > 0 {
				age = time.Duration(info.Last_ack_recv) * time.Millisecond
			}
		})
	}
	return age, err == nil
}
