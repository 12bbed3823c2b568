package retention

import (
	"crypto/rand"
	"encoding/base64"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/disktest"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// These tests are of what the vaults say about the stored data: it must be true when they say it.

func vaults(from, below int) (names []string) {
	for i := from; i < below; i++ {
		names = append(names, vault(i))
	}
	return names
}

func awaitStoredData(t *testing.T, c *bubble.Cluster, prefix string) {
	t.Helper()
	var line string
	if !bubble.Within(20*time.Second, func() bool { line, _ = storedData(c); return strings.HasPrefix(line, prefix) }) {
		t.Fatalf("status should say %q of the stored data, and says %q", prefix, line)
	}
}

// startQuiet is startUndrawn with one link and one gateway, and with segments that last until they are idle.
func startQuiet(t *testing.T, flags ...string) *bubble.Cluster {
	c := bubble.Start(t, append([]string{"--taps=1", "--gateways=1", "--epoch=1m", "--policy=probe=1000h"}, flags...)...)
	c.Stop("office-0")
	c.WaitReady("vault")
	return c
}

// backUp copies the disks of some vaults. The result puts the copies back, and leaves those vaults down.
func backUp(c *bubble.Cluster, names ...string) (restore func()) {
	var restores []func()
	for _, name := range names {
		restores = append(restores, c.Backup(name))
	}
	return func() {
		for _, restore := range restores {
			restore()
		}
	}
}

// giveUpDisks does what the runbook says if vaults' own disks are gone for good. They must just have been started.
func giveUpDisks(c *bubble.Cluster, names ...string) {
	time.Sleep(100 * time.Millisecond)
	for _, name := range names {
		_ = c.Disk(name).Remove("shards/provisional")
	}
}

func TestALossIsReportedThoughNoEndMarkProvesIt(t *testing.T) {
	for name, lose := range map[string]func(c *bubble.Cluster){
		"a dead gateway's last segment, on four old copies": func(c *bubble.Cluster) {
			restore := backUp(c, vaults(0, 4)...)
			c.Chat(5)
			c.Kill("gateway-0")
			restore()
			c.Restart(vaults(0, 4)...)
		},
		"the same, after every node has been killed": func(c *bubble.Cluster) {
			restore := backUp(c, vaults(0, 4)...)
			c.Chat(5)
			c.Kill("gateway-0")
			time.Sleep(3 * time.Second)
			c.Kill("tap-0", "vault")
			restore()
			c.Restart("tap-0", "vault")
		},
		"every vault is wiped": func(c *bubble.Cluster) {
			c.Chat(5)
			time.Sleep(3 * time.Second) // so that the end marks go too
			c.Wipe("vault")
			c.Restart("vault")
		},
		"every vault comes back empty after a power cut": func(c *bubble.Cluster) {
			c.Chat(5)
			time.Sleep(3 * time.Second)
			c.Crash("tap-0", "gateway-0")
			c.Wipe("vault")
			c.Restart("tap-0", "gateway-0", "vault")
		},
		"every vault goes back to an old copy, and the connection goes on before they reach the tap": func(c *bubble.Cluster) {
			restore := backUp(c, c.Names("vault")...)
			c.Chat(5)
			time.Sleep(3 * time.Second)
			restore()
			heal := c.Partition([]string{"vault"}, []string{"tap-0"})
			c.Restart("vault")
			giveUpDisks(c, c.Names("vault")...) // so that they confirm writes without waiting for the tap's word
			c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
			heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startQuiet(t)
				lose(c)
				awaitStoredData(t, c, "lost: ")
			})
		})
	}
}

// tearAWrite leaves a write on five vaults. It kills the gateway, and the first four vaults.
func tearAWrite(t *testing.T, c *bubble.Cluster) {
	c.Chat(5)
	time.Sleep(3 * time.Second)
	c.Partition(vaults(0, 4), []string{"gateway-0"})
	time.AfterFunc(time.Second, func() { c.Kill("gateway-0") })
	if a := c.Post("tap-0", bubble.Request("Hello", 5, false)); a.Whole() {
		t.Fatal("five vaults confirmed a write")
	}
	c.Kill(vaults(0, 4)...)
}

func TestWithoutTheTapsWordALossIsOnlyCalledPossible(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startQuiet(t)
		tearAWrite(t, c)
		c.Wipe(vaults(0, 2)...)
		c.Restart(append(vaults(0, 4), "tap-0")...)
		awaitStoredData(t, c, "degraded: some of it may be gone")
		if strings.Contains(c.Log("vault"), "confirmed data is lost") {
			t.Error("a vault was sure of the loss")
		}
	})
}

// Only the replicas still know of the answers. The disks are only late, so whatever was confirmed meanwhile would be lost.
func TestALossIsReportedAfterEveryDiskOfTheOperatorsIsGoneAndTheTapHasRestarted(t *testing.T) {
	for _, disks := range []string{"empty", "old"} {
		t.Run(disks, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startQuiet(t, "--epoch=5s", "--vaults=3")
				answers, all := c.Chat(5), c.Names("vault", "gateway")
				giveUpDisks(c, c.Names("vault")...) // as if they had run for long
				time.Sleep(3 * time.Second)
				lose := backUp(c, all...)
				answers = append(answers, c.Chat(5)...)
				c.Kill("tap-0", "gateway-0", "vault")
				mount := backUp(c, all...)
				lose()
				if disks == "empty" {
					c.Wipe(all...)
				}
				c.Restart("tap-0", "gateway-0", "vault")
				stop := c.StartLoad(bubble.Load{Rate: 10})
				awaitStoredData(t, c, "lost: ")
				if whole := stop().Whole(); len(whole) > 0 {
					t.Errorf("%d answers were confirmed on the stand-ins", len(whole))
				}
				mount()
				c.Restart("gateway-0", "vault", "office-0")
				awaitStoredData(t, c, "ok: ")
				c.WantClean()
				c.WantSealed(answers...)
			})
		})
	}
}

func TestATapsRestartsRaiseNoAlarmAboutFramesThatArePruned(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--epoch=2s", "--samples=2", "--policy=probe=1000h")
		for i := range 6 {
			c.WaitAnswer("tap-0", bubble.Request(incompressible(400_000), 1, false))
			c.Restart("tap-0")
			time.Sleep(time.Duration(i) * time.Second)
			c.Restart(vault(i % 3))
			c.WaitReady("vault")
		}
		time.Sleep(10 * time.Second)
		awaitStoredData(t, c, "ok: ")
		if strings.Contains(c.Log("vault"), "confirmed data is lost") {
			t.Error("a vault raised the alarm")
		}
	})
}

func TestAWriteThatWasNeverConfirmedIsNoLossAndKeepsNoVaultWaiting(t *testing.T) {
	for name, afterwards := range map[string]func(c *bubble.Cluster) (running []string){
		"two other vaults lose their disks": func(c *bubble.Cluster) []string { c.Wipe(vaults(0, 2)...); return vaults(0, 9) },
		"another vault is dead for good":    func(c *bubble.Cluster) []string { return vaults(1, 9) },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startQuiet(t)
				tearAWrite(t, c)
				running := afterwards(c)
				c.Restart(running[:len(running)-5]...)
				time.Sleep(15 * time.Second)
				for _, name := range running {
					if err := c.Ready(name); err != nil {
						t.Errorf("%s: %v", name, err)
					}
				}
				if strings.Contains(c.Log("vault"), "confirmed data is lost") {
					t.Error("a vault raised the alarm")
				}
			})
		})
	}
}

func TestTheMarginThatStatusGivesCoversTheNewestWrites(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startQuiet(t, "--epoch=5s")
		c.Partition(vaults(0, 2), []string{"gateway-0"})
		for try := 0; ; try++ {
			c.Chat(3)
			line, _ := storedData(c)
			if strings.HasPrefix(line, "ok: ") {
				break
			} else if try == 3 { // It never said three just after a write.
				return
			}
			awaitStoredData(t, c, "ok: ")
		}
		c.Kill("gateway-0")
		c.Wipe(vaults(2, 5)...)
		c.Restart(append(vaults(2, 5), "office-0")...)
		c.WantClean()
	})
}

// The disks of four vaults are not mounted when they start.
func TestPuttingBackOldDisksLosesNothingThatWasConfirmedMeanwhile(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startQuiet(t, "--epoch=5s")
		answers, four := c.Chat(10), vaults(0, 4)
		c.Stop(four...)
		mount := backUp(c, four...)
		c.Wipe(four...)
		c.Restart(four...)
		stop := c.StartLoad(bubble.Load{Rate: 10})
		awaitStoredData(t, c, "lost: ")
		time.Sleep(3 * time.Second)
		answers = append(answers, stop().Whole()...)
		mount()
		c.Restart(append(four, "office-0")...)
		awaitStoredData(t, c, "ok: ")
		c.WantClean()
		c.WantSealed(answers...)
	})
}

func TestVaultsWhoseDisksAreGoneConfirmWritesAgain(t *testing.T) {
	for name, giveUp := range map[string]func(*testing.T, *bubble.Cluster){
		"once the lost data has been audited": func(_ *testing.T, c *bubble.Cluster) {
			c.Restart("office-0")
			c.Settle()
		},
		"once their markers are removed": func(t *testing.T, c *bubble.Cluster) {
			if page := readyz(c, vault(0)); !strings.Contains(page, "unless you remove") {
				t.Errorf("/readyz does not say how: %s", page)
			}
			for _, name := range vaults(0, 4) {
				check(t, c.Disk(name).Remove("shards/provisional"))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startQuiet(t, "--epoch=10s")
				c.Chat(10)
				c.Wipe(vaults(0, 4)...)
				c.Restart(vaults(0, 4)...)
				awaitStoredData(t, c, "lost: ")
				if a := c.Post("tap-0", bubble.Request("Hello", 5, false)); a.Whole() {
					t.Error("a write was confirmed on the empty disks")
				}
				giveUp(t, c)
				c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
			})
		})
	}
}

func TestAnAnswerWhoseBeginningIsLostIsCut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startQuiet(t, "--pace=10")
		c.Chat(1)
		time.Sleep(3 * time.Second)
		restore := backUp(c, vaults(0, 4)...)
		answer := make(chan bubble.Answer, 1)
		go func() { answer <- c.Post("tap-0", bubble.Request("Hello", 250, true)) }()
		time.Sleep(3 * time.Second)
		restore()
		c.Restart(vaults(0, 4)...)
		giveUpDisks(c, vaults(0, 4)...) // or they would confirm nothing afterwards
		if a := <-answer; a.Whole() {
			t.Error("the answer went on, although none of it could be revealed")
		}
		c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
	})
}

func TestAVaultOnDamagedFilesIsReadyOnlyOnceItHasRebuiltThem(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startQuiet(t)
		for range 12 { // more than the scrub reads before a vault has compared its shards
			c.WaitAnswer("tap-0", bubble.Request(incompressible(7<<20), 1, false))
		}
		c.Stop("gateway-0")
		c.WaitRepaired(vault(0))
		c.Stop(vault(0))
		var newest string
		for name, content := range c.Files(vault(0)) {
			if strings.HasSuffix(name, ".shards") && len(content) > 10_000 {
				newest = max(newest, name)
			}
		}
		c.Disk(vault(0)).Flip(newest, 8*9_000) // in a shard, after the head
		c.Restart(vault(0))
		c.WaitReady(vault(0))
		if c.Metric(vault(0), "vault_repair_shards_total") == 0 {
			t.Error("it is ready, and has rebuilt nothing")
		}
	})
}

func TestAFileThatReadsAsZerosAtAStartIsKeptAndReadAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startQuiet(t, "--epoch=10s")
		answers := c.Chat(10)
		c.Kill("vault")
		files := map[string]map[string][]byte{}
		overwrite := func(content func([]byte) []byte) {
			for v, shards := range files {
				for name, b := range shards {
					if _, err := c.Disk(v).Size(name); err == nil && strings.HasSuffix(name, ".shards") {
						check(t, c.Disk(v).Write(name, 0, content(b)))
					}
				}
			}
		}
		for _, name := range c.Names("vault") {
			files[name] = c.Files(name)
		}
		overwrite(func(b []byte) []byte { return make([]byte, len(b)) })
		c.Restart("vault", "office-0")
		time.Sleep(30 * time.Second) // well past the draw and its deadline
		overwrite(func(b []byte) []byte { return b })
		c.WantClean()
		c.WantSealed(answers...)
	})
}

func TestAFileThatStaysBlankIsPrunedOnceAllThatItCouldHoldIsAudited(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startQuiet(t, "--epoch=5s")
		c.Chat(10)
		c.Kill(vault(0))
		var blank string
		for name, b := range c.Files(vault(0)) {
			if strings.HasSuffix(name, ".shards") {
				blank = name
				check(t, c.Disk(vault(0)).Write(name, 0, make([]byte, len(b))))
			}
		}
		c.Restart(vault(0))
		c.WaitReady(vault(0))
		if c.Files(vault(0))[blank] == nil {
			t.Fatal("it was deleted before any audit")
		}
		c.Restart("office-0")
		bubble.Eventually(t, "the file to be pruned", func() bool { return c.Files(vault(0))[blank] == nil })
	})
}

func TestAFileWithNoIndexThatNeverReadsAgainIsPrunedToo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startQuiet(t, "--epoch=3s", "--vaults=3")
		c.Chat(3)
		c.Kill(vault(0))
		const file = "shards/000000000000.v2.shards"
		exists := func() bool { names, _ := c.Disk(vault(0)).List(); return slices.Contains(names, file) }
		c.Disk(vault(0)).FailReads(file, syscall.EIO)
		c.Restart(vault(0))
		c.WaitReady(vault(0))
		if !exists() {
			t.Fatal("it was deleted before any audit")
		}
		c.Restart("office-0")
		c.WantClean()
		bubble.Eventually(t, "the file to be pruned", func() bool { return !exists() })
	})
}

// incompressible returns so many random letters and digits.
func incompressible(n int) string {
	b := make([]byte, n/4*3)
	rand.Read(b)
	return base64.URLEncoding.EncodeToString(b)
}

// The vaults hear of amendments from the taps and the gateways.
func TestVaultsThatHaveNotHeardOfARetirementDoNotVouchForTheNext(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startQuiet(t, "--vaults=12")
		c.Chat(10)
		c.Stop("gateway-0")
		c.Partition([]string{"vault"}, []string{"tap-0"})
		c.Amend(c.Retire(vault(11)))
		_, err := c.TryAmend(c.Retire(vault(10)))
		wantRefusal(t, err, "cannot spare")
	})
}

// The earlier data went through a tap that stays down. So no tap can name its last frame, and only the gateway can warn the vaults.
func TestVaultsWithoutTheirDisksHearTheGatewayBeforeTheyConfirm(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startQuiet(t, "--taps=2")
		c.WaitAnswer("tap-1", greeting)
		time.Sleep(3 * time.Second)
		c.Crash("tap", "gateway-0")
		c.Wipe("vault")
		c.Restart("tap-0", "vault")
		c.WaitReady("vault") // They know of no loss.
		c.Restart("gateway-0")
		for began := time.Now(); time.Since(began) < 12*time.Second; time.Sleep(20 * time.Millisecond) {
			if c.Post("tap-0", greeting).Whole() {
				t.Fatal("an answer was confirmed on the stand-ins")
			}
		}
	})
}

// The gateway remembers the earlier data, but starts last. The vaults learn of it sooner, from the replicas through the tap.
func TestAfterAPowerCutVaultsWithoutTheirDisksConfirmNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startQuiet(t)
		c.Chat(5)
		time.Sleep(3 * time.Second)
		c.Crash("tap-0", "gateway-0")
		c.Wipe("vault")
		c.Restart("tap-0", "vault")
		time.Sleep(3 * time.Second)
		stop := c.StartLoad(bubble.Load{Rate: 50})
		c.Restart("gateway-0")
		time.Sleep(12 * time.Second)
		if whole := stop().Whole(); len(whole) > 0 {
			t.Errorf("%d answers were confirmed on the stand-ins", len(whole))
		}
	})
}

func TestStorageThatIsAwayForAWhileUnderRunningVaultsCostsNoReveal(t *testing.T) {
	for name, fault := range map[string]func(d *disktest.Disk, file string, content []byte) (end func() error, err error){
		"the files are not there": func(d *disktest.Disk, file string, _ []byte) (func() error, error) {
			return func() error { return d.Rename("away", file) }, d.Rename(file, "away")
		},
		"most of each reads as zeros": func(d *disktest.Disk, file string, content []byte) (func() error, error) {
			const kept = 200
			return func() error { return d.Write(file, 0, content) }, d.Write(file, kept, make([]byte, len(content)-kept))
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startQuiet(t, "--epoch=5s", "--deadline=4s", "--vaults=5")
				answers := c.Chat(10)
				c.Stop("gateway-0")
				time.Sleep(3 * time.Second)
				var ends []func() error
				for _, v := range c.Names("vault") {
					for file, content := range c.Files(v) {
						if strings.HasSuffix(file, ".shards") {
							end, err := fault(c.Disk(v), file, content)
							check(t, err)
							ends = append(ends, end)
						}
					}
				}
				c.Restart("office-0")
				time.Sleep(25 * time.Second)
				for _, end := range ends {
					check(t, end())
				}
				c.WantClean()
				c.WantSealed(answers...)
			})
		})
	}
}

func TestVaultsGiveUpNoSampleWhileTheirDisksAreUnmounted(t *testing.T) {
	if longtest.Race() && testing.Short() { // under which it takes over a minute
		longtest.Only(t)
	}
	bubble.Test(t, func(t *testing.T) {
		c := startQuiet(t, "--epoch=30s", "--deadline=2s", "--vaults=1")
		answers := c.Chat(5)
		c.Stop("gateway-0")
		d := c.Disk(vault(0))
		real := d.Copy()
		d.Restore(disktest.New())
		c.Restart("office-0")
		time.Sleep(80 * time.Second) // longer than a file that is merely missing keeps a vault in doubt
		d.Restore(real)
		c.WantClean()
		c.WantSealed(answers...)
	})
}

// What was confirmed on bare mount points would be hidden when the disks came back.
func TestVaultsWhoseDisksAreUnmountedConfirmNothingOnTheMountPoints(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startQuiet(t, "--epoch=5s", "--deadline=4s", "--vaults=3")
		answers := c.Chat(5)
		time.Sleep(3 * time.Second)
		var mounted []func()
		for _, v := range c.Names("vault") {
			d := c.Disk(v)
			real := d.Copy()
			mounted = append(mounted, func() { d.Restore(real) })
			d.Restore(disktest.New())
		}
		for range 20 {
			time.Sleep(time.Second)
			if a := c.Post("tap-0", bubble.Request("Hello.", 5, false)); a.Whole() {
				answers = append(answers, a)
			}
		}
		for _, mount := range mounted {
			mount()
		}
		time.Sleep(10 * time.Second)
		answers = append(answers, c.Chat(5)...)
		c.Restart("office-0")
		c.WantClean()
		c.WantSealed(answers...)
	})
}
