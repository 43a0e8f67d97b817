package replica

import (
	"cmp"
	"math"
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
	// unlimitedExponent makes every chunk count as 0 bytes.
	unlimitedExponent = 32
	// A checkpoint that took at most finalRoundDuration to copy is recent enough
	// for the leader's log to continue it.
	finalRoundDuration = time.Second
	// A round of at most finalRoundBytes is slow only because of its fsyncs, which another would repeat.
	finalRoundBytes = 2 << 20
)

// transferLimiter bounds the rates at which one server sends and receives checkpoints, over all shards.
type transferLimiter struct {
	outgoing, incoming *rate.Limiter
}

func newTransferLimiter(bytesPerSecond float64) *transferLimiter {
	limit := rate.Limit(cmp.Or(bytesPerSecond, transferBytesPerSecond))
	return &transferLimiter{
		outgoing: rate.NewLimiter(limit, transferBurstBytes),
		incoming: rate.NewLimiter(limit, transferBurstBytes),
	}
}

// roundPacer lifts the rate limit as far as a copy needs to overtake the writes of its source.
type roundPacer struct {
	rateExponent     uint32
	previousDuration time.Duration
}

func newRoundPacer(isUrgent bool) *roundPacer {
	pacer := &roundPacer{previousDuration: math.MaxInt64}
	if isUrgent {
		pacer.rateExponent = unlimitedExponent
	}
	return pacer
}

// finishRound reports whether another round would gain nothing.
func (p *roundPacer) finishRound(duration time.Duration, copiedBytes int64) (isFinal bool) {
	previousDuration := p.previousDuration
	p.previousDuration = duration
	switch {
	case duration <= finalRoundDuration, copiedBytes <= finalRoundBytes:
		return true
	case p.rateExponent == unlimitedExponent:
		return duration >= previousDuration
	case duration >= previousDuration:
		p.rateExponent = unlimitedExponent
	case duration > previousDuration/2:
		p.rateExponent++
	}
	return false
}

// throttle lets one transfer exceed a shared limit by a factor of 2^rateExponent.
type throttle struct {
	limiter      *rate.Limiter
	rateExponent uint32
}

// waitForChunk takes at most 8 ms for each concurrent transfer, so it need not be canceled.
func (t throttle) waitForChunk(chunk *pb.CheckpointResponse) {
	if size := min(len(chunk.GetData()), transferBurstBytes) >> t.rateExponent; size > 0 {
		time.Sleep(t.limiter.ReserveN(time.Now(), size).Delay())
	}
}

type throttledSender struct {
	transfer.SenderStream
	throttle
}

func (stream *throttledSender) Recv() (*pb.CheckpointRequest, error) {
	request, err := stream.SenderStream.Recv()
	stream.rateExponent = request.GetRateExponent()
	return request, err
}

func (stream *throttledSender) Send(chunk *pb.CheckpointResponse) error {
	stream.waitForChunk(chunk)
	return stream.SenderStream.Send(chunk)
}

type throttledReceiver struct {
	transfer.ReceiverStream
	throttle
}

func (stream throttledReceiver) Send(request *pb.CheckpointRequest) error {
	request.RateExponent = stream.rateExponent
	return stream.ReceiverStream.Send(request)
}

func (stream throttledReceiver) Recv() (*pb.CheckpointResponse, error) {
	chunk, err := stream.ReceiverStream.Recv()
	stream.waitForChunk(chunk)
	return chunk, err
}
