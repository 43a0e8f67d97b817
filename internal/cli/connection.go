package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"outstep/internal/cli/client"
	"outstep/internal/cli/localcluster"
	"outstep/internal/rpc/api"
	"outstep/internal/rpc/transport"
	"outstep/internal/world"
	"outstep/internal/world/settings"
)

const (
	defaultDataDirectory = "outstep-data"
	serversVariable      = "OUTSTEP_SERVERS"
)

// serversFlag is a comma-separated list of addresses.
type serversFlag string

func (flag *serversFlag) register(command *cobra.Command) {
	command.Flags().StringVar((*string)(flag), "servers", os.Getenv(serversVariable),
		"the cluster's servers, as `HOST:PORT,...` (or $"+serversVariable+")")
}

func (flag serversFlag) parseAddresses() ([]string, error) {
	addresses := strings.Fields(strings.ReplaceAll(string(flag), ",", " "))
	return addresses, checkAddresses("servers", addresses...)
}

// connectionFlags selects the cluster of a client command.
type connectionFlags struct {
	servers       serversFlag
	dataDirectory string
	timeout       time.Duration
	security      securityFlags
	// listen is the address of the first temporary server, and origins applies to all. Only dashboard sets them.
	listen  string
	origins originsFlag
	// createsDirectory permits a new data directory, which gets shardCount shards. Only restore sets them.
	createsDirectory bool
	shardCount       int
	// archive, if set, replaces the cluster. See registerArchive.
	archive archiveFlag
	// serverArchive is that of the temporary servers. Only delete sets it.
	serverArchive archiveFlag

	// serversClient is the client for --servers. It lasts as long as the command, and so do the addresses it learns.
	serversClient *client.Client
}

func (flags *connectionFlags) register(command *cobra.Command) {
	flags.registerServers(command)
	command.Flags().StringVar(&flags.dataDirectory, "data-dir", "",
		"use the data directory `DIR` of an outstep run (default "+defaultDataDirectory+", without --servers)")
	command.MarkFlagsMutuallyExclusive("servers", "data-dir")
}

// registerServers is register without --data-dir.
func (flags *connectionFlags) registerServers(command *cobra.Command) {
	flags.servers.register(command)
	command.Flags().DurationVar(&flags.timeout, "timeout", client.DefaultTimeout,
		"give up when no server has answered for this long")
	flags.security.register(command)
}

type connection struct {
	*client.Client
	// isTemporary is true if the servers were started for this command, without workers.
	isTemporary bool
	// generatedToken is empty if the user supplied the token, or the cluster has none.
	generatedToken string
}

// useConnection calls use with a client. The servers of a data directory run at least until use returns.
func (flags *connectionFlags) useConnection(ctx context.Context, use func(context.Context, connection) error) error {
	if flags.serversClient != nil {
		return use(ctx, connection{Client: flags.serversClient})
	}
	security, err := flags.security.loadSecurity()
	if err != nil {
		return err
	}
	if flags.dataDirectory == "" && flags.servers != "" {
		addresses, err := flags.servers.parseAddresses()
		if err != nil {
			return err
		}
		flags.serversClient, err = flags.newClient(addresses, security)
		if err != nil {
			return err
		}
		flags.serversClient.FollowServers(ctx)
		return use(ctx, connection{Client: flags.serversClient})
	}
	attachment, err := flags.attachDirectory(ctx, security.Token == "")
	if err != nil {
		return err
	}
	defer attachment.Close(getAbortContext(ctx))
	opened := connection{generatedToken: attachment.GeneratedToken}
	security.OverrideToken(opened.generatedToken)
	if attachment.Cluster != nil {
		ctx, opened.isTemporary = attachment.Cluster.WatchFailure(ctx), true
	}
	opened.Client, err = flags.newClient(attachment.ServerAddresses, security)
	if err != nil {
		return err
	}
	return use(ctx, opened)
}

func (flags *connectionFlags) newClient(addresses []string, security transport.Security) (*client.Client, error) {
	created, err := client.New(addresses, security)
	if err != nil {
		return nil, inputError{err}
	}
	created.Timeout = flags.timeout
	created.RequireSameVersion()
	return created, nil
}

func (flags *connectionFlags) attachDirectory(
	ctx context.Context, generateToken bool,
) (*localcluster.Attachment, error) {
	attach := localcluster.Attach
	if flags.createsDirectory {
		attach = localcluster.CreateOrAttach
	}
	attachment, err := attach(ctx, localcluster.Config{
		Directory: cmp.Or(flags.dataDirectory, defaultDataDirectory),
		Listen:    flags.listen, ShardCount: flags.shardCount,
		SecurityFlags: flags.security.formatArguments(), GenerateToken: generateToken,
		ServerFlags: append(flags.origins.formatArguments(), flags.serverArchive.formatArguments()...),
	})
	if errors.Is(err, localcluster.ErrNoCluster) {
		err = newInputError("%w; pass --data-dir or --servers", err)
	}
	return attachment, err
}

// openRun is a connection, and the status of a run when the command began.
type openRun struct {
	connection
	*api.RunStatus
}

func (flags *connectionFlags) useRun(
	ctx context.Context, reference api.RunReference, use func(context.Context, openRun) error,
) error {
	if err := settings.ValidateRunName(reference.ID); err != nil {
		return inputError{err}
	}
	useConnection := flags.useConnection
	if flags.archive.bucket != nil {
		useConnection = func(ctx context.Context, use func(context.Context, connection) error) error {
			return flags.useArchivedRun(ctx, reference.ID, use)
		}
	}
	return useConnection(ctx, func(ctx context.Context, opened connection) error {
		status, err := opened.GetRun(ctx, reference)
		if err != nil {
			return err
		}
		return use(ctx, openRun{opened, status})
	})
}

// bindRun makes command connect to a cluster and call execute with the run that its first argument names.
func bindRun(command *cobra.Command, execute func(context.Context, openRun) error) *cobra.Command {
	return new(connectionFlags).bindRun(command, execute)
}

func (flags *connectionFlags) bindRun(
	command *cobra.Command, execute func(context.Context, openRun) error,
) *cobra.Command {
	flags.register(command)
	command.ValidArgsFunction = cobra.NoFileCompletions
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.useRun(command.Context(), api.RunReference{ID: arguments[0]}, execute)
	}
	return command
}

func findAgent(ids []string, id string) (world.AgentIndex, error) {
	index, found := slices.BinarySearch(ids, id)
	if !found {
		return 0, fmt.Errorf("the run has no agent %q", id)
	}
	return world.AgentIndex(index), nil
}
