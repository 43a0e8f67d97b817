package raftlog

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
)

// A frame, with sizes in bytes and little-endian integers:
//
//	header   magic:4 bodySize:4 serial:8 bodyChecksum:8 headerChecksum:8
//	body     size:4 pb.LogMetadata, then the entries up to its last_index
//	entry    dataSize:4 term:8 data
//
// Checksums are XXH64. The header's is XORed with the frame's offset in its file.
// dataSize includes confChangeFlag if the entry changes the configuration.
//
// A disk that returns to a snapshot uses serials again, so a serial does not identify a frame. The header's checksum,
// without the offset, does. The metadata has that of the previous frame, so it identifies all earlier frames too.
//
// Before data directory 5, a sync mark followed the last frame once that was durable. It is a header with the next
// serial and no valid body.
const (
	headerSize      = 32
	entryHeaderSize = 12
	confChangeFlag  = 1 << 31
)

// magic is not valid UTF-8, so no JSON value in an entry contains it.
var magic = []byte{0xff, 'l', 'o', 'g'}

var littleEndian = binary.LittleEndian

type frame struct {
	serial, historySerial, historyChecksum uint64
	checksum, previousChecksum             uint64
	// offset is that of the header in its file.
	offset     int64
	hasEndFile bool
	state      *pb.ReplicaState
	history    *pb.LogHistory
	locations  []location
}

// isSuccessorOf reports whether f was written directly after the frame with serial and checksum.
func (f frame) isSuccessorOf(serial, checksum uint64) bool {
	return f.serial == serial+1 && (f.previousChecksum == checksum || f.previousChecksum == 0)
}

// location covers an entry with its header.
type location struct {
	// segment is nil if the entry was lost to corruption.
	segment      *segment
	offset, size uint32
	checksum     uint64
}

func locateEntry(segment *segment, offset int64, entry []byte) location {
	return location{segment: segment, offset: uint32(offset), size: uint32(len(entry)), checksum: xxhash.Sum64(entry)}
}

// encodeFrame fills the empty buffer with a frame for the end of segment.
func encodeFrame(
	buffer []byte, segment *segment, serial, previousChecksum, historySerial, historyChecksum uint64, write Write,
) ([]byte, frame, error) {
	buffer = append(buffer, make([]byte, headerSize+4)...)
	metadata := &pb.LogMetadata{
		State: write.State, History: write.History, HistorySerial: historySerial, HasEndFile: true,
		HistoryChecksum: historyChecksum, PreviousChecksum: previousChecksum,
	}
	buffer, err := proto.MarshalOptions{}.MarshalAppend(buffer, metadata)
	if err != nil {
		return nil, frame{}, err
	}
	littleEndian.PutUint32(buffer[headerSize:], uint32(len(buffer)-headerSize-4))
	locations := make([]location, len(write.Entries))
	for i, entry := range write.Entries {
		start, dataSize := len(buffer), uint32(len(entry.Data))
		if entry.GetType() == raftpb.EntryConfChange {
			dataSize |= confChangeFlag
		}
		buffer = littleEndian.AppendUint32(buffer, dataSize)
		buffer = append(littleEndian.AppendUint64(buffer, entry.GetTerm()), entry.Data...)
		locations[i] = locateEntry(segment, segment.size+int64(start), buffer[start:])
	}
	encodeHeader(buffer, segment.size, serial, len(buffer)-headerSize, xxhash.Sum64(buffer[headerSize:]))
	return buffer, frame{
		serial: serial, historySerial: historySerial, offset: segment.size,
		checksum: hashHeader(buffer), previousChecksum: previousChecksum,
		state: write.State, history: write.History, locations: locations,
	}, nil
}

func hashHistory(history *pb.LogHistory) uint64 {
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(history) // Only a string can be invalid.
	return xxhash.Sum64(encoded)
}

func hashHeader(header []byte) uint64 { return xxhash.Sum64(header[:24]) }

func encodeHeader(header []byte, offset int64, serial uint64, bodySize int, bodyChecksum uint64) {
	copy(header, magic)
	littleEndian.PutUint32(header[4:], uint32(bodySize))
	littleEndian.PutUint64(header[8:], serial)
	littleEndian.PutUint64(header[16:], bodyChecksum)
	littleEndian.PutUint64(header[24:], hashHeader(header)^uint64(offset))
}

// decodeSerial returns 0 unless file has a valid header at offset.
func decodeSerial(file []byte, offset int) uint64 {
	header := file[offset:]
	if len(header) < headerSize || littleEndian.Uint64(header[24:]) != hashHeader(header)^uint64(offset) {
		return 0
	}
	return littleEndian.Uint64(header[8:])
}

// decodeFrames returns the frames from segment.size on that are complete and
// consecutive, and sets segment.size to their end.
func decodeFrames(file []byte, segment *segment) (frames []frame, err error) {
	for {
		serial, rest := decodeSerial(file, int(segment.size)), file[segment.size:]
		if serial == 0 {
			return frames, nil
		}
		size := headerSize + int(littleEndian.Uint32(rest[4:]))
		if size > len(rest) || littleEndian.Uint64(rest[16:]) != xxhash.Sum64(rest[headerSize:size]) {
			return frames, nil
		}
		metadata, start := &pb.LogMetadata{}, headerSize+4+int(littleEndian.Uint32(rest[headerSize:]))
		if err := proto.Unmarshal(rest[headerSize+4:start], metadata); err != nil {
			return nil, err
		}
		decoded := frame{
			serial: serial, historySerial: metadata.HistorySerial, offset: segment.size,
			state: metadata.State, history: metadata.History, hasEndFile: metadata.HasEndFile,
			historyChecksum: metadata.HistoryChecksum,
			checksum:        hashHeader(rest), previousChecksum: metadata.PreviousChecksum,
		}
		if last := len(frames) - 1; last >= 0 && !decoded.isSuccessorOf(frames[last].serial, frames[last].checksum) {
			return frames, nil
		}
		for start < size {
			end := start + entryHeaderSize + int(littleEndian.Uint32(rest[start:])&^confChangeFlag)
			location := locateEntry(segment, segment.size+int64(start), rest[start:end])
			decoded.locations = append(decoded.locations, location)
			start = end
		}
		frames, segment.size = append(frames, decoded), segment.size+int64(size)
	}
}

// findMaxSerial returns the highest serial of any valid header from offset on.
func findMaxSerial(file []byte, offset int) (serial uint64) {
	for {
		distance := bytes.Index(file[offset:], magic)
		if distance < 0 {
			return serial
		}
		serial = max(serial, decodeSerial(file, offset+distance))
		offset += distance + len(magic)
	}
}

func decodeEntry(encoded []byte, location location, index uint64) (*raftpb.Entry, error) {
	encoded = encoded[:location.size:location.size]
	if xxhash.Sum64(encoded) != location.checksum {
		return nil, fmt.Errorf("%w: checksum mismatch at offset %d of %s",
			errCorrupt, location.offset, location.segment.path)
	}
	entry := &raftpb.Entry{Index: &index, Term: new(littleEndian.Uint64(encoded[4:])), Data: encoded[entryHeaderSize:]}
	if littleEndian.Uint32(encoded)&confChangeFlag != 0 {
		entry.Type = raftpb.EntryConfChange.Enum()
	}
	return entry, nil
}
