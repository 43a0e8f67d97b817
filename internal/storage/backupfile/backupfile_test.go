package backupfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
)

func buildBlocks(recordBlockCount int) []*pb.BackupBlock {
	blocks := []*pb.BackupBlock{{Kind: &pb.BackupBlock_Header{Header: &pb.BackupHeader{MinStep: 7}}}}
	for index := range recordBlockCount {
		// Earlier blocks are larger, so their compression ends later.
		records := bytes.Repeat(fmt.Append(nil, "block ", index), (recordBlockCount-index)*1000)
		blocks = append(blocks, &pb.BackupBlock{Kind: &pb.BackupBlock_Records{Records: records}})
	}
	return blocks
}

func encodeFile(t *testing.T, blocks []*pb.BackupBlock) []byte {
	var file bytes.Buffer
	writer, err := NewWriter(&file)
	require.NoError(t, err)
	for _, block := range blocks {
		require.NoError(t, writer.WriteBlock(block))
		require.LessOrEqual(t, len(writer.pending), maxConcurrency)
	}
	require.NoError(t, writer.Finish())
	return file.Bytes()
}

func checkBytes(parts ...[]byte) error {
	_, err := CheckFile(bytes.NewReader(slices.Concat(parts...)))
	return err
}

func TestBlocksAreReadBackInOrder(t *testing.T) {
	blocks := buildBlocks(5 * maxConcurrency)
	file := encodeFile(t, blocks)
	reader, err := NewReader(iotest.OneByteReader(bytes.NewReader(file)))
	require.NoError(t, err)
	for _, expected := range blocks {
		payload, err := reader.ReadPayload()
		require.NoError(t, err)
		block, err := DecodeBlock(payload)
		require.NoError(t, err)
		require.True(t, proto.Equal(expected, block))
	}
	_, err = reader.ReadPayload()
	require.Equal(t, io.EOF, err)

	header, err := CheckFile(bytes.NewReader(file))
	require.NoError(t, err)
	require.EqualValues(t, 7, header.GetMinStep())
}

func TestEveryTruncationAndBitFlipIsRefused(t *testing.T) {
	file := encodeFile(t, buildBlocks(2))
	for offset := range file {
		require.ErrorContains(t, checkBytes(file[:offset]), fmt.Sprintf("truncated after %d bytes", offset))
		for bit := range 8 {
			damaged := bytes.Clone(file)
			damaged[offset] ^= 1 << bit
			require.ErrorIs(t, checkBytes(damaged), ErrInvalid, "bit %d of byte %d", bit, offset)
		}
	}
}

func TestRearrangedFramesAreRefused(t *testing.T) {
	file := encodeFile(t, buildBlocks(2))
	prefix, frames := file[:len(signature)+4], [][]byte(nil)
	for remaining := file[len(prefix):]; len(remaining) > 0; {
		size := 4 + binary.LittleEndian.Uint32(remaining) + 8
		frames, remaining = append(frames, remaining[:size]), remaining[size:]
	}
	header, first, second, end := frames[0], frames[1], frames[2], frames[3]
	require.NoError(t, checkBytes(prefix, header, first, second, end))
	require.ErrorContains(t, checkBytes(prefix, header, second, first, end), "checksum mismatch")
	require.ErrorContains(t, checkBytes(prefix, header, first, end), "checksum mismatch")
	require.ErrorContains(t, checkBytes(prefix, header, first, first, second, end), "checksum mismatch")
	require.ErrorContains(t, checkBytes(file, file), "continues after its end")
}

func TestOtherFilesAreRefusedWithTheirCause(t *testing.T) {
	require.ErrorContains(t, checkBytes([]byte(`{"id":"ada","step":0,"x":1}`)), "not written by outstep backup")
	require.ErrorContains(t, checkBytes([]byte(signature), []byte{5, 0, 0, 0}), "has format 5")
	require.ErrorContains(t, checkBytes(encodeFile(t, nil)), "no header")

	errDisk := errors.New("input/output error")
	_, err := CheckFile(iotest.ErrReader(errDisk))
	require.Equal(t, errDisk, err)
}

func TestOversizedBlocksAreNeitherWrittenNorDecompressed(t *testing.T) {
	writer, err := NewWriter(io.Discard)
	require.NoError(t, err)
	block := &pb.BackupBlock{Kind: &pb.BackupBlock_Records{Records: make([]byte, maxBlockBytes)}}
	require.ErrorContains(t, writer.WriteBlock(block), "above the limit")
	encoded, err := proto.Marshal(block)
	require.NoError(t, err)
	_, err = DecodeBlock(writer.encoder.EncodeAll(encoded, nil))
	require.ErrorIs(t, err, ErrInvalid)
}

func TestWriterUsesAVersionThatEarlierReleasesRefuse(t *testing.T) {
	var file bytes.Buffer
	writer, err := NewWriter(&file)
	require.NoError(t, err)
	require.NoError(t, writer.Finish())
	require.Equal(t, []byte(signature+"\x04\x00\x00\x00"), file.Next(len(signature)+4))
}
