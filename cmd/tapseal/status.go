package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/tapseal/tapseal/internal/health"
)

type statusCmd struct {
	clientFlags
	All bool `help:"Also list the healthy nodes. With --json they are always listed."`
	outputFlags
}

func (c statusCmd) Run(ctx context.Context) error {
	self, err := c.self()
	if err != nil {
		return err
	}
	lines := health.Survey(ctx, self)
	unwell := slices.DeleteFunc(slices.Clone(lines), func(l health.Line) bool { return l.State == health.OK })
	if !c.All && !c.JSON {
		lines = slices.DeleteFunc(lines, func(l health.Line) bool { return l.State == health.OK && l.Detail == "" })
	}
	err = printRows(c.outputFlags, lines, "NAME\tSTATE\tDETAIL\tWHAT TO DO", func(l health.Line) string {
		return fmt.Sprintf("%s\t%s\t%s\t%s", l.Name, l.State, l.Detail, l.Advice)
	})
	switch {
	case err != nil:
		return err
	case len(unwell) > 0:
		return verificationError{fmt.Errorf("down, not ready, behind, degraded or lost: %d; see docs/runbook.md", len(unwell))}
	case !c.JSON:
		fmt.Printf("All %d nodes are well.\n", len(self.Accord().Nodes))
	}
	return nil
}
