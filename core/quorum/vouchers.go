package quorum

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/wire"
)

// A VouchedLane is what a lane's receipts say of it.
type VouchedLane struct {
	ID       wire.LaneID
	Tag      wire.LaneTag
	Vouchers []wire.Signed
	Claim    wire.LaneClaim
}

// OpenVouchedLane is like [Client.ClaimLane], and also has replicas vouch for the lane. If they do not, the next call makes
// the same claim again.
func (c *Client) OpenVouchedLane(ctx context.Context) (VouchedLane, error) {
	claim, err := c.ClaimLane(ctx)
	if err != nil {
		return VouchedLane{}, err
	}
	vouchers, err := c.vouchers(ctx, &claim)
	if err != nil {
		c.refused.Store(&claim)
	}
	return VouchedLane{claim.Lane, claim.Tag(), vouchers, claim}, err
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
