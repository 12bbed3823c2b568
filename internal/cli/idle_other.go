//go:build !linux

package cli

import "errors"

func yieldToAll() error { return errors.New("only Linux has a scheduling policy for it") }
