package replica

import (
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"outstep/internal/pb"
	"outstep/internal/storage/transfer"
)

const (
	// unlimitedExponent makes every chunk count as 0 bytes.
	unlimitedExponent = 32
	// A checkpoint that took at most finalRoundDuration to copy is recent enough
	// for the leader's log to continue it.
	finalRoundDuration = time.Second
	// A round of at most finalRoundBytes is slow only because of its fsyncs, which another would repeat.
	finalRoundBytes = 2 << 20
)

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
	limiter *transferLimiter
	// rateExponent is that of the latest request.
	rateExponent atomic.Uint32
}

func (stream *throttledSender) Recv() (*pb.CheckpointRequest, error) {
	request, err := stream.SenderStream.Recv()
	stream.rateExponent.Store(request.GetRateExponent())
	return request, err
}

func (stream *throttledSender) Send(chunk *pb.CheckpointResponse) error {
	stream.limiter.recordChunk(len(chunk.GetData()))
	throttle{stream.limiter.outgoing, stream.rateExponent.Load()}.waitForChunk(chunk)
	return stream.SenderStream.Send(chunk)
}

type throttledReceiver struct {
	transfer.ReceiverStream
	limiter      *transferLimiter
	rateExponent uint32
}

func (stream throttledReceiver) Send(request *pb.CheckpointRequest) error {
	request.RateExponent = stream.rateExponent
	return stream.ReceiverStream.Send(request)
}

func (stream throttledReceiver) Recv() (*pb.CheckpointResponse, error) {
	chunk, err := stream.ReceiverStream.Recv()
	stream.limiter.recordChunk(len(chunk.GetData()))
	throttle{stream.limiter.incoming, stream.rateExponent}.waitForChunk(chunk)
	return chunk, err
}
