// Package transfer copies a directory of files between servers. A copy uses
// constant memory, is checksummed, and reuses what an earlier copy has left.
package transfer

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"outstep/internal/pb"
)

const (
	chunkSize = 512 << 10
	// verifiedAheadCount files are read from the disk and verified while an earlier one is sent.
	verifiedAheadCount = 2
)

// Verifier checks a complete file against the checksums of its own format. Those of a transfer cover only the
// network, so both ends call it: the sender before it reads a file, and the receiver after it has synced one.
type Verifier func(path string) error

// SenderStream is the source's end of a copy. Send and Recv are called concurrently, and Recv must return once
// the stream's call has ended.
type SenderStream interface {
	Send(*pb.CheckpointResponse) error
	Recv() (*pb.CheckpointRequest, error)
}

// ListFiles describes the files in directory. Among directories listed with one
// sourceID, a name, size and modification time must determine a file's content.
func ListFiles(fs vfs.FS, directory, sourceID string) ([]*pb.CheckpointFile, error) {
	names, err := fs.List(directory)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	files := make([]*pb.CheckpointFile, len(names))
	for i, name := range names {
		info, err := fs.Stat(fs.PathJoin(directory, name))
		if err != nil {
			return nil, err
		}
		version := fmt.Sprintf("%s/%d", sourceID, info.ModTime().UnixNano())
		files[i] = &pb.CheckpointFile{Name: name, Size: info.Size(), Version: version}
	}
	return files, nil
}

// Send sends manifest, and then each of its files that the receiver requests.
func Send(stream SenderStream, fs vfs.FS, directory string, manifest *pb.CheckpointManifest, verify Verifier) error {
	if err := stream.Send(&pb.CheckpointResponse{Manifest: manifest}); err != nil {
		return err
	}
	ended, damagedNames := make(chan struct{}), ListDamagedNames(manifest)
	defer close(ended)
	var verifications sync.WaitGroup
	defer verifications.Wait() // The caller deletes the files.
	var queue []upload
	for uploads := receiveRequests(stream, manifest, ended); ; queue = queue[1:] {
		for len(queue) == 0 || len(queue) <= verifiedAheadCount && len(uploads) > 0 {
			next := <-uploads
			queue = append(queue, next)
			verifications.Go(func() {
				if next.err != nil || damagedNames[next.file.Name] {
					next.verified <- next.err
				} else {
					next.verified <- verify(fs.PathJoin(directory, next.file.Name))
				}
			})
		}
		file, source := queue[0].file, fs
		if errors.Is(queue[0].err, io.EOF) {
			return nil
		} else if err := <-queue[0].verified; err != nil {
			return err
		}
		if damagedNames[file.Name] {
			source = zeroFillingFS{fs}
		}
		if err := sendFile(stream, source, fs.PathJoin(directory, file.Name), file.Size, queue[0].request); err != nil {
			return fmt.Errorf("send %s: %w", file.Name, err)
		}
	}
}

// upload is a request for a file, or else the error that ends the requests.
type upload struct {
	request  *pb.CheckpointRequest
	file     *pb.CheckpointFile
	err      error
	verified chan error
}

// receiveRequests stops after an error, or once ended is closed and the stream has returned.
func receiveRequests(stream SenderStream, manifest *pb.CheckpointManifest, ended <-chan struct{}) chan upload {
	uploads := make(chan upload, pipelineDepth)
	go func() {
		for err := error(nil); err == nil; {
			next := upload{verified: make(chan error, 1)}
			next.request, err = stream.Recv()
			if index := int(next.request.GetFileIndex()); err == nil && index >= 0 && index < len(manifest.Files) {
				next.file = manifest.Files[index]
			} else if err == nil {
				err = fmt.Errorf("file_index %d is outside the manifest of %d files", index, len(manifest.Files))
			}
			next.err = err
			select {
			case uploads <- next:
			case <-ended:
				return
			}
		}
	}()
	return uploads
}

// sendFile sends at least one chunk, and the last one ends at size.
func sendFile(stream SenderStream, fs vfs.FS, path string, size int64, request *pb.CheckpointRequest) error {
	file, err := fs.Open(path, vfs.SequentialReadsOption)
	if err != nil {
		return err
	}
	defer file.Close()
	digest := xxhash.New()
	offset, err := io.Copy(digest, io.NewSectionReader(file, 0, min(request.PrefixSize, size)))
	if err != nil {
		return err
	}
	if offset != request.PrefixSize || digest.Sum64() != request.PrefixChecksum {
		offset = 0
		digest.Reset()
	}
	for {
		data := make([]byte, min(chunkSize, size-offset))
		if _, err := io.ReadFull(io.NewSectionReader(file, offset, size-offset), data); err != nil {
			return err
		}
		_, _ = digest.Write(data)
		chunk := &pb.CheckpointResponse{Offset: offset, Data: data, Checksum: digest.Sum64()}
		if err := stream.Send(chunk); err != nil {
			return err
		}
		offset += int64(len(data))
		if offset == size {
			return nil
		}
	}
}
