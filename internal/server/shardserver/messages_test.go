package shardserver

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
)

func TestReplicaInMidStagingServesAllCarriedMessagesOrNone(t *testing.T) {
	const uid = testUID + 2
	create, batch := makeCreate(uid, 1), makeBatches(1)[0]
	create.GetCreateRun().FirstStep, batch.RunUid = 1, uid
	commands := []*pb.Command{create, makeStage(batch, 0, "ada")}
	for sender := range int32(2) {
		message := &pb.Message{Key: &pb.MailboxKey{Step: 1, Sender: sender}, From: "bo", Body: []byte("1")}
		stage := &pb.StageAgents{Batch: &pb.RecordBatch{RunUid: uid}, CarriedMessages: []*pb.Message{message}}
		commands = append(commands, &pb.Command{Kind: &pb.Command_StageAgents{StageAgents: stage}})
	}
	open := &pb.OpenRun{RunUid: uid, Generation: &pb.Generation{Id: 1, MinStep: 1}}
	commands = append(commands, &pb.Command{Kind: &pb.Command_OpenRun{OpenRun: open}})
	request := &pb.ReadMessagesRequest{Run: &pb.ShardRun{RunUid: uid}, Cursors: []*pb.MailboxKey{{}}, LastStep: 1}

	for appliedCount := range len(commands) + 1 {
		for _, hasQuorum := range []bool{true, false} {
			client, group := startService(t)
			group.commitElsewhere(t, commands[:appliedCount]...)
			require.NoError(t, group.WaitReadBarrier(t.Context()))
			group.commitElsewhere(t, commands[appliedCount:]...)
			if !hasQuorum {
				group.loseQuorum()
			}
			list, err := client.ReadMessages(t.Context(), request)
			if hasQuorum || appliedCount == len(commands) {
				require.NoError(t, err)
				require.Len(t, list.GetMessages(), 2, "%d applied commands", appliedCount)
			} else {
				require.Equal(t, codes.Unavailable, status.Code(err), "%d applied commands", appliedCount)
			}
		}
	}
}
