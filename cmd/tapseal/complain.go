package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/office/console"
)

// receiptComplainCmd lets any user ask the office whether an answer was really recorded. Each tap writes its
// records to a log at the replicas, called a lane. The user's receipt includes a release, which is the tap's
// signed statement that the answer's record is in that lane. If the lane lacks the record, the tap has
// concealed traffic.
type receiptComplainCmd struct {
	Console string `required:"" placeholder:"URL" help:"The address of the office's console. No token is needed."`
	Receipt string `arg:"" help:"The receipt, as the tap gave it. Only the tap's signed release is sent, without the salt."`
	outputFlags
}

func (c receiptComplainCmd) Run(ctx context.Context) error {
	receipt, err := audit.ParseReceipt(c.Receipt)
	if err != nil {
		return err
	}
	ruling, err := console.Complain(ctx, c.Console, &receipt.Release)
	if err != nil {
		return err
	}
	err = printRows(c.outputFlags, []console.Ruling{ruling}, "STATUS\tEPOCH", func(r console.Ruling) string {
		return fmt.Sprintf("%s\t%d", r.Status, r.Epoch)
	})
	if err == nil && ruling.Status == ledger.Missing.String() {
		err = verificationError{errors.New("the lane lacks this receipt: the office will record a finding of concealment")}
	}
	return err
}
