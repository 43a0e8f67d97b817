package delta

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

// codec is one of the alternatives in journal/private-deltas.md.
type codec struct {
	name    string
	encode  func(base, value []byte) []byte
	resolve func(base []byte, deltas [][]byte) []byte
}

// resolveInTurn builds each intermediate value, in two alternating buffers.
func resolveInTurn(apply func(buffer, base, delta []byte) []byte) func([]byte, [][]byte) []byte {
	var buffers [2][]byte
	return func(value []byte, deltas [][]byte) []byte {
		for index, delta := range deltas {
			value = apply(buffers[index%2][:0], value, delta)
			buffers[index%2] = value
		}
		return value
	}
}

// newTrimmingCodec passes what lies between the common prefix and suffix to another codec.
func newTrimmingCodec(
	name string, encode func(base, value []byte) []byte, apply func(buffer, base, delta []byte) []byte,
) codec {
	return codec{name, func(base, value []byte) []byte {
		prefix := countCommonPrefix(base, value)
		suffix := countCommonSuffix(base[prefix:], value[prefix:])
		return append(binary.LittleEndian.AppendUint64(nil, uint64(prefix)<<32|uint64(suffix)),
			encode(base[prefix:len(base)-suffix], value[prefix:len(value)-suffix])...)
	}, resolveInTurn(func(buffer, base, delta []byte) []byte {
		prefix, baseEnd := int(loadWord(delta, 0)>>32), len(base)-int(uint32(loadWord(delta, 0)))
		return append(apply(append(buffer, base[:prefix]...), base[prefix:baseEnd], delta[8:]), base[baseEnd:]...)
	})}
}

func listCodecs(b *testing.B) []codec {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20))
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.IgnoreChecksum(true))
	compress := func(dictionary, value []byte) []byte {
		option := zstd.WithEncoderDictDelete()
		if len(dictionary) >= blockBytes {
			option = zstd.WithEncoderDictRaw(1, dictionary)
		}
		require.NoError(b, encoder.ResetWithOptions(nil, option))
		return encoder.EncodeAll(value, nil)
	}
	decompress := func(buffer, dictionary, delta []byte) []byte {
		require.NoError(b, decoder.ResetWithOptions(nil, zstd.WithDecoderDictRaw(1, dictionary)))
		buffer, _ = decoder.DecodeAll(delta, buffer) // the benchmark checks the result
		return buffer
	}
	compose := func(base []byte, deltas [][]byte) []byte {
		value, _ := Apply(nil, base, deltas...)
		return value
	}
	return []codec{
		{"zstd", compress, resolveInTurn(decompress)},
		newTrimmingCodec("trim", func(_, value []byte) []byte { return value },
			func(buffer, _, delta []byte) []byte { return append(buffer, delta...) }),
		newTrimmingCodec("trim_zstd", compress, decompress),
		{"copy", encodeDelta, compose},
		{"copy_in_turn", encodeDelta, resolveInTurn(func(buffer, base, delta []byte) []byte {
			buffer, _ = Apply(buffer, base, delta)
			return buffer
		})},
		{"copy_zstd", func(base, value []byte) []byte { return compress(nil, encodeDelta(base, value)) },
			func(base []byte, compressed [][]byte) []byte {
				var deltas [][]byte
				for _, delta := range compressed {
					deltas = append(deltas, decompress(nil, nil, delta))
				}
				return compose(base, deltas)
			}},
	}
}

// BenchmarkCodecs encodes one edit of a value of 200 KB, and resolves a chain of maxDepth edits.
func BenchmarkCodecs(b *testing.B) {
	for _, kind := range editKinds {
		values := buildHistory(1000, maxDepth, kind.apply)
		for _, codec := range listCodecs(b) {
			b.Run(kind.name+"/"+codec.name+"/encode", func(b *testing.B) {
				for index := 0; b.Loop(); index = 1 - index {
					codec.encode(values[index], values[index+1])
				}
			})
			b.Run(kind.name+"/"+codec.name+"/resolve", func(b *testing.B) {
				deltas := encodeChain(values, codec.encode)
				require.True(b, slices.Equal(values[maxDepth], codec.resolve(values[0], deltas)))
				for b.Loop() {
					codec.resolve(values[0], deltas)
				}
				b.ReportMetric(float64(len(slices.Concat(deltas...))/maxDepth), "B/delta")
			})
		}
	}
}
