package daemon

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/tapseal/tapseal/core/node"
)

// A Command is a struct of flags, with the work that they configure.
type Command interface {
	Run(ctx context.Context) error
}

// ExitRetired is the exit status of a node that an amendment has retired. It tells a supervisor not to start the node again.
const ExitRetired = 3

// Main is the whole main function of a node's binary. It parses the command line into command, and runs
// the command until SIGINT or SIGTERM. It exits with status 2 if either step fails, or with ExitRetired.
func Main(name, description string, command Command) {
	parser := kong.Must(command, kong.Name(name), kong.Description(description), kong.Vars{"version": Version(name)})
	if _, err := parser.Parse(os.Args[1:]); err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v; see %[1]s --help\n", name, err)
		os.Exit(2)
	}
	if err := command.Run(UntilSignal()); err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", name, err)
		if errors.Is(err, node.ErrRetired) {
			os.Exit(ExitRetired)
		}
		os.Exit(2)
	}
}

// UntilSignal returns a context that ends at the first SIGINT or SIGTERM.
// A second signal ends the process at once.
func UntilSignal() context.Context {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	return ctx
}
