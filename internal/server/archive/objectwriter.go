package archive

import (
	"bytes"
	"context"

	"github.com/cespare/xxhash/v2"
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
	// onObject, unless nil, is called with each finished object.
	onObject func(content []byte) error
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
	if writer.onObject != nil {
		if err := writer.onObject(content); err != nil {
			return err
		}
	}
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

func newRecordWriter(objects *objectWriter) *recordWriter {
	writer := &recordWriter{objects: objects}
	objects.onObject = writer.locateBlocks
	return writer
}

// locateBlocks completes the blocks of the last range.
func (writer *recordWriter) locateBlocks(content []byte) error {
	file, err := backupfile.NewReader(bytes.NewReader(content))
	if err != nil {
		return err
	}
	for _, block := range writer.ranges[len(writer.ranges)-1].GetBlocks() {
		payload, err := file.ReadPayload()
		if err != nil {
			return err
		}
		block.Size, block.Checksum = int32(len(payload)), xxhash.Sum64(payload)
		block.Offset = int32(file.GetPayloadEnd()) - block.Size
	}
	return nil
}

func (writer *recordWriter) writeRecord(key world.AgentStep, encoded []byte) error {
	step, agent := int32(key.Step), int32(key.Agent)
	if len(writer.ranges) == len(writer.objects.keys) {
		writer.ranges = append(writer.ranges, &pb.ArchivedRecords{FirstStep: step, FirstAgent: agent})
	}
	object := writer.ranges[len(writer.ranges)-1]
	if len(writer.block.Records) == 0 {
		object.Blocks = append(object.Blocks, &pb.ArchivedBlock{FirstStep: step, FirstAgent: agent})
	}
	block := object.Blocks[len(object.Blocks)-1]
	object.LastStep, block.LastStep, block.LastAgent = step, step, agent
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
