// Tapseal audits an AI operator's inference traffic. A tap on each network link records a hash of every
// answer before it passes the answer on, and checkers later compute a random sample of the answers again.
// docs/glossary.md defines the terms.
//
// This command holds the tools for inspectors and operators, from internal/cli. Unless it is built with
// "-tags release", it also holds the lab: the stand-in model, demos, cheats and load tests.
// Deployed nodes run tapseald or tapseal-tap instead.
//
// The exit status is 0 for success, 1 when a verification fails, and 2 for any other error.
package main

import "github.com/tapseal/tapseal/internal/cli"

func main() {
	cli.Main(new(struct {
		cli.Commands
		Lab lab `embed:""`
	}), builtIn)
}
