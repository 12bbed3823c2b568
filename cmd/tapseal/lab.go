//go:build !release

package main

import (
	"github.com/tapseal/tapseal/lab/commands"
	"github.com/tapseal/tapseal/lab/model"
)

type lab = commands.Commands

var builtIn = model.Replayer
