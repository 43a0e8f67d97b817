package world

// MinCompressedBytes is the total size of a record's large values from which its worker compresses them. Smaller ones
// compress much better together with other records, in the blocks of the store.
const MinCompressedBytes = 4 << 10

// CompressedValues holds the large values of a record from its worker to the store's files, so that no server
// compresses them again. A large value is a Private.Bytes, PrivateDelta.Bytes or Output of more than MaxInlineBytes,
// which no summary needs. The record's own field is then nil. Only the archive reads them from a store.
type CompressedValues struct {
	// Frame is one Zstandard frame with the values in the order below, or nil if the record is not compressed.
	Frame []byte
	// Each size is 0 if the value is not in Frame.
	PrivateBytes, DeltaBytes, OutputBytes int
}

// GetSize returns the size of the frame's content.
func (values *CompressedValues) GetSize() int {
	return values.PrivateBytes + values.DeltaBytes + values.OutputBytes
}

// HasPrivate reports whether the frame has the private value or its delta.
func (values *CompressedValues) HasPrivate() bool { return values.PrivateBytes+values.DeltaBytes > 0 }

type compressibleField struct {
	value *[]byte
	size  *int
}

func (record *Record) listCompressibleFields() [3]compressibleField {
	return [...]compressibleField{
		{&record.Private.Bytes, &record.Compressed.PrivateBytes},
		{&record.PrivateDelta.Bytes, &record.Compressed.DeltaBytes},
		{&record.Output, &record.Compressed.OutputBytes},
	}
}

// CountLargeValueBytes returns the size of the values that RemoveLargeValues would remove.
func (record *Record) CountLargeValueBytes() (size int) {
	for _, value := range [...][]byte{record.Private.Bytes, record.PrivateDelta.Bytes, record.Output} {
		if len(value) > MaxInlineBytes {
			size += len(value)
		}
	}
	return size
}

// RemoveLargeValues moves the large values to the end of content. The caller then sets Compressed.Frame.
func (record *Record) RemoveLargeValues(content []byte) []byte {
	for _, field := range record.listCompressibleFields() {
		if value := *field.value; len(value) > MaxInlineBytes {
			content, *field.value, *field.size = append(content, value...), nil, len(value)
		}
	}
	return content
}

// RestoreLargeValues is the inverse of RemoveLargeValues. The values alias content, which has Compressed.GetSize bytes.
func (record *Record) RestoreLargeValues(content []byte) {
	for _, field := range record.listCompressibleFields() {
		if size := *field.size; size > 0 {
			*field.value, content = content[:size:size], content[size:]
		}
	}
	record.Compressed = CompressedValues{}
}

// readCompressedSection bounds the content by the limits of the values, and gives each value only one encoding.
func (decoder *recordDecoder) readCompressedSection(record *Record) {
	values := &record.Compressed
	values.PrivateBytes = int(decoder.readNumber(MaxPrivateBytes))
	values.DeltaBytes = int(decoder.readNumber(uint64(MaxPrivateBytes - values.PrivateBytes)))
	values.OutputBytes = int(decoder.readNumber(MaxOutputBytes))
	values.Frame = decoder.readField()
	isValid := values.Frame != nil && values.GetSize() > 0 && !record.IsSpan() &&
		(!values.HasPrivate() || record.Private.Step == record.Step)
	for _, field := range record.listCompressibleFields() {
		isValid = isValid && (*field.size == 0 || *field.size > MaxInlineBytes && *field.value == nil)
	}
	if !isValid {
		*decoder = recordDecoder{failed: true}
	}
}
