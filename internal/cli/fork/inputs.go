package fork

import (
	"context"

	"outstep/internal/cli/client"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// ScanInputs visits the origin's inputs that no call up to the snapshot's step has received.
func (snapshot *Snapshot) ScanInputs(
	ctx context.Context, cluster *client.Client, origin *api.RunStatus, visit func(world.ExternalInput) error,
) error {
	return cluster.ScanUndeliveredInputs(client.WithHistoryGuard(ctx, &snapshot.history), origin, snapshot.step, visit)
}
