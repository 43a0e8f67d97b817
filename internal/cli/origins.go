package cli

import (
	"github.com/spf13/cobra"

	"outstep/internal/server/httpapi"
)

// originsFlag holds the values of --allow-origin, as browsers spell them.
type originsFlag []string

func (origins *originsFlag) register(command *cobra.Command) {
	command.Flags().Func("allow-origin", "let web pages of the origin `URL` call the API with a token (repeatable)",
		func(address string) error {
			origin, err := httpapi.ParseOrigin(address)
			*origins = append(*origins, origin)
			return err
		})
}

// formatArguments returns the flags for a child server.
func (origins originsFlag) formatArguments() (arguments []string) {
	for _, origin := range origins {
		arguments = append(arguments, "--allow-origin="+origin)
	}
	return arguments
}
