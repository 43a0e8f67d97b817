package archive

import (
	"bytes"
	"context"

	"golang.org/x/sync/errgroup"

	"outstep/internal/pb"
	"outstep/internal/storage/backupfile"
	"outstep/internal/world"
)

const (
	// targetObjectBytes is the compressed size at which an object takes no further block.
	targetObjectBytes = 8 << 20
	// targetBlockBytes is below that of a backup, because a reader holds a block of each overlapping increment.
	targetBlockBytes = 256 << 10
	maxUploadCount   = 2
)

// objectWriter stores blocks as consecutive objects of one kind, each with the framing of a backup file.
type objectWriter struct {
	layout  layout
	prefix  string
	ctx     context.Context
	uploads *errgroup.Group
	keys    []string
	// file writes to content, and is nil between objects.
	file    *backupfile.Writer
	content *bytes.Buffer
}

func newObjectWriter(ctx context.Context, layout layout, run *pb.Run, kind string) *objectWriter {
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(maxUploadCount)
	return &objectWriter{layout: layout, prefix: formatObjectPrefix(run, kind), ctx: ctx, uploads: uploads}
}

func (writer *objectWriter) writeBlock(block *pb.BackupBlock) (err error) {
	if writer.file == nil {
		writer.content = new(bytes.Buffer)
		if writer.file, err = backupfile.NewWriter(writer.content); err != nil {
			return err
		}
	}
	if err := writer.file.WriteBlock(block); err != nil || writer.content.Len() < targetObjectBytes {
		return err
	}
	return writer.finishObject()
}

func (writer *objectWriter) finishObject() error {
	if err := writer.file.Finish(); err != nil {
		return err
	}
	content := writer.content.Bytes()
	key := writer.prefix + formatHash(content)
	writer.file, writer.keys = nil, append(writer.keys, key)
	writer.uploads.Go(func() error { return writer.layout.putObject(writer.ctx, key, content) })
	return context.Cause(writer.ctx)
}

// close returns the keys once all objects are stored. cause is the error, if any, that has ended the writing.
func (writer *objectWriter) close(cause error) ([]string, error) {
	if cause == nil && writer.file != nil {
		cause = writer.finishObject()
	}
	if err := writer.uploads.Wait(); err != nil {
		return nil, err
	}
	return writer.keys, cause
}

// recordWriter is an objectWriter for records in ascending order.
type recordWriter struct {
	objects *objectWriter
	block   pb.BackupBlock_Records
	// ranges has an element for each object, including the one that will get block.
	ranges    []*pb.ArchivedRecords
	byteCount int64
}

func (writer *recordWriter) writeRecord(key world.AgentStep, encoded []byte) error {
	if len(writer.ranges) == len(writer.objects.keys) {
		added := &pb.ArchivedRecords{FirstStep: int32(key.Step), FirstAgent: int32(key.Agent)}
		writer.ranges = append(writer.ranges, added)
	}
	writer.ranges[len(writer.ranges)-1].LastStep = int32(key.Step)
	writer.block.Records = append(writer.block.Records, encoded...)
	writer.byteCount += int64(len(encoded))
	if len(writer.block.Records) < targetBlockBytes {
		return nil
	}
	return writer.flushBlock()
}

func (writer *recordWriter) flushBlock() error {
	defer func() { writer.block.Records = writer.block.Records[:0] }()
	return writer.objects.writeBlock(&pb.BackupBlock{Kind: &writer.block})
}

func (writer *recordWriter) close(cause error) ([]*pb.ArchivedRecords, error) {
	if cause == nil && len(writer.block.Records) > 0 {
		cause = writer.flushBlock()
	}
	keys, err := writer.objects.close(cause)
	for index, key := range keys {
		writer.ranges[index].Key = key
	}
	return writer.ranges, err
}
