package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
)

var errNotConfirmed = errors.New("not confirmed; nothing was changed")

// confirmFunc returns nil if an irreversible action may proceed.
type confirmFunc func(ctx context.Context, question string) error

// addConfirmation adds --yes to command. The returned function asks only if standard input is a terminal.
func addConfirmation(command *cobra.Command) confirmFunc {
	isConfirmed := command.Flags().BoolP("yes", "y", false, "do not ask for confirmation on a terminal")
	return func(ctx context.Context, question string) error {
		if *isConfirmed || !isTerminal(os.Stdin) {
			return nil
		}
		prompt := question + " [y/N] "
		command.PrintErr(prompt)
		if !isTerminal(command.ErrOrStderr()) {
			fmt.Fprint(os.Stdin, prompt) // with stderr redirected, the command would appear to hang
		}
		return readConfirmation(ctx)
	}
}

func readConfirmation(ctx context.Context) error {
	// A read from a terminal cannot be canceled; it ends with the process.
	answers := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n') // empty at EOF, which declines
		answers <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case answer := <-answers:
		if answer != "y" && answer != "yes" {
			return errNotConfirmed
		}
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
