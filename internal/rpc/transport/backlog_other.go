//go:build !linux

package transport

import "net"

func countUnacknowledgedBytes(*net.TCPConn) int { return 0 }
