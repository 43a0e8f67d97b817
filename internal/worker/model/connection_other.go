//go:build !linux

package model

import "net"

func hasUnacknowledgedBytes(net.Conn) bool { return false }
