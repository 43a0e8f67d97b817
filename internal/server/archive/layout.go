// Package archive copies every run to a bucket as it is saved, and assembles backups from those copies.
//
// A run's archive is a chain of increments, each with the records and inputs that were saved since the one before. An
// increment's manifest is written after its objects, so a crash leaves only objects that nothing refers to. Every key
// ends with the hash of its content, so no object ever changes, and two writers can at worst fork a chain. Each branch
// is then valid by itself. docs/internals/archive.md describes the objects.
package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/storage/backupfile"
	"outstep/internal/storage/objectstore"
	"outstep/internal/world"
)

const (
	// identityKey holds formatLine and a random id, which shows that the bucket was emptied or replaced.
	identityKey      = "ARCHIVE"
	formatLine       = "outstep archive 1\n"
	runsDirectory    = "runs"
	deletedDirectory = "deleted"
	purgedDirectory  = "purged"
	groupsDirectory  = "groups"
	hashBytes        = 16
)

// bucketError is a failure of the bucket, rather than of the cluster.
type bucketError struct {
	key   string
	cause error
}

func (err bucketError) Error() string {
	return fmt.Sprintf("archive object %s: %v", err.key, err.cause)
}
func (err bucketError) Unwrap() error { return err.cause }

func wrapBucketError(key string, err error) error {
	if err == nil {
		return nil
	}
	return bucketError{key, err}
}

var errDamaged = errors.New("its content is damaged")

// isLost reports whether err is that of a missing or damaged object, which no retry can read.
func isLost(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, errDamaged) }

// layout adds the archive's naming and checks to a bucket.
type layout struct{ bucket objectstore.Bucket }

func formatHash(content []byte) string {
	hash := sha256.Sum256(content)
	return fmt.Sprintf("-%x", hash[:hashBytes])
}

func formatUID(uid uint64) string { return fmt.Sprintf("%016x", uid) }

// formatObjectPrefix returns the start of the keys of one kind of object.
func formatObjectPrefix(run *pb.Run, kind string) string {
	return path.Join(runsDirectory, formatUID(run.GetUid()), formatUID(run.GetRewindGeneration()), kind)
}

func formatManifestDirectory(uid uint64) string {
	return path.Join(runsDirectory, formatUID(uid), "manifests")
}

// formatSequencePrefix makes the object with the highest sequence number the first of a listing.
func formatSequencePrefix(directory string, sequence int64) string {
	return path.Join(directory, fmt.Sprintf("%016x", math.MaxInt64-sequence))
}

// parseSequence returns 0 for the name or key of any other object.
func parseSequence(key string) int64 {
	digits, _, _ := strings.Cut(path.Base(key), "-")
	inverse, err := strconv.ParseInt(digits, 16, 64)
	if err != nil {
		return 0
	}
	return math.MaxInt64 - inverse
}

// putObject reads the object back, so nothing ever refers to one that the bucket has dropped or damaged on its way.
func (layout layout) putObject(ctx context.Context, key string, content []byte) error {
	if ctx.Err() != nil { // A former leader begins no write, and a directory ignores ctx.
		return bucketError{key, context.Cause(ctx)}
	}
	if err := layout.bucket.PutObject(ctx, key, content); err != nil {
		return bucketError{key, err}
	}
	stored, err := layout.bucket.GetObject(ctx, key)
	if err == nil && !bytes.Equal(stored, content) {
		err = errDamaged
	}
	if err != nil { // It is no loss, since a retry writes the object again.
		return bucketError{key, errors.New("reading it back has failed: " + err.Error())}
	}
	return nil
}

func (layout layout) getObject(ctx context.Context, key string) ([]byte, error) {
	if !fs.ValidPath(key) {
		return nil, bucketError{key, errDamaged}
	}
	content, err := layout.bucket.GetObject(ctx, key)
	if err == nil && !strings.HasSuffix(key, formatHash(content)) {
		err = errDamaged
	}
	return content, wrapBucketError(key, err)
}

func (layout layout) putMessage(ctx context.Context, prefix string, message proto.Message) (key string, err error) {
	content, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	if err != nil {
		return "", err
	}
	key = prefix + formatHash(content)
	return key, layout.putObject(ctx, key, content)
}

func (layout layout) getMessage(ctx context.Context, key string, message proto.Message) error {
	content, err := layout.getObject(ctx, key)
	if err == nil && proto.Unmarshal(content, message) != nil {
		err = bucketError{key, errDamaged}
	}
	return err
}

// openBlocks returns a function that yields the blocks of an object, and then io.EOF.
func openBlocks(key string, content []byte) func() (*pb.BackupBlock, error) {
	file, err := backupfile.NewReader(bytes.NewReader(content))
	return func() (block *pb.BackupBlock, _ error) {
		var payload []byte
		if err == nil {
			payload, err = file.ReadPayload()
		}
		if err == nil {
			block, err = backupfile.DecodeBlock(payload)
		}
		if errors.Is(err, io.EOF) {
			return nil, io.EOF
		}
		return block, wrapBucketError(key, err)
	}
}

// listManifests returns keys, newest first.
func (layout layout) listManifests(ctx context.Context, uid uint64, maxCount int) ([]string, error) {
	return layout.listKeys(ctx, formatManifestDirectory(uid), maxCount)
}

func (layout layout) listKeys(ctx context.Context, directory string, maxCount int) (keys []string, err error) {
	names, err := layout.bucket.ListNames(ctx, directory, maxCount)
	for _, name := range names {
		keys = append(keys, path.Join(directory, name))
	}
	return keys, wrapBucketError(directory, err)
}

// manifest is immutable.
type manifest struct {
	*pb.ArchiveManifest
	key string
}

func (manifest *manifest) getMinStep() world.Step {
	return world.Step(manifest.GetProgress().GetMinStep())
}

func (layout layout) getManifest(ctx context.Context, key string) (*manifest, error) {
	loaded := &manifest{new(pb.ArchiveManifest), key}
	if err := layout.getMessage(ctx, key, loaded.ArchiveManifest); err != nil {
		return nil, err
	}
	return loaded, nil
}

// getRun returns the catalog entry of a manifest, with its spec.
func (layout layout) getRun(ctx context.Context, manifest *manifest) (*pb.Run, error) {
	run := proto.CloneOf(manifest.GetRun())
	run.Spec = new(pb.RunSpec)
	return run, layout.getMessage(ctx, manifest.GetSpecKey(), run.Spec)
}

// getIdentity returns an error that wraps fs.ErrNotExist if the bucket has no archive.
func (layout layout) getIdentity(ctx context.Context) (string, error) {
	content, err := layout.bucket.GetObject(ctx, identityKey)
	if err == nil && !bytes.HasPrefix(content, []byte(formatLine)) {
		err = fmt.Errorf("it begins with %.20q instead of %q, so it is damaged or a newer version has written it",
			content, formatLine)
	}
	return string(content), wrapBucketError(identityKey, err)
}
