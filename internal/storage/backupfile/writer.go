package backupfile

import (
	"encoding/binary"
	"fmt"
	"io"
	"runtime"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
)

// maxConcurrency is the number of compressing cores at which reading the shards becomes the bottleneck.
const maxConcurrency = 8

// Writer writes a backup file. It holds at most maxConcurrency blocks, and may be abandoned at any time.
type Writer struct {
	output      io.Writer
	digest      *xxhash.Digest
	encoder     *zstd.Encoder
	concurrency int
	// pending has one channel for the payload of each unwritten block, in order.
	pending []chan []byte
	// buffer holds the bytes that precede the next frame.
	buffer []byte
}

// NewWriter returns a writer that uses at most half of the cores, because the server also runs the simulation.
func NewWriter(output io.Writer) (*Writer, error) {
	concurrency := min(max(runtime.GOMAXPROCS(0)/2, 1), maxConcurrency)
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithEncoderConcurrency(concurrency), zstd.WithWindowSize(2*TargetBlockBytes))
	return &Writer{
		output: output, digest: xxhash.New(), encoder: encoder, concurrency: concurrency,
		buffer: binary.LittleEndian.AppendUint32([]byte(signature), version),
	}, err
}

// WriteBlock appends a block, which it does not retain.
func (writer *Writer) WriteBlock(block *pb.BackupBlock) error {
	encoded, err := proto.Marshal(block)
	if err != nil {
		return err
	}
	if writer.encoder.MaxEncodedSize(len(encoded)) > maxBlockBytes {
		return fmt.Errorf("a backup block has %d bytes, above the limit of %d", len(encoded), maxBlockBytes)
	}
	if err := writer.flushPending(writer.concurrency - 1); err != nil {
		return err
	}
	payload := make(chan []byte, 1)
	go func() { payload <- writer.encoder.EncodeAll(encoded, nil) }()
	writer.pending = append(writer.pending, payload)
	return nil
}

// Finish writes the remaining blocks and the end frame.
func (writer *Writer) Finish() error {
	if err := writer.flushPending(0); err != nil {
		return err
	}
	return writer.writeFrame(nil)
}

func (writer *Writer) flushPending(remainingCount int) error {
	for ; len(writer.pending) > remainingCount; writer.pending = writer.pending[1:] {
		if err := writer.writeFrame(<-writer.pending[0]); err != nil {
			return err
		}
	}
	return nil
}

func (writer *Writer) writeFrame(payload []byte) error {
	frame := append(binary.LittleEndian.AppendUint32(writer.buffer, uint32(len(payload))), payload...)
	checksumOffset := len(frame)
	_, _ = writer.digest.Write(frame) // A hash never fails.
	frame = binary.LittleEndian.AppendUint64(frame, writer.digest.Sum64())
	_, _ = writer.digest.Write(frame[checksumOffset:])
	_, err := writer.output.Write(frame)
	writer.buffer = frame[:0]
	return err
}
