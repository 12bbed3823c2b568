package vault

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/nodedisk"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/internal/operator/vault/store"
	"github.com/tapseal/tapseal/proto/vaultpb"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// While a file is missing, a peer's inventory cursor may move past it. The peer must still learn of the file's
// shards.
func TestAFileThatComesBackIsOfferedToPeersAgain(t *testing.T) {
	t.Parallel()
	self := nodetest.New(t, nodetest.Counts{wire.Vault: 1}).Self("vault-0")
	v, err := Open(self, 0)
	if err != nil {
		t.Fatal(err)
	}
	var served sync.WaitGroup
	defer served.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	served.Go(func() { _ = v.Serve(ctx) })

	one := shard.Shard{Limit: 1, Shape: shard.ShapeFor(1), Data: []byte("data")}
	file := Folder(self.Dir) + "/000000000000.v2.shards"
	if err := errors.Join(v.store.Put(one.Append(nil)), os.Rename(file, file+".aside")); err != nil {
		t.Fatal(err)
	}
	nodetest.Eventually(t, "the loss to be noticed", func() bool { return v.store.Stats().Losses > 0 })
	past, err := server{Vault: v}.Inventory(ctx, new(vaultpb.InventoryRequest))
	if err := errors.Join(err, os.Rename(file+".aside", file)); err != nil || len(past.Listing) > 0 {
		t.Fatalf("it offers %v: %v", past.GetListing(), err)
	}
	nodetest.Eventually(t, "the peer to hear of it", func() bool {
		page, _ := server{Vault: v}.Inventory(ctx, &vaultpb.InventoryRequest{From: past.Next})
		return len(slices.Collect(shard.Entries(page.GetListing()))) == 1
	})
}

// The other folder is a disk that is mounted late, or a mount point on which the vault once started.
func TestAVaultWhoseFolderIsSwappedForAnEarlierRunsStoresNothingAndStops(t *testing.T) {
	t.Parallel()
	self := nodetest.New(t, nodetest.Counts{wire.Vault: 1}).Self("vault-0")
	earlier, err := Open(self, 0)
	if err != nil {
		t.Fatal(err)
	}
	earlier.store.Close()
	self.Run = "the next"
	aside := t.TempDir()
	if err := os.Rename(self.Dir, aside+"/earlier"); err != nil {
		t.Fatal(err)
	}
	v, err := Open(self, 0)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(os.Rename(self.Dir, aside+"/own"), os.Rename(aside+"/earlier", self.Dir)); err != nil {
		t.Fatal(err)
	}
	one := shard.Shard{Limit: 1, Shape: shard.ShapeFor(1), Data: []byte("data")}
	if v.store.Put(one.Append(nil)) == nil {
		t.Error("it confirmed a write")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if err := v.Serve(ctx); !errors.Is(err, errFolderSwapped) {
		t.Errorf("it ended with %v", err)
	}
}

func TestAVaultWhoseFolderOfShardsAloneIsUnmountedStoresNothing(t *testing.T) {
	t.Parallel()
	self := nodetest.New(t, nodetest.Counts{wire.Vault: 1}).Self("vault-0")
	nodedisk.Pin(self, "shards")
	v, err := Open(self, 0)
	if err != nil {
		t.Fatal(err)
	}
	ended := make(chan error, 1)
	go func() { ended <- v.Serve(t.Context()) }()
	nodetest.Eventually(t, "it to catch up", func() bool { return v.report().Behind == nil })
	shards, away := Folder(self.Dir), t.TempDir()+"/away"
	if err := errors.Join(os.Rename(shards, away), os.Mkdir(shards, 0o700)); err != nil {
		t.Fatal(err)
	}
	one := (&shard.Shard{Limit: 1, Shape: shard.ShapeFor(1), Data: []byte("data")}).Append(nil)
	if v.store.Put(one) == nil {
		t.Fatal("it confirmed a write on the mount point")
	}
	nodetest.Eventually(t, "it to tell its peers not to count on it", func() bool { return v.report().Behind == errFolderGone })
	if err := errors.Join(syscall.Rename(away, shards), v.store.Put(one)); err != nil {
		t.Fatalf("with the disk back: %v", err)
	}

	// Now it was the mount point that it started on, and the disk comes late.
	if err := errors.Join(os.Rename(shards, away), os.Mkdir(shards, 0o700), os.WriteFile(shards+"/"+filledMarker, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	if v.store.Put(one) == nil {
		t.Error("it confirmed a write to a file that the disk hides")
	}
	select {
	case err = <-ended:
	case <-time.After(20 * time.Second):
	}
	if !errors.Is(err, errFolderSwapped) {
		t.Errorf("it ended with %v", err)
	}
	if found, err := store.Check(shards); err != nil || found.Shards == 0 {
		t.Errorf("what it confirmed on the mount point is not on the disk: %+v, %v", found, err)
	}
}
