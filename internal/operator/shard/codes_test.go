package shard

import "testing"

func TestAConfirmedWriteBearsTwoLostDisks(t *testing.T) {
	for vaults := 6; vaults <= Widest; vaults++ {
		for down := range 3 {
			shape := CodesFor(vaults, false).On(vaults - down)
			want := 2
			if down > 0 && vaults > 6 {
				want = 3 // No late shard will add to it.
			}
			if shape.Width() != vaults || shape.Quorum() > vaults-max(down, 1) || shape.Quorum()-shape.Data < want {
				t.Errorf("with %d of %d vaults down, the code is %v, confirmed by %d", down, vaults, shape, shape.Quorum())
			}
		}
	}
}
