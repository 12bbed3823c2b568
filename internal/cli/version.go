package cli

import (
	"fmt"

	"github.com/tapseal/tapseal/core/daemon"
)

type versionCmd struct{}

func (versionCmd) Run() error {
	fmt.Println(daemon.Version("tapseal"))
	return nil
}
