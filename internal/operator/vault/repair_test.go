package vault_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tapseal/tapseal/internal/operator/vault/store"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
	"github.com/tapseal/tapseal/test/support/vaulttest"
)

func TestEveryVaultCanBeLostInTurn(t *testing.T) {
	for name, vaults := range map[string]int{"each holds every stripe": 9, "stripes spread": 12, "some share no stripe": 18} {
		t.Run(name, func(t *testing.T) {
			if vaults > 12 {
				longtest.Only(t)
			}
			sim.Test(t, func(t *testing.T) {
				ring := vaulttest.Start(t, vaults, shortSegments)
				draws := spread(t, ring, 20)
				ring.AwaitRepair(ring.All()...)
				for i := 0; i < vaults; i += 3 {
					ring.Wipe(i, i+1, i+2)
					ring.Restart(i, i+1, i+2)
					ring.AwaitRepair(i, i+1, i+2)
				}
				ring.Wipe(0, 4, 8)
				mustOpen(t, ring, draws)
			})
		})
	}
}

// The vaults that inherit a retired vault's shards had no part in some of those stripes, and their inventory
// cursors passed them long ago.
func TestVaultsCanBeRetiredInTurn(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		ring := vaulttest.Start(t, 13, shortSegments)
		draws := spread(t, ring, 20)
		ring.AwaitRepair(ring.All()...)
		for last := 12; last >= 9; last-- {
			ring.Retire(last)
			ring.AwaitRepair(ring.All()[:last]...)
		}
		ring.Wipe(8)
		mustOpen(t, ring, draws)
	})
}

// After each kind of damage and its repair, three other vaults are lost, so that every block needs the repaired
// vault.
func TestADamagedVaultRepairsItself(t *testing.T) {
	eachFile := func(t *testing.T, dir, pattern string, edit func([]byte) []byte) {
		files, _ := filepath.Glob(filepath.Join(dir, pattern))
		for _, file := range files {
			b, err := os.ReadFile(file)
			if err != nil || os.WriteFile(file, edit(b), 0o600) != nil {
				t.Fatal("cannot edit", file)
			}
		}
	}
	flip := func(b []byte) []byte {
		for i := 7; i < len(b); i += 1000 {
			b[i] ^= 4
		}
		return b
	}
	noticed := func(t *testing.T, ring *vaulttest.Ring) {
		nodetest.Eventually(t, "the damage to be noticed", func() bool { return ring.Metric(0, "damaged_files_total") > 0 })
	}
	for name, damage := range map[string]func(*testing.T, *vaulttest.Ring, string){
		"an old copy": func(t *testing.T, ring *vaulttest.Ring, old string) {
			ring.Wipe(0)
			if err := os.CopyFS(ring.Folder(0), os.DirFS(old)); err != nil {
				t.Fatal(err)
			}
			ring.Restart(0)
		},
		"bits flipped while it runs": func(t *testing.T, ring *vaulttest.Ring, _ string) {
			eachFile(t, ring.Folder(0), "*.shards", flip)
			noticed(t, ring)
		},
		"bits flipped in its indexes too": func(t *testing.T, ring *vaulttest.Ring, _ string) {
			ring.Stop(0)
			eachFile(t, ring.Folder(0), "*", flip)
			ring.Restart(0)
		},
		"truncated files": func(t *testing.T, ring *vaulttest.Ring, _ string) {
			ring.Stop(0)
			eachFile(t, ring.Folder(0), "*.shards", func(b []byte) []byte { return b[:len(b)/2] })
			ring.Restart(0)
			noticed(t, ring)
		},
		"its folder removed while it runs": func(t *testing.T, ring *vaulttest.Ring, _ string) {
			if err := os.RemoveAll(ring.Folder(0)); err != nil {
				t.Fatal(err)
			}
			noticed(t, ring)
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				ring := vaulttest.StartOnFiles(t, 9)
				l := ring.Link(ring.Client(), 1)
				chat(t, l, 1, 10, 4000)
				old := t.TempDir()
				ring.Stop(0)
				if err := os.CopyFS(old, os.DirFS(ring.Folder(0))); err != nil {
					t.Fatal(err)
				}
				ring.Restart(0)
				chat(t, l, 2, 10, 4000)
				ring.AwaitRepair(ring.All()...)

				damage(t, ring, old)
				ring.AwaitRepair(0)
				ring.Wipe(1, 2, 3)
				mustOpen(t, ring, l.Draws)
				ring.Stop(0)
				if report, err := store.Check(ring.Folder(0)); err != nil || len(report.Damage) > 0 {
					t.Errorf("after repair, the check gives %v, %v", report.Damage, err)
				}
			})
		})
	}
}

func TestRepairWaitsForPeersThatAreAway(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		ring := vaulttest.Start(t, 9)
		l := ring.Link(ring.Client(), 1)
		chat(t, l, 1, 10, 4000)
		ring.AwaitRepair(ring.All()...)
		ring.Stop(1, 2, 3)
		ring.Wipe(0)
		ring.Restart(0)
		nodetest.Eventually(t, "a backlog", func() bool { return ring.Metric(0, "repair_rounds_total") > 0 && ring.Metric(0, "repair_backlog") > 0 })
		if ring.Open(l.Draws[0]) == nil {
			t.Fatal("five shards opened a sample")
		}
		if n := ring.Metric(0, "repair_unconfirmed"); n != 0 {
			t.Errorf("%v segments that wait for absent peers count as never confirmed", n)
		}
		ring.Restart(1)
		ring.AwaitRepair(0)
		ring.Stop(1)
		mustOpen(t, ring, l.Draws)
	})
}

func TestAHealthyRingRebuildsNothing(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		ring := vaulttest.Start(t, 12)
		l := ring.Link(ring.Client(), 1)
		filler(t, l, 50)
		ring.AwaitRepair(ring.All()...)
		if stored := float64(ring.Bytes()) / (50 * 50_000); stored < 1.5 || stored > 1.6 {
			t.Errorf("noise takes %.2f times its size, and should take 1.5", stored)
		}
	})
}
