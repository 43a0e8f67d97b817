package routing

import (
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// refusalLifetime exceeds the delay between attempts. An attempt at a server that has since stopped does not end.
const refusalLifetime = 3 * maxWatchDelay

// recordRefusal takes the error that ended an attempt. Only one for the token or the protocol is a refusal.
func (tables *watchedTables) recordRefusal(watch *tableWatch, err error) {
	tables.mutex.Lock()
	defer tables.mutex.Unlock()
	watch.refusal = nil
	failure := status.Convert(err)
	if failure.Code() == codes.Unauthenticated || failure.Code() == codes.Unimplemented {
		watch.refusal, watch.refusedAt = fmt.Errorf("%s: %s", watch.server.address, failure.Message()), time.Now()
	}
}

// GetRefusal returns nil unless every server that a worker knows is running and refuses its token or its protocol.
func (router *Router) GetRefusal() (refusal error) {
	tables := router.routes.(*watchedTables)
	tables.mutex.Lock()
	defer tables.mutex.Unlock()
	for _, watch := range tables.watches {
		refusal = watch.refusal
		if refusal == nil || watch.table != nil || time.Since(watch.refusedAt) > refusalLifetime {
			return nil
		}
	}
	return refusal
}
