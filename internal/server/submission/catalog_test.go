package submission

import (
	"cmp"
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/pb"
	"outstep/internal/world"
)

const testShardCount = 2

// memoryCatalog holds one run. It applies concurrent proposals in a random order.
type memoryCatalog struct {
	// intercept, unless nil, may fail a proposal, or acknowledge it without applying it.
	intercept func(ctx context.Context, proposalCount int) (isApplied bool, err error)

	mutex         sync.Mutex
	entry         *pb.Run
	clocks        []int32
	progress      *pb.Progress
	proposalCount int
	generations   [testShardCount]uint64
}

func (catalog *memoryCatalog) PutRun(_ context.Context, entry *pb.Run, _ *pb.ControlCondition) (*pb.Run, error) {
	if catalog.entry == nil {
		catalog.clocks = slices.Repeat([]int32{-1}, int(entry.GetSpec().GetAgentCount()))
		catalog.progress = &pb.Progress{Usage: map[string]float64{}}
	}
	if !catalog.entry.IsVisible() {
		catalog.entry = entry
	}
	return catalog.entry, nil
}

func (catalog *memoryCatalog) UpdateRun(
	_ context.Context, _ world.RunUID, _ *pb.ControlCondition, edit func(*pb.Run) error,
) (*pb.Run, error) {
	entry := proto.CloneOf(catalog.entry)
	if err := edit(entry); err != nil {
		return nil, err
	}
	catalog.entry = entry
	return entry, nil
}

func (catalog *memoryCatalog) ReserveBudget(
	ctx context.Context, uid world.RunUID, edit func(*pb.Run, map[string]float64) error,
) (*pb.Run, error) {
	return catalog.UpdateRun(ctx, uid, nil, func(entry *pb.Run) error { return edit(entry, nil) })
}

func (catalog *memoryCatalog) AbandonRun(world.RunUID) {
	if !catalog.entry.IsVisible() {
		catalog.entry = nil
	}
}

func (catalog *memoryCatalog) Propose(ctx context.Context, shard int, command *pb.Command) (err error) {
	time.Sleep(rand.N(time.Second)) // in virtual time
	catalog.mutex.Lock()
	catalog.proposalCount++
	proposalCount := catalog.proposalCount
	catalog.mutex.Unlock()
	if catalog.intercept != nil {
		if isApplied, err := catalog.intercept(ctx, proposalCount); !isApplied {
			return err
		}
	}
	catalog.mutex.Lock()
	defer catalog.mutex.Unlock()
	catalog.generations[shard] = cmp.Or(catalog.generations[shard], command.GetOpenRun().GetGeneration().GetId())
	var record world.Record
	for batch := command.GetStageAgents().GetBatch().GetRecords(); len(batch) > 0; {
		batch, err = world.DecodeRecord(batch, &record)
		if err != nil || record.Agent.GetShard(testShardCount) != shard {
			return status.Errorf(codes.Internal, "shard %d got record %+v: %v", shard, record.AgentStep, err)
		}
		if catalog.clocks[record.Agent]+1 != int32(record.Step) {
			continue
		}
		catalog.clocks[record.Agent]++
		for _, usage := range record.Usage {
			catalog.progress.SavedSteps++
			catalog.progress.Usage[usage.Name] += usage.Amount
		}
	}
	return nil
}

func (catalog *memoryCatalog) GetProgress(context.Context, *pb.Run) (*pb.Progress, error) {
	catalog.progress.MinStep, catalog.progress.MaxStep = slices.Min(catalog.clocks), slices.Max(catalog.clocks)
	return catalog.progress, nil
}

func (catalog *memoryCatalog) GetShardLineage(_ context.Context, shard int, _ world.RunUID) (*pb.Progress, error) {
	return &pb.Progress{Generation: catalog.generations[shard]}, nil
}

func (*memoryCatalog) ScanCarriedMessages(context.Context, *pb.Run, func(*pb.Message)) error {
	return nil
}

func (catalog *memoryCatalog) GetShardCount() int { return testShardCount }

func newTestSpec(agentCount, stepCount int32) *pb.RunSpec {
	return &pb.RunSpec{
		AgentCount: agentCount, Steps: stepCount, Width: 1, Height: 1, MaxSkew: 1,
		Model: &pb.Model{Urls: []string{"http://127.0.0.1/step"}, Timeout: durationpb.New(time.Second)},
	}
}

// streamRequests returns a function that yields each request, and then io.EOF.
func streamRequests[Request any](requests ...*Request) func() (*Request, error) {
	return func() (request *Request, err error) {
		if len(requests) == 0 {
			return nil, io.EOF
		}
		request, requests = requests[0], requests[1:]
		return request, nil
	}
}
