// Package transfer copies a directory of files between servers. A copy uses
// constant memory, is checksummed, and reuses what an earlier copy has left.
package transfer

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"outstep/internal/pb"
)

const chunkSize = 512 << 10

// Verifier checks a complete file against the checksums of its own format. Those of a transfer cover only the
// network, so both ends call it: the sender before it reads a file, and the receiver after it has synced one.
type Verifier func(path string) error

// SenderStream is the source's end of a copy.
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
	for damagedNames := ListDamagedNames(manifest); ; {
		request, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if request.FileIndex < 0 || int(request.FileIndex) >= len(manifest.Files) {
			return fmt.Errorf("file_index %d is outside the manifest of %d files",
				request.FileIndex, len(manifest.Files))
		}
		file := manifest.Files[request.FileIndex]
		path := fs.PathJoin(directory, file.Name)
		source := fs
		if damagedNames[file.Name] {
			source = zeroFillingFS{fs}
		} else if err := verify(path); err != nil {
			return err
		}
		if err := sendFile(stream, source, path, file.Size, request); err != nil {
			return fmt.Errorf("send %s: %w", file.Name, err)
		}
	}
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
