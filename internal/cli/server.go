package cli

import (
	"cmp"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"outstep/internal/cli/localcluster"
	"outstep/internal/logbuffer"
	"outstep/internal/server"
	"outstep/internal/storage/placement"
	"outstep/internal/storage/replica"
)

const (
	minServerCount = placement.MinReplicaCount
	// quorumRecoveryDelay exceeds the longest pause between a peer's connection attempts.
	quorumRecoveryDelay = 750 * time.Millisecond
)

var zonePattern = regexp.MustCompile(`^[!-~]{0,64}$`)

func init() { registerCommand(newServerCommand) }

func newServerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "server --id N --data-dir DIR --peers 1=HOST:PORT,2=HOST:PORT,3=HOST:PORT",
		Short: "Run one of the replicated servers",
		Long: `Run one of the replicated servers.

The same command line serves the first start, a restart, and a restart on an empty or restored disk.
An empty server only joins: outstep cluster init creates a cluster, and outstep cluster add extends one.
SIGTERM hands over leadership and stops.`,
		GroupID: groupCluster,
		Args:    cobra.NoArgs,
	}
	config := server.Config{ListenConfig: localcluster.GetListenConfig(), IsSupervised: localcluster.IsChild()}
	if !localcluster.IsChild() {
		config.QuorumRecoveryDelay = quorumRecoveryDelay
	}
	var security securityFlags
	security.register(command)
	(*originsFlag)(&config.AllowedOrigins).register(command)
	var archive archiveFlag
	archive.register(command, archiveWriteUsage+" (or $"+archiveVariable+")")
	flags := command.Flags()
	flags.Uint64Var(&config.NodeID, "id", 0, "this server's id `N` in --peers")
	flags.StringVar(&config.DataDirectory, "data-dir", "", "keep this server's replicas in `DIR`")
	flags.StringVar(&config.Listen, "listen", "", "listen on `HOST:PORT` (default: this server's address in --peers)")
	flags.IntVar(&config.ShardCount, "shards", 1, "use `N` replicated groups; fixed when the cluster is created")
	addReplicasFlag(command, &config.ReplicaCount)
	flags.StringVar(&config.Zone, "zone", "", "spread a shard's replicas over servers that differ in this `LABEL`")
	flags.DurationVar(&config.HealingDelay, "healing-delay", placement.DefaultHealingDelay,
		"rebuild the replicas of a server that has been down for this long; 0 means never")
	peers := flags.String("peers", "", "the cluster's servers, this one included, as `ID=HOST:PORT,...`")
	flags.Func("tuning", "", config.Tuning.Parse)
	flags.Lookup("tuning").Hidden = true
	requireFlags(command, "id", "data-dir", "peers")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if config.NodeID == 0 {
			return newInputError("--id must be at least 1, because 0 stands for an unknown leader; " +
				"add 1 to a zero-based index, or give a StatefulSet spec.ordinals.start: 1")
		}
		config.Peers, err = parsePeers(*peers)
		if err != nil {
			return err
		}
		if config.Peers[config.NodeID] == "" {
			return newInputError("--id %d is not listed in --peers", config.NodeID)
		}
		if config.DataDirectory == "" {
			return newInputError("--data-dir must not be empty")
		}
		if !zonePattern.MatchString(config.Zone) {
			return newInputError("--zone must be at most 64 printable ASCII characters without spaces, got %.80q",
				config.Zone)
		}
		if config.HealingDelay < 0 {
			return newInputError("--healing-delay must not be negative, got %v", config.HealingDelay)
		}
		config.Listen = cmp.Or(config.Listen, config.Peers[config.NodeID])
		config.Security, err = security.loadSecurity()
		if err := cmp.Or(err,
			checkAddresses("listen", config.Listen),
			checkRange("shards", config.ShardCount, 1, replica.MaxShardCount),
		); err != nil {
			return err
		}
		if len(config.AllowedOrigins) > 0 && config.Security.Token == "" {
			return newInputError("--allow-origin needs a token; set %s or --token-file", tokenVariable)
		}
		// A local cluster passes the flag on, and the temporary one of a reading command must not write the archive.
		if url := os.Getenv(archiveVariable); url != "" && archive.bucket == nil && !config.IsSupervised {
			if err := flags.Set("archive", url); err != nil {
				return newInputError("%s: %w", archiveVariable, err)
			}
		}
		config.Archive = archive.bucket
		config.SubmitScenario = newScenarioSubmitter(config.Peers[config.NodeID], config.Security)
		flushLog := logbuffer.Install()
		defer flushLog()
		return server.Run(command.Context(), config)
	}
	return command
}

// addReplicasFlag leaves replicaCount at 0 without the flag.
func addReplicasFlag(command *cobra.Command, replicaCount *int) {
	command.Flags().Func("replicas",
		"create each shard with `N` replicas, 3 or 5 (default 5 with five or more servers, else 3)",
		func(text string) (err error) {
			*replicaCount, err = parseReplicaCount(text)
			return err
		})
}

func parseReplicaCount(text string) (int, error) {
	if text != "3" && text != "5" {
		return 0, newInputError("the replica count must be 3 or 5, got %q", text)
	}
	return strconv.Atoi(text)
}

func parseServerID(text string) (uint64, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil || id == 0 || id > placement.MaxNodeID {
		return 0, newInputError("a server id must be an integer from 1 to %d, got %q", placement.MaxNodeID, text)
	}
	return id, nil
}

func parsePeers(list string) (map[uint64]string, error) {
	peers, err := parseServerList(list)
	if err != nil {
		return nil, newInputError("--peers: %w", err)
	}
	if len(peers) < minServerCount {
		return nil, newInputError("--peers must list at least %d servers, got %d", minServerCount, len(peers))
	}
	return peers, nil
}

// parseServerList parses ID=HOST:PORT,...
func parseServerList(list string) (map[uint64]string, error) {
	addresses, isListed := map[uint64]string{}, map[string]bool{}
	for entry := range strings.SplitSeq(list, ",") {
		idText, address, _ := strings.Cut(strings.TrimSpace(entry), "=")
		id, err := parseServerID(idText)
		if err != nil || checkAddresses("peers", address) != nil {
			return nil, newInputError("expected ID=HOST:PORT with a positive ID, got %q", entry)
		}
		if addresses[id] != "" || isListed[address] {
			return nil, newInputError("the id or the address of %q is listed twice", entry)
		}
		addresses[id], isListed[address] = address, true
	}
	return addresses, nil
}
