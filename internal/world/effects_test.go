package world_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

var namedAttributes = world.NamedAttributes{
	Room: "café \"[", Follows: []string{"bo", "c{"},
	Counters: world.EncodeCounters(map[string]int64{"sick": 1, "zero": 0, "Zoo": -world.MaxCounterMagnitude}),
}

const attributesJSON = `"room":"café \"[","follows":["bo","c{"],"counters":{"Zoo":-549755813888,"sick":1}`

func TestRequestBytesWithRemoteEffects(t *testing.T) {
	request := world.Request{
		Run: "r", Seed: 1, Step: 9, Agent: world.Agent{ID: "ada", Attributes: &world.NamedAttributes{}},
		Neighbors: []world.Agent{{ID: "bo", Attributes: &namedAttributes}},
	}
	checkBody := func(attributes, suffix string) {
		expected := `{"run":"r","seed":1,"step":9,"agent":{"id":"ada","x":0,"y":0,"public":null,"private":null` +
			attributes + `},"neighbors":[{"id":"bo","x":0,"y":0,"public":null}]` + suffix + "}"
		require.Equal(t, expected, string(world.AppendRequest(nil, &request)))
		require.Equal(t, world.ComputeDigest([]byte(expected)), world.ComputeRequestDigest(&request))
	}
	checkBody("", "")
	request.HasLookahead = true
	checkBody("", `,"inbox":[],"totals":{}`)
	request.Agent.Attributes = &namedAttributes
	request.Totals = world.EncodeCounters(map[string]int64{"coins": world.MaxAgentCount * world.MaxCounterMagnitude})
	request.Inbox = []world.InboxMessage{{From: "bo", Step: 4, Body: []byte(`{"a":1.0,"a":2}`)}, {From: "ada", Step: 5}}
	checkBody(","+attributesJSON, `,"inbox":[{"from":"bo","step":4,"body":{"a":1.0,"a":2}},`+
		`{"from":"ada","step":5,"body":null}],"totals":{"coins":5497558138880000000}`)
}

func TestRecordWithRemoteEffectsRoundTrips(t *testing.T) {
	ids := world.AgentIDs{"ada", "bo", "bp", "c{"}
	attributes, err := namedAttributes.Encode(ids.FindIndex)
	require.NoError(t, err)
	require.Equal(t, &namedAttributes, attributes.ResolveIDs(ids.GetID))
	record := world.Record{
		AgentStep: world.AgentStep{Step: 9}, Attributes: attributes,
		Send:         world.SentMessages{}.AppendMessage(3, []byte("[]")).AppendMessage(0, nil),
		InboxBacklog: world.MessageKey{AgentStep: world.AgentStep{Agent: 2, Step: 5}, SendIndex: 99},
		ZeroCounters: 1<<63 | 2,
		Inputs: world.InputReceipt{
			RequiredCount: 300, Digest: 1 << 63,
			Backlog: world.InputCursor{InputKey: world.InputKey{Step: 7, Index: 299}, BirthStep: 8},
		},
		Idle: world.IdlePeriod{SourceStep: 9, LastStep: 12, ElapsedStepCount: 3, Wake: world.WakeOnMessage},
	}
	expected := `{"id":"ada","step":9,"x":0,"y":0,"public":null,"private":null,"output":null,` + attributesJSON +
		`,"send":[{"to":"c{","body":[]},{"to":"ada","body":null}]}`
	require.Equal(t, expected, string(world.AppendRecordJSON(nil, "ada", &record, ids)))

	encoded, decoded := world.AppendRecord(nil, &record), world.Record{}
	_, err = world.DecodeRecord(encoded, &decoded)
	require.NoError(t, err)
	require.Equal(t, record, decoded)
	for size := range encoded {
		_, err := world.DecodeRecord(encoded[:size], &decoded)
		require.ErrorIs(t, err, world.ErrMalformedRecord)
	}
	agents := []world.AgentIndex{0, 1, 300, world.MaxAgentCount - 1}
	require.Equal(t, agents, slices.Collect(world.EncodeFollows(agents).All()))
}

func TestTravelBeginsOneIdleStepBeforeTheLookahead(t *testing.T) {
	for _, test := range []struct {
		lookahead, elapsedStepCount, fastStep world.Step
		wake                                  world.Wake
		isLegal                               bool
	}{
		{0, 0, 9, world.WakeNever, false},
		{1, 0, 1, world.WakeNever, true},
		{2, 0, 1, world.WakeNever, true},
		{3, 0, 1, world.WakeNever, false},
		{3, 0, 2, world.WakeNever, true},
		{8, 4, 2, world.WakeNever, false},
		{8, 4, 3, world.WakeNever, true},
		{2, 0, 9, world.WakeOnChange, false},
		{2, 0, 9, world.WakeOnMessage, false},
	} {
		rules := world.Rules{Width: 99, Height: 99, MaxSpeed: 1, Lookahead: test.lookahead}
		period := world.IdlePeriod{
			SourceStep: 5, LastStep: 20, ElapsedStepCount: test.elapsedStepCount, Wake: test.wake,
			Path: make(world.Path, 2*(test.fastStep-1)).AppendMove(world.Position{}, world.Position{X: 2}),
		}
		require.Equal(t, test.isLegal, rules.CheckPath(world.Position{}, &period) == nil, "%+v", test)
	}
}

func TestMaxRecordValueBytesCoversAttributesAndMessages(t *testing.T) {
	amounts, follows := map[string]int64{}, make([]world.AgentIndex, world.MaxFollowCount)
	for index := range follows {
		amounts[fmt.Sprintf("%0*d", world.MaxCounterNameBytes, index%world.MaxCounterCount)] = world.MaxCounterMagnitude
		follows[index] = world.AgentIndex((index + 1) * (world.MaxAgentCount/world.MaxFollowCount - 1))
	}
	record := world.Record{Attributes: world.EncodeAttributes(
		make([]byte, world.MaxRoomBytes), world.EncodeFollows(follows), world.EncodeCounters(amounts))}
	for range world.MaxSendCount {
		record.Send = record.Send.AppendMessage(world.MaxAgentCount-1, make([]byte, world.MaxMessageBodyBytes))
	}
	require.NoError(t, record.ValidateSections(world.MaxAgentCount))
	require.GreaterOrEqual(t, world.Rules{Lookahead: 1}.GetMaxRecordValueBytes(),
		world.MaxPublicBytes+world.MaxPrivateBytes+world.MaxOutputBytes+len(record.Attributes)+len(record.Send))
}
