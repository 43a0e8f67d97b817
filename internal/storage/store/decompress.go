package store

import (
	"sync"

	"outstep/internal/world/frames"
)

var contentPool = sync.Pool{New: func() any { return new([]byte) }}

// decompressRecord restores the world.CompressedValues of reader.record.
func (reader *recordReader) decompressRecord() error {
	if reader.content == nil {
		reader.content = contentPool.Get().(*[]byte)
	}
	if err := frames.DecompressRecord(&reader.record, reader.content); err != nil {
		return newUnresolvableError(&reader.record, err)
	}
	return nil
}

func (reader *recordReader) releaseContent() {
	if reader.content != nil {
		contentPool.Put(reader.content)
	}
}
