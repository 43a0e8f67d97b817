package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"outstep/internal/rpc/api"
	"outstep/internal/world/settings"
)

func init() { registerCommand(newTokenCommand) }

func newTokenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "token COMMAND",
		Short:   "Create, list and revoke tokens that permit less than the cluster's own",
		GroupID: groupCluster,
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return command.Help() }, // See newClusterCommand.
	}
	command.AddCommand(newTokenCreateCommand(), newTokenListCommand(), newTokenRevokeCommand())
	return command
}

func newTokenCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "create --role read|input|write [--group NAME]", Short: "Print a new token, which cannot be shown again",
		Args: cobra.NoArgs,
	}
	var request api.TokenRequest
	command.Flags().StringVar(&request.Role, "role", "",
		"the `ROLE`: read; input, which also sends inputs; or write, which also submits and controls runs")
	command.Flags().Func("group", "limit the token to the runs of the group `NAME`", func(name string) error {
		request.Group = name
		return settings.ValidateGroupName(name) // An empty variable must not give a token for all runs.
	})
	requireFlags(command, "role")
	return bindClusterOrDirectory(command, func(ctx context.Context, opened connection) error {
		token, err := opened.CreateToken(ctx, request)
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), token.Text)
		}
		return err
	})
}

func newTokenListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the ids, roles and groups of the tokens", Args: cobra.NoArgs}
	asJSON := addJSONFlag(command)
	return bindClusterOrDirectory(command, func(ctx context.Context, opened connection) error {
		list, err := opened.ListTokens(ctx)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(command.OutOrStdout(), list)
		}
		rows := [][]string{{"ID", "ROLE", "GROUP", "CREATED"}}
		for _, token := range list.Tokens {
			group := cmp.Or(token.Group, "(all)")
			rows = append(rows, []string{token.ID, token.Role, group, token.CreateTime.Format(time.RFC3339)})
		}
		return printTable(command.OutOrStdout(), rows)
	})
}

func newTokenRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "revoke ID_OR_TOKEN", Short: "End a token's access and its open requests within 5 s",
		Args: cobra.ExactArgs(1),
	}
	return bindClusterOrDirectory(command, func(ctx context.Context, opened connection) error {
		argument := command.Flags().Arg(0)
		id, isValid := api.ParseTokenID(cmp.Or(api.FindTokenID(argument), argument))
		if !isValid {
			return newInputError("expected a token of `outstep token create`, or an id of `outstep token list`")
		}
		return opened.RevokeToken(ctx, id)
	})
}
