package main

import (
	"errors"
	"fmt"
	"runtime/debug"
)

type versionCmd struct{}

func (versionCmd) Run() error {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return errors.New("this binary was built without version information")
	}
	fmt.Println("tapseal", info.Main.Version, info.GoVersion)
	return nil
}
