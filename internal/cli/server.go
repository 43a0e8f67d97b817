package cli

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"outstep/internal/cli/localcluster"
	"outstep/internal/server"
	"outstep/internal/storage/replica"
)

const minServerCount = 3

func init() { registerCommand(newServerCommand) }

func newServerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "server --id N --data-dir DIR --peers 1=HOST:PORT,2=HOST:PORT,3=HOST:PORT",
		Short: "Run one of the replicated servers",
		Long: `Run one of the replicated servers.

The same command line serves the first start, a restart, and a restart on an empty or restored disk.
SIGTERM hands over leadership and stops.`,
		GroupID: groupCluster,
		Args:    cobra.NoArgs,
	}
	config := server.Config{ListenConfig: localcluster.GetListenConfig()}
	var security securityFlags
	security.register(command)
	flags := command.Flags()
	flags.Uint64Var(&config.NodeID, "id", 0, "this server's id `N` in --peers")
	flags.StringVar(&config.DataDirectory, "data-dir", "", "keep this server's replicas in `DIR`")
	flags.StringVar(&config.Listen, "listen", "", "listen on `HOST:PORT` (default: this server's address in --peers)")
	flags.IntVar(&config.ShardCount, "shards", 1, "use `N` groups of three replicas; fixed when the cluster is created")
	peers := flags.String("peers", "", "every server, this one included, as `ID=HOST:PORT,...`")
	requireFlags(command, "id", "data-dir", "peers")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if config.Peers, err = parsePeers(*peers); err != nil {
			return err
		}
		if config.Peers[config.NodeID] == "" {
			return newInputError("--id %d is not listed in --peers", config.NodeID)
		}
		if config.DataDirectory == "" {
			return newInputError("--data-dir must not be empty")
		}
		config.Listen = cmp.Or(config.Listen, config.Peers[config.NodeID])
		config.Security, err = security.loadSecurity()
		if err := cmp.Or(err,
			checkAddresses("listen", config.Listen),
			checkRange("shards", config.ShardCount, 1, replica.MaxShardCount),
		); err != nil {
			return err
		}
		return server.Run(command.Context(), config)
	}
	return command
}

func parsePeers(list string) (map[uint64]string, error) {
	peers, isListed := map[uint64]string{}, map[string]bool{}
	for entry := range strings.SplitSeq(list, ",") {
		idText, address, _ := strings.Cut(strings.TrimSpace(entry), "=")
		id, err := strconv.ParseUint(idText, 10, 53) // exact in JSON
		if err != nil || id == 0 || checkAddresses("peers", address) != nil {
			return nil, newInputError("--peers: expected ID=HOST:PORT with a positive ID, got %q", entry)
		}
		if peers[id] != "" || isListed[address] {
			return nil, newInputError("--peers: the id or the address of %q is listed twice", entry)
		}
		peers[id], isListed[address] = address, true
	}
	if len(peers) < minServerCount {
		return nil, newInputError("--peers must list at least %d servers, got %d", minServerCount, len(peers))
	}
	return peers, nil
}
