//go:build release

package main

import "github.com/tapseal/tapseal/internal/cli"

// A release has none of the lab's commands, and links none of its code.
type lab struct{}

var builtIn cli.BuiltIn
