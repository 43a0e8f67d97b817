package query

import (
	"cmp"
	"context"
	"time"

	"outstep/internal/pb"
	"outstep/internal/rpc/silence"
)

// followSilenceTimeout is three heartbeats of an idle Follow stream.
const followSilenceTimeout = 1500 * time.Millisecond

// FollowShard passes the messages of one Follow stream to handle. It reads from the shard's leader, so that a slow
// follower does not set the pace. It always ends with an error: that of handle, or a new leader, or silence.
// Time spent in handle does not count as silence.
func (cluster *Cluster) FollowShard(
	ctx context.Context, request *pb.FollowRequest, handle func(*pb.FollowResponse) error,
) error {
	ctx, timer, cancel := silence.WithTimeout(ctx, followSilenceTimeout)
	defer cancel()
	stream, err := cluster.getLeaderClient(int(request.GetRun().GetShard())).Follow(ctx, request)
	for err == nil {
		var response *pb.FollowResponse
		if response, err = stream.Recv(); err == nil {
			timer.Stop()
			if err := handle(response); err != nil {
				return err
			}
			timer.Reset()
		}
	}
	return cmp.Or(context.Cause(ctx), err)
}
