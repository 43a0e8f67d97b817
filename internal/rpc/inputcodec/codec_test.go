package inputcodec

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func buildIDs(prefix string, count int) []string {
	ids := make([]string, count)
	for index := range ids {
		ids[index] = fmt.Sprint(prefix, index)
	}
	return ids
}

func encodeInput(encoder *Encoder, uid world.RunUID, ids []string, agent world.AgentIndex, input Input) *pb.Input {
	return &pb.Input{States: encoder.AppendInput(nil, uid, ids, agent, input)}
}

// buildCrowd returns the input of agent 0, whose neighbors are agents 1 to neighborCount.
func buildCrowd(neighborCount int, public []byte) Input {
	input := Input{State: world.State{Public: &world.Value{Step: 3, Bytes: public}}}
	for index := range neighborCount {
		neighbor := world.Neighbor{Agent: world.AgentIndex(index + 1), State: input.State}
		input.Neighbors = append(input.Neighbors, neighbor)
	}
	return input
}

// Agent indexes are multiples of a power of two, so that they compete for cache entries.
func TestCodec_SessionRoundTrip(t *testing.T) {
	const agentCount, maxStride = 200, 512
	idTables := [][]string{buildIDs("a", agentCount*maxStride), buildIDs("é", agentCount*maxStride)}
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		stride := rapid.SampledFrom([]int{1, 64, maxStride}).Draw(t, "stride")
		runCount := rapid.IntRange(1, 3).Draw(t, "run count")
		coordinates := []int32{0, 0, 0, 5, world.MaxCoordinate - 1}
		encoder, decoder := NewEncoder(), NewDecoder()
		var expected, actual []Decoded
		for range 20 {
			uid := world.RunUID(1 + random.IntN(runCount))
			ids := idTables[uid%2]
			var states []*AgentState
			var agents []world.Neighbor
			for _, index := range random.Perm(agentCount)[:1+random.IntN(agentCount)] {
				state := &AgentState{
					Agent: world.AgentIndex(index * stride), ID: ids[index*stride],
					Public:   world.Value{Step: world.Step(random.IntN(3))},
					Position: world.Position{X: coordinates[random.IntN(5)], Y: coordinates[random.IntN(5)]},
				}
				if state.Public.Step > 0 {
					state.Public.Bytes = fmt.Appendf(nil, "[%d,%d,%d]", uid, index, state.Public.Step)
				}
				states = append(states, state)
				visible := world.State{Position: state.Position, Public: &state.Public}
				agents = append(agents, world.Neighbor{Agent: state.Agent, State: visible})
			}
			private := states[len(states)-1].Public
			input := Input{State: agents[0].State, Private: private, Neighbors: agents[1:]}
			encoder.SkipsTable = random.IntN(10) == 0
			encoded := encodeInput(encoder, uid, ids, agents[0].Agent, input)
			decoded, err := decoder.Decode(encoded)
			require.NoError(t, err)
			require.Greater(t, decoded.AllocatedBytes, len(encoded.States))
			expected = append(expected, Decoded{states[0], private, states[1:], Remote{}, decoded.AllocatedBytes})
			actual = append(actual, decoded)
		}
		// Comparing at the end also shows that a later input changes no earlier one.
		require.Equal(t, expected, actual)
	})
}

func TestEncode_SendsAKnownNeighborInTwoBytes(t *testing.T) {
	const neighborCount = 3000
	encoder, ids, input := NewEncoder(), buildIDs("agent", neighborCount+1), buildCrowd(neighborCount, []byte("true"))
	encodeInput(encoder, 1, ids, 0, input)
	require.InDelta(t, 2*neighborCount, len(encodeInput(encoder, 1, ids, 0, input).States), 32)
}

func TestCodec_ReusedRunTagMatchesNoOldEntry(t *testing.T) {
	encoder, decoder := NewEncoder(), NewDecoder()
	for uid := range world.RunUID(2*maxRunCount + 2) {
		// Only runs that share a tag use the same agents, so nothing evicts their entries.
		input, ids := buildCrowd(2*minCachedNeighborCount, nil), buildIDs(uid.String(), 2*minCachedNeighborCount+1)
		if uid%maxRunCount != 0 {
			input.Neighbors = input.Neighbors[minCachedNeighborCount:]
		}
		decoded, err := decoder.Decode(encodeInput(encoder, uid, ids, 0, input))
		require.NoError(t, err)
		require.Equal(t, ids[input.Neighbors[0].Agent], decoded.Neighbors[0].ID)
	}
}

func TestEncode_SendsValuesPastTheLimitByReference(t *testing.T) {
	const neighborCount = 2 * maxInlineBytesPerInput / world.MaxInlineBytes
	input := buildCrowd(neighborCount, bytes.Repeat([]byte("1"), world.MaxInlineBytes))
	encoded := encodeInput(NewEncoder(), 1, buildIDs("", neighborCount+1), 0, input)
	require.Less(t, len(encoded.States), maxInlineBytesPerInput+20*neighborCount)
	decoded, err := NewDecoder().Decode(encoded)
	require.NoError(t, err)
	require.Equal(t, *input.State.Public, decoded.Neighbors[0].Public)
	require.Equal(t, world.Value{Step: 3}, decoded.Neighbors[neighborCount-1].Public)
}

func TestDecode_RefusesEveryTruncation(t *testing.T) {
	input := buildCrowd(100, []byte("true"))
	encoded := encodeInput(NewEncoder(), 1, buildIDs("", 101), 0, input).States
	for size := range encoded {
		_, err := NewDecoder().Decode(&pb.Input{States: encoded[:size]})
		require.ErrorIs(t, err, ErrMalformed)
	}
}

func FuzzDecode(f *testing.F) {
	encoder := NewEncoder()
	encodeCrowd := func(neighborCount int) []byte {
		input := buildCrowd(neighborCount, []byte("1"))
		return encodeInput(encoder, 1, buildIDs("", neighborCount+1), 0, input).States
	}
	f.Add(encodeCrowd(0), encodeCrowd(2))
	f.Add(encodeCrowd(70), encodeCrowd(71))
	rules := world.Rules{Width: world.MaxCoordinate, Height: world.MaxCoordinate}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		decoder := NewDecoder()
		for _, encoded := range [][]byte{first, second} {
			decoded, err := decoder.Decode(&pb.Input{States: encoded})
			if err != nil {
				return
			}
			for _, state := range append(decoded.Neighbors, decoded.State) {
				require.True(t, rules.Contains(int64(state.Position.X), int64(state.Position.Y)))
			}
		}
	})
}
