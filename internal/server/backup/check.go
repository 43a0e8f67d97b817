package backup

import (
	"bytes"
	"io"

	"outstep/internal/pb"
	"outstep/internal/storage/backupfile"
	"outstep/internal/world"
)

// CheckFile makes every check of a restore on the size bytes of file, and returns its header.
func CheckFile(file io.ReaderAt, size int64) (*pb.BackupHeader, error) {
	reader, err := readUpToRecords(io.NewSectionReader(file, 0, size), func(*pb.Message) {})
	if err != nil {
		return nil, err
	}
	if err := reader.ReadRecords(func(*world.Record, []byte) error { return nil }); err != nil {
		return reader.Header, err
	}
	if _, err := reader.ReadTrailer(); err != nil {
		return reader.Header, err
	}
	return reader.Header, reader.CheckDigest(func(visit func(*pb.Message)) error {
		_, err := readUpToRecords(io.NewSectionReader(file, 0, size), visit)
		return err
	})
}

// CheckDigest follows ReadRecords, and compares the messages that a fork carries with the digest of its submission.
// scanMessages must visit them again: they precede the records in the file but follow them in the digest, and they may
// not fit in memory.
func (reader *Reader) CheckDigest(scanMessages func(visit func(*pb.Message)) error) error {
	if reader.digest == nil {
		return nil
	}
	err := scanMessages(func(message *pb.Message) {
		reader.digest.AddMessage(world.AgentIndex(message.GetKey().GetRecipient()), message.ConvertToInboxMessage())
	})
	if err == nil && !bytes.Equal(reader.digest.Sum(), reader.Header.GetRun().GetAgentsDigest()) {
		err = backupfile.NewInvalidError("the initial states and carried messages differ from those that were " +
			"submitted, so the fork has lost messages of its origin")
	}
	return err
}

func readUpToRecords(input io.Reader, visitMessage func(*pb.Message)) (*Reader, error) {
	file, err := backupfile.NewReader(input)
	if err != nil {
		return nil, err
	}
	reader, err := NewReader(func() (*pb.BackupBlock, error) {
		payload, err := file.ReadPayload()
		if err != nil {
			return nil, err
		}
		return backupfile.DecodeBlock(payload)
	})
	if err != nil {
		return nil, err
	}
	if err := reader.ReadIDs(func(world.AgentIndex, []string) error { return nil }); err != nil {
		return nil, err
	}
	if err := reader.ReadInputs(func([]*pb.ExternalInput) error { return nil }); err != nil {
		return nil, err
	}
	return reader, reader.ReadCarriedMessages(func(messages []*pb.Message) error {
		for _, message := range messages {
			visitMessage(message)
		}
		return nil
	})
}
