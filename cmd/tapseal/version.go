package main

import (
	"fmt"

	"github.com/tapseal/tapseal/internal/daemon"
)

type versionCmd struct{}

func (versionCmd) Run() error {
	fmt.Println(daemon.Version("tapseal"))
	return nil
}
