package lockstep_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/pb"
	"outstep/internal/world"
	"outstep/test/fixtures/referencerun"
)

// scriptedRun has lookahead 3. The agents a, b and c begin on one point, and c is in a room.
type scriptedRun struct {
	config   lockstep.Config
	steps    [][]world.Record
	requests map[string]world.Request // by id and step, such as "a1"
}

func encodeCoins(amount int64) world.Counters {
	return world.EncodeCounters(map[string]int64{"coins": amount})
}

func computeScriptedResult(call string, result lockstep.Result) lockstep.Result {
	switch call {
	case "a1":
		result.Idle = world.IdlePeriod{SourceStep: 1, LastStep: 99, Wake: world.WakeOnMessage}
	case "b1":
		path := world.Path{0, 0}.AppendMove(world.Position{}, world.Position{X: 50})
		result.Idle = world.IdlePeriod{SourceStep: 1, LastStep: 6, Wake: world.WakeNever, Path: path}
		result.Public = []byte("1")
	case "c2": // The reference does not limit the messages of one response.
		result.Send = slices.Repeat([]world.NamedMessage{{To: "b"}}, world.MaxInboxCount+1)
		result.Send = append(result.Send, []world.NamedMessage{{To: "a", Body: []byte("1")}, {To: "a"}}...)
		result.Attributes = &world.NamedAttributes{Room: "inn", Follows: []string{"b"}, Counters: encodeCoins(7)}
	}
	return result
}

func newScriptedRun(t *testing.T) *scriptedRun {
	run := &scriptedRun{requests: map[string]world.Request{}, config: lockstep.Config{
		Rules:  world.Rules{Width: 99, Height: 1, Radius: 5, MaxSpeed: 1, Lookahead: 3},
		Params: "0", ParamChanges: []*pb.ParamChange{{Step: 5, Params: "5"}, {Step: 7, Params: "7"}}, Concurrency: 1,
	}}
	run.config.Model = func(_ context.Context, _ world.AgentIndex, request *world.Request) (lockstep.Result, error) {
		call, copied := fmt.Sprint(request.Agent.ID, request.Step), *request
		copied.Neighbors, copied.Inbox = slices.Clone(request.Neighbors), slices.Clone(request.Inbox)
		run.requests[call] = copied
		return computeScriptedResult(call, lockstep.Result{Position: request.Agent.Position}), nil
	}
	snapshot := referencerun.NewSnapshot(run.config, 0, []world.Agent{
		{ID: "a", Attributes: &world.NamedAttributes{Counters: encodeCoins(2)}},
		{ID: "b"},
		{ID: "c", Attributes: &world.NamedAttributes{Room: "inn"}},
	})
	run.steps = append(run.steps, snapshot.BuildInitialRecords())
	for range 9 {
		next, records, err := snapshot.ComputeNext(t.Context())
		require.NoError(t, err)
		snapshot, run.steps = next, append(run.steps, records)
	}
	return run
}

func (run *scriptedRun) verifyRecords(ctx context.Context) error {
	verifier := lockstep.NewVerifier(run.config, []string{"a", "b", "c"})
	for _, record := range slices.Concat(run.steps[run.config.FirstStep:]...) {
		if err := verifier.AddRecord(ctx, &record); err != nil {
			return err
		}
	}
	return verifier.Finish(9)
}

func TestInputsWithRemoteEffects(t *testing.T) {
	run := newScriptedRun(t)
	for call, expected := range map[string]string{
		"c2": `params 0, [], 0 messages, {"coins":2}`,
		"c4": `params 0, [b], 0 messages, {"coins":2}`,
		"a1": `params 0, [b], 0 messages, {"coins":2}`,
		"a5": `params 5, [], 2 messages, {"coins":9}`,
		"a6": `params 5, [], 0 messages, {"coins":9}`,
		"b7": `params 7, [], 1000 messages, {"coins":9}`,
		"b8": `params 7, [], 1 messages, {"coins":9}`,
		"b9": `params 7, [], 0 messages, {"coins":9}`,
	} {
		request := run.requests[call]
		require.Equal(t, expected, fmt.Sprintf("params %s, %s, %d messages, %s", request.Params,
			lockstep.ListIDs(request.Neighbors), len(request.Inbox), request.Totals.AppendJSON(nil)), call)
	}
	require.Equal(t, []world.InboxMessage{{From: "c", Step: 2, Body: []byte("1")}, {From: "c", Step: 2}},
		run.requests["a5"].Inbox)
	require.Len(t, run.requests, 6+4+9)
	require.NoError(t, run.verifyRecords(t.Context()))
}

func TestVerifierNamesAWrongRemoteInput(t *testing.T) {
	for name, corrupt := range map[string]func(*world.Request){
		"lost message":     func(r *world.Request) { r.Inbox = r.Inbox[:1] },
		"repeated message": func(r *world.Request) { r.Inbox = append(r.Inbox, r.Inbox[1]) },
		"inbox order":      func(r *world.Request) { slices.Reverse(r.Inbox) },
		"sender":           func(r *world.Request) { r.Inbox[0].From = "b" },
		"stale totals":     func(r *world.Request) { r.Totals = encodeCoins(2) },
		"stale params":     func(r *world.Request) { r.Params = "0" },
		"lost attributes":  func(r *world.Request) { r.Agent.Attributes = nil },
		"ignored room":     func(r *world.Request) { r.Neighbors = []world.Agent{{ID: "c"}} },
	} {
		run := newScriptedRun(t)
		request := run.requests["a5"]
		corrupt(&request)
		run.config.Model, run.steps[5][0].InputDigest = nil, world.ComputeRequestDigest(&request)
		require.ErrorContains(t, run.verifyRecords(t.Context()), `agent "a" step 5: computed from an input`, name)
	}
}

func TestVerifierNamesAWrongRemoteEffect(t *testing.T) {
	encodeFollows := func(agent world.AgentIndex) world.Attributes {
		return world.EncodeAttributes([]byte("inn"), world.EncodeFollows([]world.AgentIndex{agent}), nil)
	}
	for expected, corrupt := range map[string]func(*scriptedRun){
		`"a" step 4: saved as a call`:                func(r *scriptedRun) { r.steps[4][0].IdleStepCount = 0 },
		`"a" step 5: saved as idle, but the message`: func(r *scriptedRun) { r.steps[5][0].IdleStepCount = 1 },
		`"b" step 3: move from (0, 0) to (50, 0)`:    func(r *scriptedRun) { r.config.Rules.Lookahead = 4 },
		`"b" step 7: saved inbox backlog is from`:    func(r *scriptedRun) { r.steps[7][1].InboxBacklog.SendIndex++ },
		`"b" step 8: saved inbox backlog is from`:    func(r *scriptedRun) { r.steps[8][1].InboxBacklog.Step = 2 },

		`began 1 steps earlier`:   func(r *scriptedRun) { r.steps[1][1].Idle.ElapsedStepCount = 1 },
		`idle step changes room`:  func(r *scriptedRun) { r.steps[3][0].Attributes = encodeFollows(1) },
		`idle step sends`:         func(r *scriptedRun) { r.steps[3][0].Send = world.SentMessages{0, 0} },
		`which does not exist`:    func(r *scriptedRun) { r.steps[2][2].Send = world.SentMessages{3, 0} },
		`is not another agent`:    func(r *scriptedRun) { r.steps[0][2].Attributes = encodeFollows(3) },
		`step 2: send differs`:    func(r *scriptedRun) { r.steps[2][2].Send = nil },
		`step 2: room differs`:    func(r *scriptedRun) { r.steps[2][2].Attributes = nil },
		`step 2: follows differs`: func(r *scriptedRun) { r.steps[2][2].Attributes = encodeFollows(0) },
		`counters differs`:        func(r *scriptedRun) { r.steps[2][2].Attributes = encodeFollows(1) },
	} {
		run := newScriptedRun(t)
		corrupt(run)
		require.ErrorContains(t, run.verifyRecords(t.Context()), expected)
	}
}

func TestVerifierOfAForkNeedsCarriedMessagesAndEarlierTotals(t *testing.T) {
	run := newScriptedRun(t)
	run.config.FirstStep = 2
	run.steps[2][1].Idle.Path = run.steps[1][1].Idle.Path[2:] // A first record has the rest of its path.
	require.ErrorContains(t, run.verifyRecords(t.Context()), `agent "c" step 3: computed from an input`)
	run.config.EarlierTotals = []world.Counters{encodeCoins(2), encodeCoins(2)}
	require.ErrorContains(t, run.verifyRecords(t.Context()), `agent "a" step 5: saved as a call`)
	for recipient, body := range run.steps[2][2].Send.All() {
		message := lockstep.Message{Recipient: recipient, From: "c", Body: body}
		message.Key.Step = 2
		run.config.CarriedMessages = append(run.config.CarriedMessages, message)
	}
	require.NoError(t, run.verifyRecords(t.Context()))
}

func TestVerifierSpillsMessageBodiesToAFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "bodies")
	verifyWithFile := func(openFlag, memoryLimit int) (content string, err error) {
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		file, err := os.OpenFile(path, openFlag, 0)
		require.NoError(t, err)
		defer file.Close()
		run := newScriptedRun(t)
		run.config.Bodies = lockstep.NewBodyStore(file, memoryLimit)
		err = run.verifyRecords(t.Context())
		written, _ := os.ReadFile(path)
		return string(written), err
	}
	content, err := verifyWithFile(os.O_RDWR, 0)
	require.NoError(t, err)
	require.Contains(t, content, "1")
	content, err = verifyWithFile(os.O_RDWR, 1<<20)
	require.NoError(t, err)
	require.Empty(t, content)
	_, err = verifyWithFile(os.O_RDONLY, 0)
	require.NoError(t, err, "a body that cannot be written stays in memory")
	_, err = verifyWithFile(os.O_WRONLY, 0)
	require.ErrorContains(t, err, "temporary file")
}

func TestRoomsAndFollowsMatchAPairwiseScan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const agentCount = 24
		drawInteger := func(limit int) int { return rapid.IntRange(0, limit-1).Draw(t, "integer") }
		rules := world.Rules{Radius: int64(drawInteger(9)), MaxNeighbors: drawInteger(4)}
		var grids [2]*lockstep.Grid
		var expected [2][]world.AgentIndex // the neighbors of agent 0
		for step := range grids {
			followed := world.AgentIndex(1 + drawInteger(agentCount-1))
			positions, attributes := make([]world.Position, agentCount), make([]world.Attributes, agentCount)
			var nearby []world.AgentIndex
			for agent := range world.AgentIndex(agentCount) {
				attributes[agent] = world.EncodeAttributes(make([]byte, drawInteger(3)), nil, nil)
				positions[agent].X = int32(drawInteger(20)) * int32(min(1, agent))
				if agent > 0 && int64(positions[agent].X) <= rules.Radius &&
					slices.Equal(attributes[agent], attributes[0]) {
					nearby = append(nearby, agent)
				}
			}
			slices.SortStableFunc(nearby, func(a, b world.AgentIndex) int {
				return int(positions[a].X - positions[b].X)
			})
			if rules.MaxNeighbors > 0 {
				nearby = nearby[:min(len(nearby), rules.MaxNeighbors)]
			}
			expected[step] = slices.Compact(slices.Sorted(slices.Values(append(nearby, followed))))
			room, _, _ := attributes[0].Split()
			attributes[0] = world.EncodeAttributes(room, world.EncodeFollows([]world.AgentIndex{followed}), nil)
			grids[step] = lockstep.NewGrid(rules, positions).WithAttributes(attributes)
			require.Equal(t, expected[step], grids[step].FindNeighbors(nil, 0))
		}
		test := lockstep.WakeTest{Previous: grids[0], Current: grids[1], HasNewPublic: make([]bool, agentCount)}
		_, wakes := test.FindCause(new(lockstep.NeighborBuffers), 0)
		isNew := func(agent world.AgentIndex) bool { return !slices.Contains(expected[0], agent) }
		require.Equal(t, slices.ContainsFunc(expected[1], isNew), wakes)
	})
}
