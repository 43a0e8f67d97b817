package replica

import (
	"time"

	"golang.org/x/time/rate"

	"outstep/internal/pb"
	"outstep/internal/storage/transfer"
)

const (
	// transferBytesPerSecond leaves half of a 1 Gbit/s link or of a basic cloud disk to the run.
	transferBytesPerSecond = 64 << 20
	// transferBurstBytes exceeds a chunk, and is small enough for an fsync of the log to wait behind.
	transferBurstBytes = 2 << 20
)

// transferLimiter bounds the rates at which one server sends and receives checkpoints, over all shards.
type transferLimiter struct {
	outgoing, incoming *rate.Limiter
}

func newTransferLimiter() *transferLimiter {
	return &transferLimiter{
		outgoing: rate.NewLimiter(transferBytesPerSecond, transferBurstBytes),
		incoming: rate.NewLimiter(transferBytesPerSecond, transferBurstBytes),
	}
}

// waitForChunk takes at most 8 ms for each concurrent transfer, so it need not be canceled.
func waitForChunk(limiter *rate.Limiter, chunk *pb.CheckpointResponse) {
	time.Sleep(limiter.ReserveN(time.Now(), min(len(chunk.GetData()), transferBurstBytes)).Delay())
}

type throttledSender struct {
	transfer.SenderStream
	limiter *transferLimiter
}

func (stream throttledSender) Send(chunk *pb.CheckpointResponse) error {
	waitForChunk(stream.limiter.outgoing, chunk)
	return stream.SenderStream.Send(chunk)
}

type throttledReceiver struct {
	transfer.ReceiverStream
	limiter *transferLimiter
}

func (stream throttledReceiver) Recv() (*pb.CheckpointResponse, error) {
	chunk, err := stream.ReceiverStream.Recv()
	waitForChunk(stream.limiter.incoming, chunk)
	return chunk, err
}
