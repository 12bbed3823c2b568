//go:build !release

package main

import "github.com/tapseal/tapseal/lab/commands"

type lab = commands.Commands
