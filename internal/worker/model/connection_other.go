//go:build !linux

package model

import (
	"net"
	"time"
)

func getRetransmissionAge(net.Conn) (age time.Duration, isOpen bool) { return 0, false }

func hasUnacknowledgedBytes(net.Conn) bool { return false }
