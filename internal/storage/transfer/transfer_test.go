package transfer

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/test/disktest"
)

// pipeEnd is one end of an in-memory stream.
type pipeEnd[Sent, Received any] struct {
	sent     chan Sent
	received chan Received
	closed   chan struct{}
	inspect  func(Received) error
}

func (p pipeEnd[Sent, Received]) Send(message Sent) error {
	select {
	case p.sent <- message:
		return nil
	case <-p.closed:
		return io.EOF
	}
}

func (p pipeEnd[Sent, Received]) Recv() (message Received, err error) {
	select {
	case message = <-p.received:
		if p.inspect != nil {
			err = p.inspect(message)
		}
		return message, err
	case <-p.closed:
		return message, io.EOF
	}
}

// copyDirectory returns the number of data bytes sent. tamper may change a
// response or fail the stream, given the number of bytes before that response.
func copyDirectory(
	t *testing.T, source string, receiver *Receiver, tamper func(*pb.CheckpointResponse, int) error,
) (byteCount int, err error) {
	files, err := ListFiles(vfs.Default, source, source)
	require.NoError(t, err)
	requests, responses := make(chan *pb.CheckpointRequest, pipelineDepth), make(chan *pb.CheckpointResponse)
	closed, sendResult := make(chan struct{}), make(chan error)
	go func() {
		end := pipeEnd[*pb.CheckpointResponse, *pb.CheckpointRequest]{
			sent: responses, received: requests, closed: closed,
		}
		sendResult <- Send(end, vfs.Default, source, &pb.CheckpointManifest{Files: files}, acceptFile)
	}()
	_, err = receiver.Receive(pipeEnd[*pb.CheckpointRequest, *pb.CheckpointResponse]{
		sent: requests, received: responses, closed: closed,
		inspect: func(response *pb.CheckpointResponse) (err error) {
			if tamper != nil {
				err = tamper(response, byteCount)
			}
			byteCount += len(response.Data)
			return err
		},
	})
	close(closed)
	if sendErr := <-sendResult; sendErr != nil {
		require.ErrorIs(t, sendErr, io.EOF)
	}
	return byteCount, err
}

func writeRandomFile(t *testing.T, directory, name string, size int, seed byte) {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	require.NoError(t, os.WriteFile(filepath.Join(directory, name), data, 0o600))
}

func readFiles(t *testing.T, fs vfs.FS, directory string) map[string][]byte {
	names, err := fs.List(directory)
	require.NoError(t, err)
	files := map[string][]byte{}
	for _, name := range names {
		file, err := fs.Open(fs.PathJoin(directory, name))
		require.NoError(t, err)
		files[name], err = io.ReadAll(file)
		require.NoError(t, errors.Join(err, file.Close()))
	}
	return files
}

func TestReceive_MirrorsDurablyAndCopiesOnlyChanges(t *testing.T) {
	source, disk := t.TempDir(), vfs.NewCrashableMem()
	for i := range 3 * pipelineDepth {
		writeRandomFile(t, source, fmt.Sprint(i), i*100, 1)
	}
	receiver := NewReceiver(disk, "/copy", acceptFile)
	_, err := copyDirectory(t, source, receiver, nil)
	require.NoError(t, err)

	require.NoError(t, os.Remove(filepath.Join(source, "3")))
	writeRandomFile(t, source, "5", 20, 1)
	writeRandomFile(t, source, "new", chunkSize+1, 2)
	byteCount, err := copyDirectory(t, source, receiver, nil)
	require.NoError(t, err)
	require.Equal(t, 20+chunkSize+1, byteCount)
	require.Equal(t, readFiles(t, vfs.Default, source), readFiles(t, disk.CrashClone(vfs.CrashCloneCfg{}), "/copy"))
}

func TestReceive_ResumesWithinFileAndReplacesDifferentContent(t *testing.T) {
	source, destination := t.TempDir(), t.TempDir()
	writeRandomFile(t, source, "a", 3*chunkSize, 1)
	writeRandomFile(t, source, "b", 100, 2)
	writeRandomFile(t, destination, "b", 100, 3)
	interrupted := NewReceiver(vfs.Default, destination, acceptFile)
	_, err := copyDirectory(t, source, interrupted, func(_ *pb.CheckpointResponse, byteCount int) error {
		if byteCount == 2*chunkSize {
			return io.ErrClosedPipe
		}
		return nil
	})
	require.ErrorIs(t, err, io.ErrClosedPipe)
	require.NotErrorAs(t, err, &DiskError{})

	byteCount, err := copyDirectory(t, source, NewReceiver(vfs.Default, destination, acceptFile), nil)
	require.NoError(t, err)
	require.Equal(t, chunkSize+100, byteCount)
	require.Equal(t, readFiles(t, vfs.Default, source), readFiles(t, vfs.Default, destination))
}

func TestReceive_ReportsErrors(t *testing.T) {
	source := t.TempDir()
	writeRandomFile(t, source, "a", 100, 1)
	newReceiver := func() *Receiver { return NewReceiver(vfs.NewMem(), "/copy", acceptFile) }
	_, err := copyDirectory(t, source, newReceiver(), func(response *pb.CheckpointResponse, _ int) error {
		if len(response.Data) > 0 {
			response.Data[7] ^= 1
		}
		return nil
	})
	require.ErrorContains(t, err, "checksum mismatch")

	_, err = copyDirectory(t, source, newReceiver(), func(response *pb.CheckpointResponse, _ int) error {
		response.Manifest = &pb.CheckpointManifest{Files: []*pb.CheckpointFile{{Name: "../a"}}}
		return nil
	})
	require.ErrorContains(t, err, "invalid file name")

	fullDisk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt {
			return syscall.ENOSPC
		}
		return nil
	}))
	_, err = copyDirectory(t, source, NewReceiver(fullDisk, "/copy", acceptFile), nil)
	require.ErrorAs(t, err, &DiskError{})
	require.ErrorIs(t, err, syscall.ENOSPC)
}

func TestReceive_DoesNotReuseAFileWhoseSyncFailed(t *testing.T) {
	source, disk := t.TempDir(), disktest.New()
	writeRandomFile(t, source, "table", 1000, 1)
	disk.FailNextSync("table")
	_, err := copyDirectory(t, source, NewReceiver(disk, "/copy", acceptFile), nil)
	require.ErrorIs(t, err, syscall.EIO)
	_, err = copyDirectory(t, source, NewReceiver(disk, "/copy", acceptFile), nil)
	require.NoError(t, err)
	require.Equal(t, readFiles(t, vfs.Default, source), readFiles(t, disk.LosePower(t), "/copy"))
}

func acceptFile(string) error { return nil }
