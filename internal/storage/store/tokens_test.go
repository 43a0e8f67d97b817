package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func makePutToken(id uint64) *pb.Command {
	return &pb.Command{Kind: &pb.Command_PutToken{PutToken: &pb.Token{Id: id, Role: pb.Role_ROLE_READ}}}
}

func TestADelayedCommandDoesNotRestoreARevokedToken(t *testing.T) {
	store := openStore(t, makeStrictConfig(t))
	revoke := &pb.Command{Kind: &pb.Command_RevokeToken{RevokeToken: 1}}
	for _, commands := range [][]*pb.Command{{makePutToken(1), makePutToken(2), revoke}, {makePutToken(1)}, {revoke}} {
		applyCommands(t, store, commands...)
		list, err := store.ListTokens()
		require.NoError(t, err)
		require.Equal(t, []uint64{1}, list.GetRevokedIds())
		require.Len(t, list.GetTokens(), 1)
		require.EqualValues(t, 2, list.GetTokens()[0].GetId())
		require.NoError(t, verifyContent(store))
	}
}
