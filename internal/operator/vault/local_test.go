package vault

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/internal/operator/vault/repair"
)

// Each call of an agent is a segment, and vaults compare thousands in a second beside their writes.
func TestComparingWithAPeerMakesWorkOnlyOfWhatIsMissing(t *testing.T) {
	const vaults, recipes = 18, 1800
	var names []string
	for i := range vaults {
		names = append(names, fmt.Sprint("vault-", i))
	}
	var own, peer localStore
	for _, l := range []*localStore{&own, &peer} {
		if err := l.open(disk.Folder(t.TempDir()), 1); err != nil {
			t.Fatal(err)
		}
		defer l.store.Close()
	}
	put := func(l *localStore, from, to uint64, data ...byte) {
		var shards [][]byte
		for block := from; block < to; block++ {
			s := shard.Shard{
				Segment: shard.Segment{Stream: shard.Stream{Kind: shard.Shared}, Start: block}, Block: block, Limit: 1,
				Born: 1, Shape: shard.ShapeFor(vaults), Placement: shard.Placement{First: uint32(block % vaults)}, Data: data,
			}
			shards = append(shards, s.Append(nil))
		}
		if err := l.store.Put(shards...); err != nil {
			t.Fatal(err)
		}
	}
	put(&own, 0, recipes, 1)
	put(&peer, 0, recipes, 1)

	c, p := repair.Conditions{Rings: new(shard.Rings).Next(names, nil)}, repair.New(names[0], &own)
	p.Begin(time.Now(), c)
	request := p.Request(names[1])
	var listing []byte
	compare := func() {
		page, err := peer.inventory(request, c, repair.Report{})
		if err != nil {
			t.Fatal(err)
		}
		p.AddPage(names[1], page)
		listing = page.Listing
	}
	compare()
	if n := len(slices.Collect(shard.Entries(listing))); n != recipes/2 || len(listing) > 16*n || !p.Idle() {
		t.Errorf("%d segments are listed in %d bytes, and the round is idle: %t", n, len(listing), p.Idle())
	}

	// One lacks its end mark here, and another has only that.
	const unmarked, empty = 0, recipes
	put(&peer, unmarked, unmarked+1)
	put(&peer, empty, empty+1)
	put(&own, empty, empty+1)
	compare()
	p.Plan(time.Now())
	if n := p.State().Backlog; n != 2 {
		t.Errorf("%d segments are to be repaired", n)
	}
}
