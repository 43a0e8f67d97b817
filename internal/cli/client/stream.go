package client

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/klauspost/compress/zstd"

	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

const (
	// A stream reads up to chunkCount chunks ahead. A chunk ends with the record that takes it to chunkBytes.
	chunkCount      = 8
	chunkBytes      = 256 << 10
	readBufferBytes = 64 << 10
)

var errRewound = errors.New("the run was rewound during the scan, or may have lost steps and saved them again")

// scanStream passes one part of a scan from the goroutine in download to the one that calls readRecord.
type scanStream struct {
	// part resumes after the last record in fullChunks. Only download uses it.
	part               scanPart
	acceptsCompression bool
	// history is shared by the streams of the scan.
	history *HistoryGuard
	// A chunk holds whole encoded records. fullChunks is closed once err is final.
	fullChunks, emptyChunks chan []byte
	err                     error
	// unread is a suffix of current. Only readRecord uses them.
	current, unread []byte
}

func newScanStream(part scanPart, history *HistoryGuard) *scanStream {
	stream := &scanStream{
		part: part, history: history,
		fullChunks: make(chan []byte, chunkCount), emptyChunks: make(chan []byte, chunkCount),
	}
	for range chunkCount - 1 { // The last one is current.
		stream.emptyChunks <- nil
	}
	return stream
}

// readRecord is a world.RecordSource.
func (stream *scanStream) readRecord(record *world.Record) (encoded []byte, err error) {
	for len(stream.unread) == 0 {
		chunk, isOpen := <-stream.fullChunks
		if !isOpen {
			return nil, stream.err
		}
		stream.emptyChunks <- stream.current
		stream.current, stream.unread = chunk, chunk
	}
	encoded = stream.unread
	stream.unread, err = world.DecodeRecord(encoded, record)
	return encoded[:len(encoded)-len(stream.unread)], err
}

func (stream *scanStream) download(ctx context.Context, client *Client, run api.RunReference) {
	defer close(stream.fullChunks)
	scan := &request{
		method: http.MethodPost, path: buildRunPath(run, "/scan"), firstServer: stream.part.server,
		acceptsCompression: stream.acceptsCompression,
	}
	setBody := func() {
		body := stream.part.ScanRequest // An earlier attempt may still be writing its own copy.
		scan.writeBody = func(output io.Writer) error { return json.MarshalWrite(output, &body) }
	}
	setBody()
	scan.readBody = func(body io.Reader) error {
		defer setBody()
		if err := stream.history.checkResponse(scan.responseHeader); err != nil {
			return err
		}
		if scan.responseHeader.Get("Content-Encoding") == "zstd" {
			decoder, err := zstd.NewReader(body,
				zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(api.CompressionWindowBytes))
			if err != nil {
				return err
			}
			defer decoder.Close()
			body = decoder
		}
		return stream.receiveChunks(ctx, bufio.NewReaderSize(body, readBufferBytes), &scan.hasAdvanced)
	}
	stream.err = client.sendRequest(ctx, scan)
}

// receiveChunks returns nil only at the empty frame that ends a complete response.
func (stream *scanStream) receiveChunks(ctx context.Context, body *bufio.Reader, hasAdvanced *bool) error {
	for {
		var chunk []byte
		select {
		case chunk = <-stream.emptyChunks:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		chunk, lastOffset, err := readFrames(body, chunk[:0])
		if len(chunk) > 0 {
			var last world.Record
			if _, err := world.DecodeRecord(chunk[lastOffset:], &last); err != nil {
				return permanentError{err}
			}
			stream.part.ResumeStep, stream.part.ResumeAgent, *hasAdvanced = last.Step, last.Agent+1, true
		}
		stream.fullChunks <- chunk // It has room for every chunk.
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
	}
}

// readFrames appends the content of whole frames until chunk is full, and returns the offset of the last.
// It returns io.EOF only at an empty frame.
func readFrames(body *bufio.Reader, chunk []byte) (filled []byte, lastOffset int, err error) {
	for len(chunk) < chunkBytes {
		offset := len(chunk)
		size, err := binary.ReadUvarint(body)
		switch {
		case size > api.MaxFrameBytes:
			err = world.ErrMalformedRecord
		case err == nil && size == 0:
			return chunk, lastOffset, io.EOF
		case err == nil:
			chunk = slices.Grow(chunk, int(size))[:offset+int(size)]
			_, err = io.ReadFull(body, chunk[offset:])
		}
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			return chunk[:offset], lastOffset, err
		}
		lastOffset = offset
	}
	return chunk, lastOffset, nil
}
