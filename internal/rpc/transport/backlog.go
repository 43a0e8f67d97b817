package transport

import (
	"context"
	"net"
	"time"

	"google.golang.org/grpc/peer"
)

// Any usable link delivers maxBacklogBytes in a fraction of a worker's lease.
const maxBacklogBytes = 8 << 10

// ResetIfBacklogged resets the TCP connection of the incoming call of ctx if much of its data has not reached the
// client. That data is discarded, so the client learns of the end of the call without reading it first.
func ResetIfBacklogged(ctx context.Context) {
	socket := findSocket(ctx)
	if socket == nil {
		return
	}
	if connection, ok := socket.Conn.(*net.TCPConn); ok && countUnacknowledgedBytes(connection) > maxBacklogBytes {
		_ = connection.SetLinger(0) // It fails only if the socket is closed.
		socket.Close()
	}
}

// GetAcknowledgmentGap returns the time since the machine that made the incoming call of ctx last acknowledged a
// packet. It returns 0 if no packet is outstanding, or if the time is unknown.
func GetAcknowledgmentGap(ctx context.Context) time.Duration {
	if socket := findSocket(ctx); socket != nil {
		if connection, ok := socket.Conn.(*net.TCPConn); ok {
			return readAcknowledgmentGap(connection)
		}
	}
	return 0
}

// findSocket returns the TCP connection of the incoming call of ctx, or nil.
func findSocket(ctx context.Context) *acceptedSocket {
	client, ok := peer.FromContext(ctx)
	if !ok {
		return nil
	}
	address, _ := client.Addr.(socketAddress)
	return address.socket
}
