package client

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

func decodeFrame(frame []byte) (*world.Record, error) {
	return (&recordDecoder{reader: bufio.NewReader(bytes.NewReader(frame))}).readRecord()
}

// The input is decoded as a stream, and also as the output of a framed record.
func FuzzRecordDecoder(f *testing.F) {
	for _, input := range []string{"", "\x00", "\x05", "\x05\x01", "\xff\xff\xff\xff\xff\xff\xff\xff\x7f"} {
		f.Add([]byte(input), uint(1))
	}
	f.Fuzz(func(t *testing.T, input []byte, prefixLength uint) {
		_, err := decodeFrame(input)
		require.NotErrorIs(t, err, io.EOF)

		encoded := world.AppendRecord(nil, &world.Record{Output: input})
		frame := append(binary.AppendUvarint(nil, uint64(len(encoded))), encoded...)
		record, err := decodeFrame(frame)
		require.NoError(t, err)
		require.Equal(t, string(input), string(record.Output))

		_, err = decodeFrame(frame[:prefixLength%uint(len(frame))])
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	})
}
