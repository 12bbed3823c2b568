package cheats

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/internal/operator/drawn"
	"github.com/tapseal/tapseal/test/bubble"
)

// keepersOf returns the vaults that have the text of each challenge of the first epoch.
func keepersOf(c *bubble.Cluster) map[uint32][]string {
	keepers := map[uint32][]string{}
	for _, vault := range c.Names("vault") {
		for _, file := range c.Files(vault) {
			if k, _, err := drawn.Decrypt(c.Secrets(vault), file); err == nil && k.Epoch == 1 && !k.Erased {
				for _, ch := range k.Challenges {
					keepers[ch.Index] = slices.Compact(append(keepers[ch.Index], vault))
				}
			}
		}
	}
	return keepers
}

func TestAFailedSampleIsAsSafeAsTextFromItsVerdictOn(t *testing.T) {
	for racks, want := range map[int]int{0: 4, 3: 5} {
		test := func(t *testing.T) {
			c := bubble.Start(t, "--vaults=9", fmt.Sprint("--racks=", racks), "--epoch=3s", "--samples=6",
				"--policy=probe=1000h", "--cheat=other-model=1")
			c.Chat(8)
			c.WaitClosed(1)
			keepers := keepersOf(c)
			for index := range uint32(6) {
				if len(keepers[index]) < want { // which is more than a rack has
					t.Errorf("with %d racks, challenge %d is only on %v", racks, index, keepers[index])
				}
			}
		}
		t.Run(fmt.Sprint(racks), func(t *testing.T) { bubble.Test(t, test) })
	}
}

func TestNewDisksInTurnLoseNoFailedSample(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := withFailedSamples(t)
		for _, vault := range c.Names("vault") {
			c.Kill(vault)
			c.Wipe(vault)
			c.Restart(vault)
			c.WaitReady(vault)
			keepers := keepersOf(c)
			for index := range uint32(6) {
				if !slices.Contains(keepers[index], vault) {
					t.Fatalf("%s is ready, and challenge %d is only on %v", vault, index, keepers[index])
				}
			}
		}
	})
}

func TestFailedSamplesAreCopiedWhileOnlyOneVaultHasTheNextKey(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := withFailedSamples(t)
		c.Adjust("vault-0", func(self *node.Self) { self.Secrets.NextRetention[0] = 1 })
		c.Kill("vault")
		for _, vault := range c.Names("vault")[1:] {
			for file := range c.Files(vault) {
				if strings.HasPrefix(file, "drawn/") && c.Disk(vault).Remove(file) != nil {
					t.Fatal("cannot remove ", file)
				}
			}
		}
		c.Restart("vault")
		time.Sleep(6 * time.Second)
		if keepers := keepersOf(c)[0]; len(keepers) < 3 {
			t.Errorf("only %v have copied it", keepers)
		}
	})
}
