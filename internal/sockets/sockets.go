// Package sockets opens the connections of servers and workers.
package sockets

import "net"

// Dial is a variable because virtual time does not advance while a goroutine waits for a real socket.
// Only package virtualtime replaces it.
var Dial = (*net.Dialer).DialContext
