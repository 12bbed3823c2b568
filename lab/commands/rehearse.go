package commands

import (
	"fmt"

	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/cluster"
)

// rehearseCmd prepares a trial deployment on several hosts. It makes every party's keys in one place, so
// whoever runs it could forge anything, and the result must never be used for a real inspection.
type rehearseCmd struct {
	Dir string `required:"" type:"path" placeholder:"D" help:"Where to make a folder for each host."`
	site.DeploymentFlags
	cluster.StandInFlags
}

func (c rehearseCmd) Run() error {
	models, compute, err := c.Declare()
	if err != nil {
		return err
	}
	plan, err := c.Plan(models, compute)
	if err != nil {
		return err
	}
	if err := cluster.Rehearse(c.Dir, plan); err != nil {
		return err
	}
	fmt.Printf("%s has a folder for each host. Copy each to its host, and there run: tapseal up --dir FOLDER\n", c.Dir)
	return nil
}
