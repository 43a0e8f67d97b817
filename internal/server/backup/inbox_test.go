package backup

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/backupfile"
	"outstep/internal/world"
)

const floodAgentCount = 12

// floodBackup is a fork at step 2 with lookahead 2, whose messages all go to agent 0. It carries 1,500 messages of
// step 1 and 1,000 of step 2. Each of the other agents sends 100 at steps 3 and 6.
type floodBackup struct {
	*memorySource
	carried []*pb.Message
}

func newFloodBackup() *floodBackup {
	backup := &floodBackup{memorySource: newMemorySource()}
	spec := backup.run.Spec
	spec.AgentCount, spec.FirstStep, spec.Steps, spec.Lookahead = floodAgentCount, 2, 9, 2
	backup.ids, backup.records = nil, nil
	for agent := range floodAgentCount {
		backup.ids = append(backup.ids, string(rune('a'+agent)))
	}
	for ordinal := range int32(2500) {
		key := &pb.MailboxKey{Step: 1 + ordinal/1500, Sender: ordinal}
		backup.carried = append(backup.carried, &pb.Message{Key: key, From: "z", Body: []byte("1")})
	}
	for step := world.Step(2); step <= 9; step++ {
		for agent := range world.AgentIndex(floodAgentCount) {
			record := newRecord(agent, step, world.Position{})
			record.Public.Step, record.Private.Step = step, step
			if agent > 0 && (step == 3 || step == 6) {
				record.Send = buildMessages(0, world.MaxSendCount)
			}
			backup.records = append(backup.records, record)
		}
	}
	backup.setBacklog(3, &pb.MailboxKey{Step: 1, Sender: 1000})
	backup.setBacklog(4, &pb.MailboxKey{Step: 2, Sender: 2000})
	backup.setBacklog(5, &pb.MailboxKey{Step: 3, Sender: 6})
	backup.setBacklog(8, &pb.MailboxKey{Step: 6, Sender: 11})
	return backup
}

func buildMessages(recipient world.AgentIndex, count int) (messages world.SentMessages) {
	for range count {
		messages = messages.AppendMessage(recipient, []byte("1"))
	}
	return messages
}

func (backup *floodBackup) getRecord(agent, step int) *world.Record {
	return &backup.records[(step-2)*floodAgentCount+agent]
}

func (backup *floodBackup) setBacklog(step int, key *pb.MailboxKey) {
	backup.getRecord(0, step).InboxBacklog = key.GetMessageKey()
}

// declareSleep makes step 4 of agent 0 idle, and sets the backlogs that follow if that step delivers nothing.
func (backup *floodBackup) declareSleep(wake world.Wake) {
	backup.getRecord(0, 3).Idle = world.IdlePeriod{SourceStep: 3, LastStep: 4, Wake: wake}
	*backup.getRecord(0, 4) = newSpan(*backup.getRecord(0, 3), 4, 4)
	backup.setBacklog(5, &pb.MailboxKey{Step: 2, Sender: 2000})
	backup.setBacklog(6, &pb.MailboxKey{Step: 3, Sender: 6})
}

func (backup *floodBackup) readBlocks() error {
	blocks := backup.buildBlocks()
	blocks[0].GetHeader().MinStep, blocks[3].GetTrailer().Run = 9, backup.run
	list := &pb.MessageList{Messages: backup.carried}
	return readBlocks(slices.Insert(blocks, 2,
		&pb.BackupBlock{Kind: &pb.BackupBlock_CarriedMessages{CarriedMessages: list}}))
}

func TestTheReaderAcceptsBacklogsThatMatchTheMessages(t *testing.T) {
	for name, change := range map[string]func(*floodBackup){
		"calls":                   func(*floodBackup) {},
		"period that never wakes": func(backup *floodBackup) { backup.declareSleep(world.WakeNever) },
		"exactly one full inbox": func(backup *floodBackup) {
			backup.getRecord(11, 6).Send = nil
			backup.setBacklog(8, nil)
		},
		"message to another agent": func(backup *floodBackup) {
			backup.getRecord(11, 6).Send = buildMessages(1, 1).AppendMessage(0, []byte("1"))
			backup.setBacklog(8, &pb.MailboxKey{Step: 6, Sender: 11, SendIndex: 1})
		},
	} {
		t.Run(name, func(t *testing.T) {
			backup := newFloodBackup()
			change(backup)
			require.NoError(t, backup.readBlocks())
		})
	}
}

func TestTheReaderRefusesBacklogsThatContradictTheMessages(t *testing.T) {
	for name, testCase := range map[string]struct {
		corrupt  func(*floodBackup)
		expected string
	}{
		"no carried messages": {
			func(backup *floodBackup) { backup.carried = nil },
			"step 3 of agent 0: the inbox backlog is message 0 of sender 1000 at step 1, " +
				"but the backup's messages imply none",
		},
		"truncated carried messages": {
			func(backup *floodBackup) { backup.carried = backup.carried[:2000] },
			"step 4 of agent 0: the inbox backlog",
		},
		"missing delivered message": {
			func(backup *floodBackup) { backup.carried = backup.carried[1:] }, "step 3 of agent 0: the inbox backlog",
		},
		"missing sent message": {
			func(backup *floodBackup) { backup.getRecord(11, 6).Send = nil }, "step 8 of agent 0: the inbox backlog",
		},
		"other recipient": {
			func(backup *floodBackup) { backup.getRecord(6, 3).Send = buildMessages(1, world.MaxSendCount) },
			"step 5 of agent 0: the inbox backlog",
		},
		"missing backlog": {
			func(backup *floodBackup) { backup.setBacklog(8, nil) },
			"step 8 of agent 0: the inbox backlog is none, " +
				"but the backup's messages imply message 0 of sender 11 at step 6",
		},
		"backlog behind the cursor of a span": {
			func(backup *floodBackup) { backup.declareSleep(world.WakeOnMessage) },
			"step 5 of agent 0: the inbox backlog",
		},
	} {
		t.Run(name, func(t *testing.T) {
			backup := newFloodBackup()
			testCase.corrupt(backup)
			err := backup.readBlocks()
			require.ErrorContains(t, err, testCase.expected)
			require.ErrorIs(t, err, backupfile.ErrInvalid)
		})
	}
}

func TestTheTrackerKeepsOneKeyForEachFullInboxOfUndeliveredMessages(t *testing.T) {
	const lookahead, stepCount = 4, 1004
	tracker := newInboxTracker(2, 0, lookahead)
	record := world.Record{Send: buildMessages(1, world.MaxSendCount)}
	for record.Step = 1; record.Step <= stepCount; record.Step++ {
		require.NoError(t, tracker.addRecord(&record))
	}
	require.EqualValues(t, 100_000, tracker.inboxes[1].dueCount)
	require.Len(t, tracker.backlogs[1], 99)
	require.Len(t, tracker.pending, lookahead*world.MaxSendCount)
}
