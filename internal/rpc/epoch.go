package rpc

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// CheckEpoch refuses a request that is bound to another epoch than the server's.
// See Routing.Epoch.
func CheckEpoch(requestEpoch, serverEpoch uint64) error {
	if requestEpoch != 0 && requestEpoch != serverEpoch {
		return status.Errorf(codes.Unavailable, "the request belongs to epoch %d, but this server is in epoch %d", requestEpoch, serverEpoch)
	}
	return nil
}
