package backupfile

import (
	"encoding/binary"
	"errors"
	"io"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
)

// Reader splits a backup file into checked payloads. An error wraps ErrInvalid unless the input returned it.
type Reader struct {
	// input also writes to digest.
	input  io.Reader
	digest *xxhash.Digest
	offset int64
}

// NewReader reads the signature and the version.
func NewReader(input io.Reader) (*Reader, error) {
	digest := xxhash.New()
	reader := &Reader{input: io.TeeReader(input, digest), digest: digest}
	prefix, err := reader.readBytes(len(signature) + 4)
	if err != nil {
		return nil, err
	}
	if string(prefix[:len(signature)]) != signature {
		return nil, NewInvalidError("the file was not written by outstep backup")
	}
	fileVersion := binary.LittleEndian.Uint32(prefix[len(signature):])
	if fileVersion < minVersion || fileVersion > version {
		return nil, NewInvalidError("the file has format %d, but this version of outstep reads only formats %d to %d",
			fileVersion, minVersion, version)
	}
	return reader, nil
}

// ReadPayload returns the next frame's payload, which the caller owns, or io.EOF at the end of an intact file.
func (reader *Reader) ReadPayload() ([]byte, error) {
	frameOffset := reader.offset
	sizeField, err := reader.readBytes(4)
	if err != nil {
		return nil, err
	}
	size := binary.LittleEndian.Uint32(sizeField)
	if size > maxBlockBytes {
		return nil, NewInvalidError("the file is damaged: the frame at byte %d has size %d", frameOffset, size)
	}
	payload, err := reader.readBytes(int(size))
	if err != nil {
		return nil, err
	}
	expectedChecksum := reader.digest.Sum64()
	checksum, err := reader.readBytes(8)
	switch {
	case err != nil:
		return nil, err
	case binary.LittleEndian.Uint64(checksum) != expectedChecksum:
		return nil, NewInvalidError("the file is damaged: checksum mismatch in the frame at byte %d", frameOffset)
	case size > 0:
		return payload, nil
	}
	if _, err := io.ReadFull(reader.input, make([]byte, 1)); err != nil {
		return nil, err
	}
	return nil, NewInvalidError("the file is damaged: it continues after its end at byte %d", reader.offset)
}

func (reader *Reader) readBytes(size int) ([]byte, error) {
	buffer := make([]byte, size)
	readCount, err := io.ReadFull(reader.input, buffer)
	reader.offset += int64(readCount)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = NewInvalidError("the file is truncated after %d bytes", reader.offset)
	}
	return buffer, err
}

// zstd.NewReader fails only for an invalid option.
var decoder, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxBlockBytes))

// DecodeBlock decompresses and parses a payload.
func DecodeBlock(payload []byte) (*pb.BackupBlock, error) {
	block := &pb.BackupBlock{}
	encoded, err := decoder.DecodeAll(payload, nil)
	if err == nil {
		err = proto.Unmarshal(encoded, block)
	}
	if err != nil {
		return nil, NewInvalidError("a block is malformed: %w", err)
	}
	return block, nil
}

// CheckFile verifies every checksum of a file and returns its header, which is the only block that it decompresses.
func CheckFile(input io.Reader) (*pb.BackupHeader, error) {
	reader, err := NewReader(input)
	if err != nil {
		return nil, err
	}
	firstPayload, err := reader.ReadPayload()
	for err == nil {
		_, err = reader.ReadPayload()
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	block, err := DecodeBlock(firstPayload)
	if err == nil && block.GetHeader() == nil {
		err = NewInvalidError("the file has no header")
	}
	return block.GetHeader(), err
}
