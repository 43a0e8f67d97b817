// Package datadir owns the layout of a server's data directory:
//
//	FORMAT                  the version of this layout and of the Raft log
//	LOCK                    held while a server runs
//	PROBE                   overwritten to time the disk, and never read
//	NODE, NODE.copy         a pb.NodeRecord, then its XXH64
//	SCRUB                   a pb.ScrubState, then its XXH64; may be missing or damaged
//	marker-ID, identity-ID/ empty; their metadata reveals a copy
//	shard-K/log/            the Raft log
//	shard-K/state-N/        the state machine; N + 1 receives a checkpoint
//	shard-K/state-N/HISTORY a pb.LogHistory, then its XXH64; may be missing or damaged
//	shard-K/outgoing-ID/    a checkpoint that a peer is fetching
//	shard-K/damaged/        corrupt files that a repair has replaced
//	deleted-ID/             a removed replica, while its files are being deleted
//	superseded-shard-K-ID/  a removed replica that may have the only copy of some records
package datadir

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
)

const (
	formatVersion       = 6
	firstEndFileVersion = 5
	// minFormatVersion needs no conversion: its logs and its stores migrate themselves.
	minFormatVersion = 2
	formatLine       = "outstep data directory, format %d\n"
	// formatHint follows formatLine. The first release quotes 100 bytes of the file, and then advises a rebuild.
	formatHint = "If this version is refused, keep the data and upgrade outstep.\n"

	shardPrefix   = "shard-"
	statePrefix   = "state-"
	deletedPrefix = "deleted-"
)

// Directory is a locked data directory.
type Directory struct {
	fs   vfs.FS
	path string
	lock io.Closer
	// version is that of the FORMAT file, or 0 if there is none.
	version int

	// mutex is held while FORMAT or NODE is written or verified.
	mutex sync.Mutex
	// contents has what each of those files must hold, by name.
	contents map[string][]byte
	// unreportedDamage was found at the start.
	unreportedDamage error
}

// Open creates the directory if necessary, locks it and checks its format.
func Open(fileSystem vfs.FS, path string) (*Directory, error) {
	if err := CreateDirectory(fileSystem, path); err != nil {
		return nil, err
	}
	lock, err := fileSystem.Lock(fileSystem.PathJoin(path, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("cannot lock it; another server may be using it: %w", err)
	}
	directory := &Directory{fs: fileSystem, path: path, lock: lock, contents: map[string][]byte{}}
	if err := directory.checkFormat(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return directory, nil
}

// Close releases the lock.
func (d *Directory) Close() error {
	return d.lock.Close()
}

func (d *Directory) checkFormat() error {
	content, err := d.readFile("FORMAT")
	if errors.Is(err, fs.ErrNotExist) {
		return d.UpgradeFormat()
	}
	if err == nil {
		d.version, err = parseFormat(string(content))
	}
	_, recordErr := d.fs.Stat(d.fs.PathJoin(d.path, "NODE"))
	switch {
	case string(content) == describeFormat():
		d.contents["FORMAT"] = content
	// Logs and stores have versions of their own, so nothing is misread if the file is simply written again.
	case strings.Contains(string(content), fmt.Sprintf(formatLine, formatVersion)),
		errors.Is(err, ErrCorrupt) && recordErr == nil:
		d.version, d.unreportedDamage = 0, fmt.Errorf("its FORMAT file %w", ErrCorrupt)
		return nil
	}
	return err
}

// describeFormat states the version twice, so that a damaged digit does not look like another version.
func describeFormat() string {
	return fmt.Sprintf(formatLine+formatHint+formatLine, formatVersion, formatVersion)
}

// HasOlderFormat reports whether an earlier release can still open the directory.
func (d *Directory) HasOlderFormat() bool { return d.version != 0 && d.version < formatVersion }

// HasLegacyLogs reports whether the directory's last server wrote Raft logs without END files.
func (d *Directory) HasLegacyLogs() bool { return d.version != 0 && d.version < firstEndFileVersion }

// UpgradeFormat makes an older binary refuse the directory. That is irreversible, so it must follow every
// check of the server's configuration, and precede the first write that such a binary could misread.
func (d *Directory) UpgradeFormat() error {
	if d.version == formatVersion {
		return nil
	}
	if err := d.writeFile("FORMAT", []byte(describeFormat())); err != nil {
		return err
	}
	d.version = formatVersion
	return nil
}

func parseFormat(content string) (version int, err error) {
	if _, err := fmt.Sscanf(content, formatLine, &version); err != nil {
		return 0, fmt.Errorf("its FORMAT file has %.100q, so it %w", content, ErrCorrupt)
	}
	if version < minFormatVersion || version > formatVersion {
		return 0, fmt.Errorf("it has format %d, but this binary opens only %d to %d; use the outstep that wrote it",
			version, minFormatVersion, formatVersion)
	}
	return version, nil
}

func (d *Directory) readFile(name string) ([]byte, error) {
	file, err := d.fs.Open(d.fs.PathJoin(d.path, name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, 1<<20))
	if IsDataLoss(err) {
		return nil, fmt.Errorf("its %s file %w: %w", name, ErrCorrupt, err)
	}
	return content, err
}

func (d *Directory) writeFile(name string, content []byte) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.contents[name] = content
	return ReplaceFile(d.fs, d.fs.PathJoin(d.path, name), content)
}

// LoadNodeRecord returns an empty record if none has been saved, and ErrCorrupt if neither copy is intact.
func (d *Directory) LoadNodeRecord() (*pb.NodeRecord, error) {
	record, err := d.readNodeRecord("NODE")
	copied, copyErr := d.readNodeRecord("NODE" + CopySuffix)
	for _, cause := range []error{err, copyErr} {
		if errors.Is(cause, ErrCorrupt) {
			d.unreportedDamage = cause
		} else if cause != nil && !errors.Is(cause, fs.ErrNotExist) {
			return nil, cause
		}
	}
	if errors.Is(err, fs.ErrNotExist) && errors.Is(copyErr, fs.ErrNotExist) {
		return &pb.NodeRecord{}, nil
	}
	if record == nil && copied == nil {
		return nil, d.unreportedDamage
	}
	return cmp.Or(record, copied), nil
}

func (d *Directory) readNodeRecord(name string) (*pb.NodeRecord, error) {
	record := &pb.NodeRecord{}
	if err := d.readMessage(name, record); err != nil {
		return nil, err
	}
	return record, nil
}

// readMessage reads a file that has the result of encodeMessage.
func (d *Directory) readMessage(name string, message proto.Message) error {
	content, err := d.readFile(name)
	if err != nil {
		return err
	}
	return decodeMessage(name, content, message)
}

func decodeMessage(name string, content []byte, message proto.Message) error {
	size := len(content) - 8
	if size < 0 || binary.LittleEndian.Uint64(content[size:]) != xxhash.Sum64(content[:size]) {
		return fmt.Errorf("its %s file %w: checksum mismatch", name, ErrCorrupt)
	}
	return proto.Unmarshal(content[:size], message)
}

func encodeMessage(message proto.Message) ([]byte, error) {
	content, err := proto.Marshal(message)
	return binary.LittleEndian.AppendUint64(content, xxhash.Sum64(content)), err
}

// SaveNodeRecord returns once record is durable.
func (d *Directory) SaveNodeRecord(record *pb.NodeRecord) error {
	content, err := encodeMessage(record)
	if err != nil {
		return err
	}
	// The copy comes first, so it is never the older one.
	if err := d.writeFile("NODE"+CopySuffix, content); err != nil {
		return err
	}
	return d.writeFile("NODE", content)
}

// LoadScrubState returns an empty state if none has been saved.
func (d *Directory) LoadScrubState() (*pb.ScrubState, error) {
	state := &pb.ScrubState{}
	if err := d.readMessage("SCRUB", state); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return state, nil
}

// SaveScrubState returns once state is durable. Calls must not overlap.
func (d *Directory) SaveScrubState(state *pb.ScrubState) error {
	content, err := encodeMessage(state)
	if err != nil {
		return err
	}
	return ReplaceFile(d.fs, d.fs.PathJoin(d.path, "SCRUB"), content)
}

// GetLogPath returns the directory of a shard's Raft log.
func (d *Directory) GetLogPath(shard int) string {
	return d.fs.PathJoin(d.getShardPath(shard), "log")
}

func (d *Directory) getShardPath(shard int) string {
	return d.fs.PathJoin(d.path, fmt.Sprint(shardPrefix, shard))
}

// GetStatePath returns the directory of a shard's state machine. stateNumber counts the installed checkpoints.
func (d *Directory) GetStatePath(shard int, stateNumber uint64) string {
	return d.fs.PathJoin(d.getShardPath(shard), fmt.Sprint(statePrefix, stateNumber))
}

// ChooseOutgoingPath returns an unused path for a checkpoint.
func (d *Directory) ChooseOutgoingPath(shard int) string {
	return d.fs.PathJoin(d.getShardPath(shard), "outgoing-"+rand.Text())
}

// CleanShard deletes everything from a shard's directory but the log, the given
// state machine, a partly fetched next one and the damaged files.
func (d *Directory) CleanShard(shard int, stateNumber uint64) error {
	path := d.getShardPath(shard)
	kept := []string{d.GetLogPath(shard), d.GetStatePath(shard, stateNumber), d.GetStatePath(shard, stateNumber+1)}
	return RemoveMatching(d.fs, path, func(name string) bool {
		return name != damagedName && !slices.Contains(kept, d.fs.PathJoin(path, name))
	})
}
