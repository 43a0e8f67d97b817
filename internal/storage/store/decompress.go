package store

import (
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// frameDecoder writes no more than the capacity of its output. zstd.NewReader fails only for an invalid option.
var frameDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))

// contentSlackBytes lets the decoder copy in whole words, which is faster.
const contentSlackBytes = 64

var contentPool = sync.Pool{New: func() any { return new([]byte) }}

// decompressRecord restores the world.CompressedValues of reader.record.
func (reader *recordReader) decompressRecord() error {
	if reader.content == nil {
		reader.content = contentPool.Get().(*[]byte)
	}
	record := &reader.record
	size := record.Compressed.GetSize()
	*reader.content = slices.Grow((*reader.content)[:0], size+contentSlackBytes)
	content, err := frameDecoder.DecodeAll(record.Compressed.Frame, (*reader.content)[:0:size+contentSlackBytes])
	if err == nil && len(content) != size {
		err = fmt.Errorf("got %d bytes, expected %d", len(content), size)
	}
	if err != nil {
		return newUnresolvableError(record, fmt.Errorf("decompress its values: %w", err))
	}
	record.RestoreLargeValues(content)
	return nil
}

func (reader *recordReader) releaseContent() {
	if reader.content != nil {
		contentPool.Put(reader.content)
	}
}
