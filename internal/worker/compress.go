package worker

import (
	"runtime"
	"sync"

	"github.com/klauspost/compress/zstd"

	"outstep/internal/world"
)

// compressionWindowBytes bounds the memory of each concurrent encoder.
const compressionWindowBytes = 256 << 10

// compressor makes the world.CompressedValues of records.
type compressor struct {
	encoder *zstd.Encoder
	buffers sync.Pool
}

func newCompressor(slotCount int) *compressor {
	// zstd.NewWriter fails only for an invalid option. It allocates the encoders at their first use.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithWindowSize(compressionWindowBytes), zstd.WithLowerEncoderMem(true),
		zstd.WithEncoderConcurrency(min(slotCount, runtime.GOMAXPROCS(0))))
	return &compressor{encoder: encoder, buffers: sync.Pool{New: func() any { return new([]byte) }}}
}

// compressValues compresses the large values of record, which is then valid until release is called.
// Incompressible ones grow by a few bytes.
func (compressor *compressor) compressValues(record *world.Record) (release func()) {
	buffer := compressor.buffers.Get().(*[]byte)
	content := record.RemoveLargeValues((*buffer)[:0])
	*buffer = compressor.encoder.EncodeAll(content, content)
	record.Compressed.Frame = (*buffer)[len(content):]
	return func() { compressor.buffers.Put(buffer) }
}
