package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
)

func TestIsDiscardableCommand_ExcludesRunsAndSteps(t *testing.T) {
	for command, expected := range map[*pb.Command]bool{
		{Kind: &pb.Command_SaveRecords{SaveRecords: &pb.SaveRecords{}}}: false,
		{Kind: &pb.Command_CreateRun{CreateRun: &pb.CreateRun{}}}:       false,
		{Kind: &pb.Command_StageAgents{StageAgents: &pb.StageAgents{}}}: false,
		{Kind: &pb.Command_OpenRun{OpenRun: &pb.OpenRun{}}}:             true,
		{}: true,
	} {
		encoded, err := proto.Marshal(command)
		require.NoError(t, err)
		require.Equal(t, expected, isDiscardableCommand(encoded), "%v", command)
	}
}
