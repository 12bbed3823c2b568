package quorum

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/wire"
)

// A VouchedLane is what a lane's receipts say of it.
type VouchedLane struct {
	ID       wire.LaneID
	Tag      wire.LaneTag
	Vouchers []wire.Signed
	Claim    wire.LaneClaim

	Leases wire.Leases // of the tap's key
	Asked  time.Time   // for those
}

// OpenVouchedLane is like [Client.ClaimLane], and also has replicas vouch for the lane, and lease the tap its key. If they do
// not, the next call makes the same claim again.
func (c *Client) OpenVouchedLane(ctx context.Context) (VouchedLane, error) {
	claim, err := c.ClaimLane(ctx)
	if err != nil {
		return VouchedLane{}, err
	}
	lane := VouchedLane{ID: claim.Lane, Tag: claim.Tag(), Claim: claim, Asked: time.Now()}
	leased := make(chan error)
	var leases wire.Leases
	go func() { leased <- c.Leases(ctx, func(first wire.Leases) bool { leases = first; return false }) }()
	lane.Vouchers, err = c.vouchers(ctx, &claim)
	err = cmp.Or(err, <-leased)
	if err != nil {
		c.refused.Store(&claim)
	}
	lane.Leases = leases
	return lane, err
}

// vouchers returns the first replicas' vouchers for a claim that a majority has saved.
func (c *Client) vouchers(ctx context.Context, claim *wire.LaneClaim) (vouchers []wire.Signed, _ error) {
	ctx, cancel := context.WithTimeout(ctx, GiveUpAfter)
	defer cancel()
	answers := AskEach(ctx, c.Replicas, func(name string) (wire.Voucher, error) {
		return Call(ctx, c.Pinned(name), func(ctx context.Context, r replicapb.ReplicaClient) (v wire.Voucher, _ error) {
			reply, err := r.Vouch(ctx, &replicapb.Data{Data: wire.Marshal(claim)})
			if err != nil {
				return v, err
			}
			err = wire.Unmarshal(reply.Data, &v)
			if err != nil || v.Lane != claim.Lane || v.Tag != claim.Tag() || v.Signer != name {
				return v, fmt.Errorf("%s vouches for something else", name)
			}
			return v, v.Verify(c.Self.Accord())
		})
	})
	for left := len(c.Replicas); len(vouchers) < wire.Vouchers; left-- {
		if left == 0 {
			return nil, fmt.Errorf("too few replicas vouch for lane %s", claim.Lane)
		}
		if a := <-answers; a.Err == nil {
			vouchers = append(vouchers, a.Value.Signed)
		}
	}
	slices.SortFunc(vouchers, func(a, b wire.Signed) int { return cmp.Compare(a.Signer, b.Signer) })
	return vouchers, nil
}
