package fork

import (
	"bytes"
	"context"
	"fmt"
	"hash"
	"slices"
	"strings"

	"outstep/internal/cli/client"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// ListIDs returns, in order, every id that the origin has had up to the snapshot's step. With births, it reads the
// positions of all of those steps.
func (snapshot *Snapshot) ListIDs(
	ctx context.Context, cluster *client.Client, origin *api.RunStatus,
) (ids world.AgentIDs, err error) {
	if !origin.HasBirths() {
		for index := range snapshot.Agents {
			ids = append(ids, snapshot.Agents[index].ID)
		}
		return ids, nil
	}
	if ids, err = cluster.GetInheritedIDs(ctx, origin.RunReference); err != nil {
		return nil, err
	}
	selection := api.Selection{FirstStep: origin.FirstStep, LastStep: snapshot.step, Omitted: api.AllButPositions}
	ctx = client.WithHistoryGuard(ctx, &snapshot.history)
	err = cluster.ScanOpenRun(ctx, origin, selection, func(record *world.Record) error {
		if record.Step == origin.FirstStep || record.IsBirth() {
			ids = append(ids, string(record.ID))
		}
		return nil
	})
	slices.Sort(ids)
	return ids, err
}

func compareIDs(a, b world.Agent) int { return strings.Compare(a.ID, b.ID) }

// readPopulation fills a baseline of a run with births, whose agents may differ from those of the snapshot.
func (baseline *wakeBaseline) readPopulation(
	ctx context.Context, cluster *client.Client, run api.RunReference, selection api.Selection,
) error {
	var agents world.SortedAgents
	err := cluster.ScanRecords(ctx, run, selection, func(record *world.Record) error {
		agents = append(agents, world.Agent{
			ID: string(record.ID), Position: record.Position, Public: bytes.Clone(record.Public.Bytes),
			Attributes: slices.Clone(record.Attributes).ResolveIDs(nil),
		})
		return nil
	})
	for _, agent := range agents {
		baseline.ids, baseline.positions = append(baseline.ids, agent.ID), append(baseline.positions, agent.Position)
		baseline.publics = append(baseline.publics, agent.Public)
		baseline.attributes = append(baseline.attributes, encodeAttributes(agent.Attributes, agents))
	}
	return err
}

// encodeAttributes leaves out each followed id that agents lacks.
func encodeAttributes(named *world.NamedAttributes, agents world.SortedAgents) world.Attributes {
	if named == nil {
		return nil
	}
	var followed []world.AgentIndex
	for _, id := range named.Follows {
		if index, exists := agents.FindIndex(id); exists {
			followed = append(followed, index)
		}
	}
	return world.EncodeAttributes([]byte(named.Room), world.EncodeFollows(followed), named.Counters)
}

// hashPopulations is the part of computeDigest for a run with births.
func (baseline *wakeBaseline) hashPopulations(digest hash.Hash, agents []world.Agent) {
	for index, id := range baseline.ids {
		fmt.Fprintf(digest, "%x %d %d %x %x\n", id, baseline.positions[index].X, baseline.positions[index].Y,
			baseline.publics[index], []byte(baseline.attributes[index]))
	}
	for _, agent := range agents {
		fmt.Fprintf(digest, "%x %d %d\n", agent.ID, agent.Position.X, agent.Position.Y)
		hashPeriod(digest, agent)
	}
}
