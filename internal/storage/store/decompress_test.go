package store

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

var frameEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2))

func compressRecord(record world.Record) world.Record {
	if content := record.RemoveLargeValues(nil); content != nil {
		record.Compressed.Frame = frameEncoder.EncodeAll(content, nil)
	}
	return record
}

// compressSome returns a copy of records in which half of those with large values are compressed.
func compressSome(random *rand.Rand, records []world.Record) []world.Record {
	records = slices.Clone(records)
	for index, record := range records {
		if random.IntN(2) == 0 {
			records[index] = compressRecord(record)
		}
	}
	return records
}

func TestAWrongFrameFailsOnlyTheReadsOfItsValues(t *testing.T) {
	const outputBytes = 5000
	for name, frame := range map[string][]byte{
		"short":     frameEncoder.EncodeAll(make([]byte, outputBytes-1), nil),
		"long":      frameEncoder.EncodeAll(make([]byte, outputBytes+1), nil),
		"1 GiB":     bytes.Repeat(frameEncoder.EncodeAll(make([]byte, 1<<20), nil), 1024),
		"truncated": frameEncoder.EncodeAll(make([]byte, outputBytes), nil)[:12],
		"no frame":  []byte("text"),
	} {
		t.Run(name, func(t *testing.T) {
			store, records := openStore(t, makeConfig(vfs.NewMem())), makeSteps(1, 0, 2, outputBytes)
			wrong := compressRecord(records[1])
			wrong.Compressed.Frame = frame
			applyCommands(t, store, makeCreate(testUID, 1, 0, 2),
				makeSave(testUID, records[0], wrong, compressRecord(records[2])))

			_, err := store.GetRecord(testUID, wrong.AgentStep)
			require.ErrorIs(t, err, ErrUnresolvable)
			require.ErrorContains(t, err, "step 1 of agent 0: decompress")
			_, err = scanRequest(store, testUID, ScanRequest{LastStep: 2, OmitOutput: true})
			require.NoError(t, err)
			encoded, err := store.GetRecord(testUID, records[2].AgentStep)
			require.NoError(t, err)
			require.Equal(t, encodeRecords(records[2]), encoded)
			require.NoError(t, store.GetDamage())
		})
	}
}

func TestMalformedCompressedSectionsAreRefused(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	applyCommands(t, store, makeCreate(testUID, 1, 0, 20), makeSave(testUID, makeRecord(0, 0, 0)))
	valid := makeRecord(0, 1, 5000)
	valid.Private.Bytes = valid.Output
	valid = compressRecord(valid)
	require.NoError(t, store.ValidateCommand(makeSave(testUID, valid)))
	_, err := world.DecodeRecord(encodeRecords(valid), new(world.Record))
	require.ErrorIs(t, err, world.ErrMalformedRecord, "it would return the values as absent")

	for name, corrupt := range map[string]func(*world.Record){
		"oversized output":  func(record *world.Record) { record.Compressed.OutputBytes = world.MaxOutputBytes + 1 },
		"oversized private": func(record *world.Record) { record.Compressed.PrivateBytes = world.MaxPrivateBytes + 1 },
		"inline private":    func(record *world.Record) { record.Compressed.PrivateBytes = world.MaxInlineBytes },
		"value and delta":   func(record *world.Record) { record.Compressed.DeltaBytes = 2000 },
		"two outputs":       func(record *world.Record) { record.Output = []byte("1") },
		"unchanged private": func(record *world.Record) { record.Private.Step = 0 },
		"span": func(record *world.Record) {
			*record = makeSpan(0, 0, 1, 2)
			record.Compressed = world.CompressedValues{Frame: valid.Compressed.Frame, OutputBytes: 5000}
		},
	} {
		record := valid
		corrupt(&record)
		require.ErrorIs(t, store.ValidateCommand(makeSave(testUID, record)), ErrInvalidArgument, name)
	}
}
