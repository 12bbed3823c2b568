package evidence

import (
	"fmt"

	vrf "filippo.io/mostly-harmless/vrf-r255"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// NewDraw evaluates the VRF on a sealed epoch, under the office's secret key, the checkers' or both. The result has no
// times or signature yet.
func NewDraw(a *wire.Accord, s *wire.Seal, secrets ...wire.Key) (*wire.Draw, error) {
	d, terms := &wire.Draw{Epoch: s.Epoch, Root: s.Root()}, a.At(s.Epoch)
	for _, secret := range secrets {
		key, err := vrf.NewPrivateKey(secret[:])
		if err != nil {
			return nil, err
		}
		proof := wire.VRFProof(key.Prove(canon.Append(a.Domain("vrf"), d.CodeInput)).Bytes())
		switch wire.Key(key.PublicKey().Bytes()) {
		case terms.Own().DrawKey:
			d.Office = proof
		case terms.Own().CheckersDrawKey:
			d.Checkers = proof
		default:
			return nil, fmt.Errorf("this node's key file lacks the draw key of epoch %d", s.Epoch)
		}
	}
	return d, nil
}
