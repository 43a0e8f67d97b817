// Package frames opens the world.CompressedValues of records.
package frames

import (
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"

	"outstep/internal/world"
)

// decoder writes no more than the capacity of its output. zstd.NewReader fails only for an invalid option.
var decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))

// slackBytes lets the decoder copy in whole words, which is faster.
const slackBytes = 64

// DecompressRecord restores the values of a compressed record. They alias *buffer, which it overwrites or grows.
func DecompressRecord(record *world.Record, buffer *[]byte) error {
	size := record.Compressed.GetSize()
	*buffer = slices.Grow((*buffer)[:0], size+slackBytes)
	content, err := decoder.DecodeAll(record.Compressed.Frame, (*buffer)[:0:size+slackBytes])
	if err == nil && len(content) != size {
		err = fmt.Errorf("got %d bytes, expected %d", len(content), size)
	}
	if err != nil {
		return fmt.Errorf("decompress its values: %w", err)
	}
	record.RestoreLargeValues(content)
	return nil
}
