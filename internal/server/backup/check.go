package backup

import (
	"bytes"
	"io"

	"outstep/internal/pb"
	"outstep/internal/storage/backupfile"
	"outstep/internal/world"
)

// CheckFile makes every check of a restore on the size bytes of file, and returns its header. It also compares the
// messages that a fork carries with the digest of its submission.
func CheckFile(file io.ReaderAt, size int64) (*pb.BackupHeader, error) {
	reader, ids, err := readUpToRecords(io.NewSectionReader(file, 0, size), func(*pb.Message) {})
	if err != nil {
		return nil, err
	}
	run := reader.Header.GetRun()
	digest := pb.NewAgentsDigest(run.GetSpec())
	err = reader.ReadRecords(func(record *world.Record, _ []byte) error {
		if record.Step == reader.cut.firstStep {
			digest.AddAgent(ids[record.Agent], record)
		}
		return nil
	})
	if err == nil {
		_, err = reader.ReadTrailer()
	}
	if err != nil || !run.GetSpec().CanCarryMessages() {
		return reader.Header, err
	}
	// The messages precede the records in the file but follow them in the digest, and they may not fit in memory.
	_, _, err = readUpToRecords(io.NewSectionReader(file, 0, size), func(message *pb.Message) {
		digest.AddMessage(world.AgentIndex(message.GetKey().GetRecipient()), message.ConvertToInboxMessage())
	})
	if err == nil && !bytes.Equal(digest.Sum(), run.GetAgentsDigest()) {
		err = backupfile.NewInvalidError("the initial states and carried messages differ from those that were " +
			"submitted, so the fork has lost messages of its origin")
	}
	return reader.Header, err
}

func readUpToRecords(input io.Reader, visitMessage func(*pb.Message)) (reader *Reader, ids []string, err error) {
	file, err := backupfile.NewReader(input)
	if err != nil {
		return nil, nil, err
	}
	reader, err = NewReader(func() (*pb.BackupBlock, error) {
		payload, err := file.ReadPayload()
		if err != nil {
			return nil, err
		}
		return backupfile.DecodeBlock(payload)
	})
	if err != nil {
		return nil, nil, err
	}
	err = reader.ReadIDs(func(_ world.AgentIndex, chunk []string) error {
		ids = append(ids, chunk...)
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	return reader, ids, reader.ReadCarriedMessages(func(messages []*pb.Message) error {
		for _, message := range messages {
			visitMessage(message)
		}
		return nil
	})
}
