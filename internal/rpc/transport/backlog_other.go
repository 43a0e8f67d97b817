//go:build !linux

package transport

import (
	"net"
	"time"
)

func countUnacknowledgedBytes(*net.TCPConn) int { return 0 }

func readAcknowledgmentGap(*net.TCPConn) time.Duration { return 0 }
