package backup

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/backupfile"
	"outstep/internal/world"
)

// newForkSource returns a fork at step 1 with lookahead 1, in which agents b and c each send two messages at step 2.
func newForkSource() *memorySource {
	source := newMemorySource()
	source.run.Spec.FirstStep, source.run.Spec.Lookahead, source.records = 1, 1, nil
	for index := range int32(9) {
		source.addRecord(index%3, 1+index/3)
		record := &source.records[index]
		record.Public.Step, record.Private.Step = record.Step, record.Step
		if record.Step == 2 && record.Agent > 0 {
			record.Send = record.Send.AppendMessage(0, []byte("1")).AppendMessage(0, []byte("2"))
		}
	}
	return source
}

func TestTheReaderRefusesImpossibleMessages(t *testing.T) {
	var source *memorySource
	var carried *pb.Message
	readFork := func(corrupt func()) error {
		source, carried = newForkSource(), &pb.Message{Key: &pb.MailboxKey{Step: 1}, From: "z", Body: []byte("1")}
		corrupt()
		blocks := source.buildBlocks()
		blocks[0].GetHeader().MinStep, blocks[3].GetTrailer().Run = 3, source.run
		list := &pb.MessageList{Messages: []*pb.Message{carried}}
		return readBlocks(slices.Insert(blocks, 2,
			&pb.BackupBlock{Kind: &pb.BackupBlock_CarriedMessages{CarriedMessages: list}}))
	}
	setBody := func(body string) func() {
		return func() { source.records[4].Send = world.SentMessages{}.AppendMessage(0, []byte(body)) }
	}
	// setBacklog changes the call of agent a at step 2 for a carried message, and else at step 3.
	setBacklog := func(step, sender, sendIndex int32) func() {
		key := &pb.MailboxKey{Step: step, Sender: sender, SendIndex: sendIndex}
		return func() { source.records[3*min(step, 2)].InboxBacklog = key.GetMessageKey() }
	}
	require.NoError(t, readFork(func() {}))
	for _, testCase := range []struct {
		expected string
		corrupt  func()
	}{
		{"compact JSON", setBody(`{"a"`)},
		{"compact JSON", setBody("[1,\n2]")},
		{"compact JSON", setBody("\"\xff\"")},
		{"compact JSON", func() { carried.Body = []byte("1}") }},
		{"bytes of from", func() { carried.From = "" }},
		{"inbox backlog", setBacklog(2, 2, 1)},
		{"inbox backlog", setBacklog(1, 1000, 0)},
		{"inbox backlog", setBacklog(3, 0, 0)},
		{"inbox backlog", setBacklog(2, 3, 0)},
		{"inbox backlog", setBacklog(2, 2, world.MaxSendCount)},
		{"inbox backlog", setBacklog(1, 1000, 1)},
		{"inbox backlog", func() {
			setBacklog(1, 1000, 0)()
			source.records[6].InboxBacklog = source.records[3].InboxBacklog
		}},
		{"counter_names", func() { source.records[3].ZeroCounters = 1 }},
	} {
		err := readFork(testCase.corrupt)
		require.ErrorContains(t, err, testCase.expected)
		require.ErrorIs(t, err, backupfile.ErrInvalid)
	}
}
