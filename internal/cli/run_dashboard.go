package cli

import (
	"context"
	"sync"
	"time"

	"outstep/internal/cli/client"
	"outstep/internal/rpc/transport"
)

// dashboardDelay exceeds the dashboard's polling interval, which is 1 s, or 2 s in a hidden tab.
const dashboardDelay = 3 * time.Second

// waitForDashboard lets a dashboard on any of the servers read the final status. Without one it returns at once.
func waitForDashboard(ctx context.Context, addresses []string, security transport.Security) {
	ctx, cancel := context.WithTimeout(ctx, dashboardDelay)
	defer cancel()
	var group sync.WaitGroup
	for _, address := range addresses {
		group.Go(func() {
			server, err := client.New([]string{address}, security)
			if err != nil {
				return
			}
			if cluster, err := server.GetCluster(ctx); err == nil && cluster.IsDashboardOpen {
				<-ctx.Done()
			}
		})
	}
	group.Wait()
}
