package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/tapseal/tapseal/core/wire"
)

type epochsCmd struct {
	ClientFlags
	Replica string `placeholder:"NAME" help:"Ask only this replica, and fail if it cannot answer."`
	From    uint64 `default:"1" help:"The first epoch to list."`
	OutputFlags
}

type epochRow struct {
	Epoch        uint64    `json:"epoch"`
	Root         wire.Hash `json:"root"`
	Exchanges    uint64    `json:"exchanges"`
	Bytes        uint64    `json:"bytes"`
	State        string    `json:"state"`
	Challenges   uint32    `json:"challenges"`
	Match        uint32    `json:"match"`
	Mismatch     uint32    `json:"mismatch"`
	RevealMissed uint32    `json:"reveal_missed"`
}

func (c epochsCmd) Run(ctx context.Context) error {
	self, err := c.Self()
	if err != nil {
		return err
	}
	reader := c.Reader(self)
	if c.Replica != "" {
		if replicas := self.Accord().Replicas(); !slices.Contains(replicas, c.Replica) {
			return fmt.Errorf("%q is not one of the replicas %v", c.Replica, replicas)
		}
		reader = reader.Pinned(c.Replica)
	}
	summaries, err := reader.Epochs(ctx, c.From)
	if err != nil {
		return err
	}
	var rows []epochRow
	for _, s := range summaries {
		v := s.Verdicts()
		rows = append(rows, epochRow{s.Epoch, s.Root, s.Totals.Exchanges, s.Totals.Bytes, s.State(), v.Challenges, v.Match, v.Mismatch,
			v.Missed + v.Unreplayed})
	}
	const header = "EPOCH\tROOT\tEXCHANGES\tBYTES\tSTATE\tCHALLENGES\tMATCH\tMISMATCH\tREVEAL MISSED"
	return PrintRows(c.OutputFlags, rows, header, func(r epochRow) string {
		return fmt.Sprintf("%d\t%.16s\t%d\t%d\t%s\t%d\t%d\t%d\t%d",
			r.Epoch, r.Root, r.Exchanges, r.Bytes, r.State, r.Challenges, r.Match, r.Mismatch, r.RevealMissed)
	})
}
