package client

import (
	"context"
	"slices"

	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

const (
	// minSplitRecords is the size from which a scan repays a request for the cluster's layout.
	minSplitRecords = 10_000
	// stripeAgents is the number of a shard's consecutive agents that one replica reads. With small records a stripe
	// covers many blocks of the store, and still fits into the read-ahead of a stream.
	stripeAgents = 1024
)

// scanPart is the share of a scan that one stream reads.
type scanPart struct {
	api.ScanRequest
	// server is asked first, unless it is "".
	server string
}

func (client *Client) splitScan(ctx context.Context, selection api.Selection, agentCount int) ([]scanPart, error) {
	recordCount := int64(selection.CountAgents(agentCount)) * int64(selection.LastStep-selection.FirstStep+1)
	if len(client.getServers()) == 1 || recordCount < minSplitRecords {
		return []scanPart{{ScanRequest: api.ScanRequest{Selection: selection}}}, nil
	}
	cluster, err := client.GetCluster(ctx)
	if err != nil {
		return nil, err
	}
	return assignParts(selection, agentCount, cluster, client.getServers()), nil
}

// assignParts spreads the shards over the servers that store them, so that a record crosses the network once. With
// fewer shards than servers, it divides each shard's agents into stripes that alternate among the replicas.
func assignParts(selection api.Selection, agentCount int, cluster *api.Cluster, servers []string) (parts []scanPart) {
	shardCount, stripeCount := len(cluster.Shards), 1
	stripeWidth := stripeAgents * shardCount
	if len(selection.Agents) == 0 {
		stripeCount = min(len(cluster.Shards[0].Replicas), 1+(len(servers)-1)/shardCount, 1+(agentCount-1)/stripeWidth)
	}
	loads := map[string]int{}
	for stripe := range stripeCount {
		request := api.ScanRequest{Selection: selection}
		for first := stripe * stripeWidth; stripeCount > 1 && first < agentCount; first += stripeCount * stripeWidth {
			end := min(first+stripeWidth, agentCount)
			request.Agents = append(request.Agents, api.AgentRange{world.AgentIndex(first), world.AgentIndex(end)})
		}
		shardsByServer := map[string][]int{}
		for _, shard := range cluster.Shards {
			candidates := listBestServers(cluster, shard, servers)
			server := slices.MinFunc(candidates, func(a, b string) int { return loads[a] - loads[b] })
			loads[server]++
			shardsByServer[server] = append(shardsByServer[server], shard.ID)
		}
		for server, shards := range shardsByServer {
			request.Shards = shards
			parts = append(parts, scanPart{request, server})
		}
	}
	return parts
}

// listBestServers returns the servers with a ready replica of shard, or else those not known to be unready, or else
// all.
func listBestServers(cluster *api.Cluster, shard api.Shard, servers []string) []string {
	var replicas, others []string
	for _, server := range servers {
		index := slices.IndexFunc(cluster.Nodes, func(node api.Node) bool { return node.Address == server })
		switch {
		case index >= 0 && !cluster.Nodes[index].Ready:
		case index >= 0 && slices.Contains(shard.Replicas, cluster.Nodes[index].ID):
			replicas = append(replicas, server)
		default:
			others = append(others, server)
		}
	}
	if len(replicas) > 0 {
		return replicas
	}
	if len(others) > 0 {
		return others
	}
	return servers
}
