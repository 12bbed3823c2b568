package cli

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/daemon"
)

type versionCmd struct {
	JSON bool `help:"Print the version, the commit and the levels as JSON."`
}

func (c versionCmd) Run() error {
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(build.This)
	}
	fmt.Println(daemon.Version("tapseal"))
	return nil
}
