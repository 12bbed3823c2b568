// Package cli has the commands of tapseal that inspectors and operators use. The lab's commands are in lab/commands.
//
// [Commands] lists them, and the kong library parses the command line into it. Most have a file of their own, in which
// a struct declares the flags, and its Run method calls the package that does the work and prints the result.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"reflect"

	"github.com/alecthomas/kong"

	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/internal/typed"
)

// Commands are the subcommands of tapseal that every build has.
type Commands struct {
	Standing   standingCmd   `cmd:"" group:"Asking" help:"Say whether the operator is in compliance, and what was not checked."`
	Report     reportCmd     `cmd:"" group:"Asking" help:"Write the report of a period, as one HTML page that prints."`
	Epochs     epochsCmd     `cmd:"" group:"Asking" help:"List the published epochs."`
	Challenges challengesCmd `cmd:"" group:"Asking" help:"List an epoch's challenges and their verdicts."`
	FollowUp   followUpCmd   `cmd:"" group:"Asking" help:"As the office, open further samples of a link."`
	Explain    explainCmd    `cmd:"" group:"Asking" help:"As the operator, find the exchange behind a challenge, where it was served, and where a replay differs."`
	Trace      traceCmd      `cmd:"" group:"Asking" help:"As the operator, say where a request spent its time."`
	Assurance  assuranceCmd  `cmd:"" group:"Asking" help:"Give an upper bound on bad output, from the verdicts of a range of epochs."`
	Odds       oddsCmd       `cmd:"" group:"Asking" help:"Work out how many samples are needed to catch a given share of bad output."`
	Findings   findingsCmd   `cmd:"" group:"Asking" help:"List mismatches, missed reveals, gaps, concealment, dissent, lazy checkers, and what is overdue or over budget."`
	Where      whereCmd      `cmd:"" group:"Asking" help:"Show where the failures are, by link or by model."`
	Case       caseCmd       `cmd:"" group:"Asking" help:"Open, answer, review or close a case."`
	Receipt    receiptCmd    `cmd:"" group:"Asking" help:"Check users' receipts."`

	Export exportCmd `cmd:"" group:"Evidence" help:"Write the signed dossier of a period, or the evidence bundle of a closed epoch."`
	Verify verifyCmd `cmd:"" group:"Evidence" help:"Check a dossier or a bundle, with no network. Exits 1 if it is unsound or unfinished, or proves a violation, and 3 if it leaves a claim unconfirmed."`

	Keys    keysCmd    `cmd:"" group:"Deploying" help:"Make one party's keys."`
	Accord  accordCmd  `cmd:"" group:"Deploying" help:"Assemble, check or amend the accord."`
	Size    sizeCmd    `cmd:"" group:"Deploying" help:"Work out the nodes, cores and disks that a load needs, and the checkers' engines."`
	Engine  engineCmd  `cmd:"" group:"Deploying" help:"Check that an inference server replays exactly, or make its profile."`
	Idle    idleCmd    `cmd:"" group:"Deploying" help:"Do idle work on this machine's cores, or measure their peak."`
	Genesis genesisCmd `cmd:"" group:"Deploying" help:"Write a replica's first state. Run it once, when the accord is new."`
	Loss    lossCmd    `cmd:"" group:"Deploying" help:"Accept that a majority of the replicas' disks is lost, and resume under a successor accord."`
	Fsck    fsckCmd    `cmd:"" group:"Deploying" help:"Check the data folder of a node that is not running."`
	Erase   eraseCmd   `cmd:"" group:"Deploying" help:"As the operator, erase failed samples' text from every vault."`
	Status  statusCmd  `cmd:"" group:"Deploying" help:"Show what is down or behind, and what to do."`

	Roster   rosterCmd   `cmd:"" group:"Many sites" help:"Make, change or check the list of an operator's sites."`
	Register registerCmd `cmd:"" group:"Many sites" help:"As the office, show all the sites of a roster as one."`

	Version     versionCmd       `cmd:"" help:"Print the version of this binary."`
	VersionFlag kong.VersionFlag `name:"version" help:"Print the version of this binary."`
}

// A verificationError means that a check was completed and the evidence failed it, as opposed to a check
// that could not be made. It gives exit status 1.
type verificationError struct{ error }

// Failed marks err as the failure of a verification.
func Failed(err error) error { return verificationError{err} }

// Main runs the one of commands that the command line names, and exits. commands points to a struct that embeds [Commands].
func Main(commands any, builtIn BuiltIn) {
	ctx := daemon.UntilSignal()
	parser := kong.Must(commands,
		kong.Name("tapseal"),
		kong.Description("Tapseal shows whether an AI operator serves only the models that it declared."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.Vars{"version": daemon.Version("tapseal")},
		typed.Flags(),
		kong.Bind(builtIn),
		kong.BindTo(ctx, (*context.Context)(nil)))
	args := os.Args[1:]
	if len(args) == 0 || args[0] == "help" {
		args = append(args[min(len(args), 1):], "--help")
	}
	command, err := parser.Parse(args)
	if err != nil {
		err = fmt.Errorf("%w; see %s --help", err, commandOf(err))
	} else if err = checkOnce(command); err == nil {
		err = command.Run()
	}
	if errors.Is(err, quorum.ErrUnavailable) {
		fmt.Fprintln(os.Stderr, `tapseal: is the cluster running? "tapseal status" says what is down, and what to do.`)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "tapseal:", typed.Printable(err.Error())) // It may quote another party.
	}
	os.Exit(exitStatus(err))
}

// checkOnce refuses a flag that is given two values. Scripts run the lab's commands with defaults and then overrides,
// as --node-flag does, so there the last value counts, except for --dir.
func checkOnce(line *kong.Context) error {
	forTheLab := line.Selected().Target.Type().PkgPath() != reflect.TypeFor[Commands]().PkgPath()
	return typed.CheckOnce(line, func(f *kong.Flag) bool { return !forTheLab || f.Name == "dir" })
}

// commandOf returns as much of the command as was parsed before a usage error, such as "tapseal receipt verify".
func commandOf(usage error) string {
	command := "tapseal"
	if parsing, ok := errors.AsType[*kong.ParseError](usage); ok && parsing.Context != nil {
		for _, step := range parsing.Context.Path {
			if step.Command != nil {
				command += " " + step.Command.Name
			}
		}
	}
	return command
}

func exitStatus(err error) int {
	switch {
	case err == nil:
		return 0
	case errors.As(err, new(verificationError)):
		return 1
	case errors.Is(err, errUnconfirmed):
		return 3
	case errors.Is(err, node.ErrRetired), errors.Is(err, daemon.ErrMoved):
		return daemon.ExitRetired
	default:
		return 2
	}
}
