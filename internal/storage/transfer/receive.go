package transfer

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"outstep/internal/pb"
	"outstep/internal/storage/datadir"
)

// pipelineDepth bounds both the files requested ahead and the fsyncs in flight.
const pipelineDepth = 8

// writebackBytes are passed to the disk at a time. An fsync of the log would wait behind a whole file.
const writebackBytes = 2 << 20

// ReceiverStream is the destination's end of a copy.
type ReceiverStream interface {
	Send(*pb.CheckpointRequest) error
	Recv() (*pb.CheckpointResponse, error)
}

// Receiver mirrors a source's directory. It must be the only writer of its own.
type Receiver struct {
	fs        vfs.FS
	directory string
	verify    Verifier
	// complete has the files that are durable and verified, by name.
	complete map[string]*pb.CheckpointFile
	// damagedNames is ListDamagedNames of the latest manifest.
	damagedNames  map[string]bool
	receivedBytes int64
}

// DiskError is a failure of the receiver's own disk.
type DiskError struct{ Cause error }

func (e DiskError) Error() string {
	return datadir.WrapIOError("receiving a checkpoint", e.Cause).Error()
}

func (e DiskError) Unwrap() error { return e.Cause }

func wrapDiskError(err error) error {
	if err == nil {
		return nil
	}
	return DiskError{Cause: err}
}

// NewReceiver returns a receiver that reuses the files in directory, as far as
// their checksums match the source's.
func NewReceiver(fileSystem vfs.FS, directory string, verify Verifier) *Receiver {
	return &Receiver{fs: fileSystem, directory: directory, verify: verify, complete: map[string]*pb.CheckpointFile{}}
}

// GetReceivedBytes returns the total size of the chunks of all calls of Receive.
func (r *Receiver) GetReceivedBytes() int64 { return r.receivedBytes }

// download is a requested file, of which digest covers the first offset bytes.
type download struct {
	file   *pb.CheckpointFile
	offset int64
	digest *xxhash.Digest
}

// Receive makes the directory a durable, verified copy of the source's.
func (r *Receiver) Receive(stream ReceiverStream) (*pb.CheckpointManifest, error) {
	response, err := stream.Recv()
	if err != nil {
		return nil, err
	}
	files := response.Manifest.GetFiles()
	r.damagedNames = ListDamagedNames(response.Manifest)
	isListed := map[string]bool{}
	for _, file := range files {
		if !filepath.IsLocal(file.Name) || file.Name != filepath.Base(file.Name) || file.Name == "." {
			return nil, fmt.Errorf("the manifest has the invalid file name %q", file.Name)
		}
		isListed[file.Name] = true
	}
	if err := errors.Join(
		datadir.CreateDirectory(r.fs, r.directory),
		datadir.RemoveMatching(r.fs, r.directory, func(name string) bool { return !isListed[name] }),
	); err != nil {
		return nil, wrapDiskError(err)
	}
	for name := range r.complete {
		if !isListed[name] {
			delete(r.complete, name)
		}
	}

	var syncs errgroup.Group
	syncs.SetLimit(pipelineDepth)
	err = r.downloadFiles(stream, files, &syncs)
	if syncErr := syncs.Wait(); syncErr != nil {
		clear(r.complete)
		err = errors.Join(err, syncErr)
	}
	return response.Manifest, errors.Join(err, wrapDiskError(datadir.SyncDirectory(r.fs, r.directory)))
}

func (r *Receiver) downloadFiles(stream ReceiverStream, files []*pb.CheckpointFile, syncs *errgroup.Group) error {
	var requested []download
	for index := 0; index < len(files) || len(requested) > 0; {
		if index == len(files) || len(requested) == pipelineDepth {
			if err := r.receiveFile(stream, requested[0], syncs); err != nil {
				return fmt.Errorf("receive %s: %w", requested[0].file.Name, err)
			}
			requested = requested[1:]
			continue
		}
		file := files[index]
		if known := r.complete[file.Name]; known == nil || known.Size != file.Size || known.Version != file.Version {
			delete(r.complete, file.Name)
			prefix, err := r.readPrefix(file)
			if err != nil {
				return wrapDiskError(err)
			}
			request := &pb.CheckpointRequest{
				FileIndex: int32(index), PrefixSize: prefix.offset, PrefixChecksum: prefix.digest.Sum64(),
			}
			if err := stream.Send(request); err != nil {
				return err
			}
			requested = append(requested, prefix)
		}
		index++
	}
	return nil
}

func (r *Receiver) readPrefix(file *pb.CheckpointFile) (download, error) {
	prefix := download{file: file, digest: xxhash.New()}
	existing, err := r.fs.Open(r.fs.PathJoin(r.directory, file.Name), vfs.SequentialReadsOption)
	if errors.Is(err, fs.ErrNotExist) {
		return prefix, nil
	}
	if err != nil {
		return prefix, err
	}
	defer existing.Close()
	prefix.offset, err = io.Copy(prefix.digest, existing)
	return prefix, err
}

func (r *Receiver) receiveFile(stream ReceiverStream, progress download, syncs *errgroup.Group) error {
	chunk, err := stream.Recv()
	if err != nil {
		return err
	}
	var file vfs.File
	path := r.fs.PathJoin(r.directory, progress.file.Name)
	if chunk.Offset == 0 {
		progress.offset, progress.digest = 0, xxhash.New()
		file, err = r.fs.Create(path, vfs.WriteCategoryUnspecified)
	} else {
		file, err = r.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return wrapDiskError(err)
	}
	defer syncs.Go(func() error { return r.finishFile(file, path, progress.offset >= progress.file.Size) })
	for {
		r.receivedBytes += int64(len(chunk.Data))
		_, _ = progress.digest.Write(chunk.Data)
		if chunk.Offset != progress.offset || chunk.Checksum != progress.digest.Sum64() {
			return fmt.Errorf("checksum mismatch in the chunk at offset %d", progress.offset)
		}
		if _, err := file.WriteAt(chunk.Data, progress.offset); err != nil {
			return wrapDiskError(err)
		}
		progress.offset += int64(len(chunk.Data))
		if progress.offset >= progress.file.Size {
			r.complete[progress.file.Name] = progress.file
			return nil
		}
		if progress.offset%writebackBytes < int64(len(chunk.Data)) {
			if _, err := file.SyncTo(progress.offset); err != nil {
				// This may have consumed the error that finishFile relies on.
				return wrapDiskError(errors.Join(err, r.fs.Remove(path)))
			}
		}
		chunk, err = stream.Recv()
		if err != nil {
			return err
		}
	}
}

// finishFile closes file, and removes it if that fails or it is corrupt. After a failed sync Linux keeps
// the data readable but never writes it, so a later attempt would take the file for durable.
func (r *Receiver) finishFile(file vfs.File, path string, isComplete bool) error {
	err := wrapDiskError(errors.Join(file.Sync(), file.Close()))
	if err == nil && isComplete && !r.damagedNames[r.fs.PathBase(path)] {
		err = r.verify(path)
	}
	if err != nil {
		return errors.Join(err, wrapDiskError(r.fs.Remove(path)))
	}
	return nil
}
