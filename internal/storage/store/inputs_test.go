package store

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/storage/datadir"
	"outstep/internal/world"
)

func makePutInputs(firstIndex int32, inputs ...*pb.ExternalInput) *pb.Command {
	put := &pb.PutInputs{RunUid: uint64(testUID), FirstIndex: firstIndex, Inputs: inputs}
	return &pb.Command{Kind: &pb.Command_PutInputs{PutInputs: put}}
}

func openWithInputs(t *testing.T) *Store {
	store := openWithEveryPrefix(t)
	applyCommands(t, store,
		makePutInputs(0, &pb.ExternalInput{Agent: "a", Step: 7},
			&pb.ExternalInput{Step: 6, RequestId: proto.Uint64(9)}),
		makePutInputs(1, &pb.ExternalInput{Agent: "repeated", Step: 7}),
		makePutInputs(2, &pb.ExternalInput{Agent: "a", Step: 6}, &pb.ExternalInput{Agent: "ab", Step: 1}))
	require.NoError(t, store.Flush())
	return store
}

func selectDueInputs(step int32, cursor *pb.InputCursor) *pb.ReadInputsRequest {
	return pb.NewDueInputsRequest(testUID, 0, 0, &pb.DueInputSelection{Agent: "a", Step: step, Cursor: cursor})
}

// inputReads has one read of each index, with the key on which it depends.
var inputReads = []struct {
	request  *pb.ReadInputsRequest
	expected string
	key      []byte
}{
	{
		&pb.ReadInputsRequest{RunUid: uint64(testUID), Selection: &pb.ReadInputsRequest_FirstIndex{FirstIndex: 1}},
		"1:@6 2:a@6 3:ab@1 ", makeInputKey(testUID, 3),
	},
	{
		&pb.ReadInputsRequest{RunUid: uint64(testUID), Selection: &pb.ReadInputsRequest_RequestId{RequestId: 9}},
		"1:@6 ", makeInputRequestKey(testUID, 9),
	},
	{selectDueInputs(7, nil), "1:@6 2:a@6 0:a@7 ", makeAgentInputKey(testUID, "a", world.InputKey{Step: 7})},
	{
		&pb.ReadInputsRequest{RunUid: uint64(testUID), Selection: &pb.ReadInputsRequest_Recipients{
			Recipients: &pb.RecipientSelection{FirstStep: 2, LastStep: 6},
		}},
		"0:ab@2 0:@6 0:a@6 ", makeRecipientKey(testUID, 6, "a"),
	},
}

func describeInputs(store *Store, request *pb.ReadInputsRequest) (text string, err error) {
	list, err := store.ReadInputs(request)
	for _, input := range list.GetInputs() {
		text += fmt.Sprintf("%d:%s@%d ", input.GetIndex(), input.GetAgent(), input.GetStep())
	}
	return text, err
}

func requireInputs(t *testing.T, store *Store, request *pb.ReadInputsRequest, expected string) {
	actual, err := describeInputs(store, request)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestReadInputs_FollowsTheCursorAndRefusesAShorterList(t *testing.T) {
	store := openWithInputs(t)
	requireInputs(t, store, selectDueInputs(5, nil), "")
	requireInputs(t, store, selectDueInputs(6, &pb.InputCursor{Step: 6, Index: 2}), "2:a@6 ")
	requireInputs(t, store, selectDueInputs(7, &pb.InputCursor{BirthStep: 6}), "2:a@6 0:a@7 ")
	request := selectDueInputs(7, nil)
	request.MinCount = 5
	_, err := store.ReadInputs(request)
	require.ErrorIs(t, err, errInputsNotApplied)
	request.MinCount, request.Generation = 4, 2
	_, err = store.ReadInputs(request)
	require.Error(t, err)

	emptied := openWithEveryPrefix(t)
	applyCommands(t, emptied, makePutInputs(9), makePutInputs(9), makePutInputs(9))
	for _, dropping := range []*Store{store, emptied} {
		applyCommands(t, dropping, makeDrop(testUID))
		require.NoError(t, dropping.Flush())
		require.NoError(t, dropping.ReclaimDisk())
	}
	require.Equal(t, readAllKeys(t, emptied), readAllKeys(t, store))
}

func TestReadInputs_PagesCoverTheList(t *testing.T) {
	store, count := openWithEveryPrefix(t), int32(2*inputPageBytes/world.MaxInputBodyBytes)
	input := &pb.ExternalInput{Step: 9, Body: bytes.Repeat([]byte("1"), world.MaxInputBodyBytes)}
	for index := range count {
		applyCommands(t, store, makePutInputs(index, input))
	}
	selection, pageCount := new(pb.ReadInputsRequest_FirstIndex), 0
	for isTruncated := true; isTruncated; pageCount++ {
		page, err := store.ReadInputs(&pb.ReadInputsRequest{RunUid: uint64(testUID), Selection: selection})
		require.NoError(t, err)
		require.Equal(t, selection.FirstIndex, page.GetInputs()[0].GetIndex())
		selection.FirstIndex, isTruncated = selection.FirstIndex+int32(len(page.GetInputs())), page.GetIsTruncated()
	}
	require.Equal(t, count, selection.FirstIndex)
	require.Equal(t, 3, pageCount)
}

func TestReadInputs_FindsAndRepairsEachMissingKey(t *testing.T) {
	for _, read := range inputReads {
		store := openWithInputs(t)
		requireInputs(t, store, read.request, read.expected)
		require.NoError(t, store.database.Delete(read.key, pebble.NoSync))
		_, err := store.ReadInputs(read.request)
		require.ErrorIs(t, err, datadir.ErrCorrupt)
		requireRepair(t, store, openWithInputs(t))
		requireInputs(t, store, read.request, read.expected)
	}
}

func TestReadInputs_OmitsNoInputThatIsLostTogetherWithItsDigest(t *testing.T) {
	for index, read := range inputReads {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			store := openWithInputs(t)
			loseBucket(t, store, read.key)
			_, err := store.ReadInputs(read.request)
			require.ErrorIs(t, err, datadir.ErrCorrupt)
			requireRepair(t, store, openWithInputs(t))
			requireInputs(t, store, read.request, read.expected)
		})
	}
}

func TestApply_KeepsEveryInputOfABatchWhileTheClocksLackARecord(t *testing.T) {
	store, peer := openWithEveryPrefix(t), openWithEveryPrefix(t)
	deleteRecords(t, store, testUID, world.AgentStep{Agent: 1, Step: 5})
	require.NoError(t, store.Close())
	store = openStore(t, store.config)
	input := &pb.ExternalInput{Agent: "a", Step: 7}
	for _, replica := range []*Store{store, peer} {
		applyCommands(t, replica, makePutInputs(0, input), makePutInputs(1, input), makePutInputs(2, input))
		requireInputs(t, replica, selectDueInputs(7, nil), "0:a@7 1:a@7 2:a@7 ")
	}
	requireRepair(t, store, peer)
}
