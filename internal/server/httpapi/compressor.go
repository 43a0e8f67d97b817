package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"slices"

	"github.com/klauspost/compress/zstd"

	"outstep/internal/rpc/api"
)

const (
	// compressionConcurrency bounds the cores on which a server compresses, and the pending frames of each response.
	compressionConcurrency = 4
	// compressorBytes covers the input and output of the pending frames, and the input of the next.
	compressorBytes = (2*compressionConcurrency + 1) * api.CompressionWindowBytes
)

// frameEncoder allocates on first use. NewWriter fails only on invalid options.
var frameEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest),
	zstd.WithWindowSize(api.CompressionWindowBytes), zstd.WithEncoderConcurrency(compressionConcurrency))

// compressor encodes independent Zstandard frames concurrently. Unlike the library's concurrent stream, it writes to
// output only within its own methods, so a handler may abort at any time.
type compressor struct {
	output  io.Writer
	pending []chan []byte
}

func addCompression(produce func(context.Context, io.Writer) error) func(context.Context, io.Writer) error {
	return func(ctx context.Context, output io.Writer) error {
		frames := &compressor{output: output}
		input := bufio.NewWriterSize(frames, api.CompressionWindowBytes)
		if err := produce(ctx, input); err != nil {
			return err
		}
		if err := input.Flush(); err != nil {
			return err
		}
		return frames.writeFrames(0)
	}
}

func (frames *compressor) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, api.CompressionWindowBytes) {
		if err := frames.writeFrames(compressionConcurrency - 1); err != nil {
			return 0, err
		}
		content, frame := bytes.Clone(chunk), make(chan []byte, 1)
		frames.pending = append(frames.pending, frame)
		go func() { frame <- frameEncoder.EncodeAll(content, nil) }()
	}
	return len(data), nil
}

// writeFrames writes the oldest frames until at most maxPendingCount remain, and the next one is not ready.
func (frames *compressor) writeFrames(maxPendingCount int) error {
	for len(frames.pending) > maxPendingCount || len(frames.pending) > 0 && len(frames.pending[0]) > 0 {
		if _, err := frames.output.Write(<-frames.pending[0]); err != nil {
			return err
		}
		frames.pending = frames.pending[1:]
	}
	return nil
}
