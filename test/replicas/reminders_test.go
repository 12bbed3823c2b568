package replicas

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/tap/lanewriter"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/bubble"
)

func (c *testCluster) waitRecordsLost(tap string) {
	c.t.Helper()
	c.WaitReady("replica")
	bubble.Eventually(c.t, "a finding that records are lost", func() bool {
		return slices.ContainsFunc(c.Findings(), func(f *evidence.Finding) bool {
			return f.Cause == evidence.RecordsLost && f.Subject == tap
		})
	})
}

// vouchForVaults does what a tap would, that heard the vaults after a cold start and died before it opened a lane.
func (c *testCluster) vouchForVaults(tap string) {
	for _, name := range c.Names("replica") {
		req := &pb.Reminder{Tap: &pb.TapsWord{Vaults: c.Names("vault")}}
		for range 3 {
			reply, err := quorum.New(c.As(tap)).Pinned(name).Remind(c.t.Context(), wire.Reminder{}, req)
			c.must(err)
			req.Nonce = reply.Nonce
		}
	}
}

func TestATapsWordAloneEndsNoAccordAndGivesNoFinding(t *testing.T) {
	longUnderRace(t)
	for _, when := range []string{"before its first lane", "after the replicas restarted"} {
		t.Run(when, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c, tap := unwatched(t, "--taps=2", "--vaults=3", "--samples=4", "--epoch=2s"), "tap-1"
				c.Chat(2)
				if when == "before its first lane" {
					tap = "tap-2"
					c.Amend(c.Add(tap))
					c.Kill(tap)
				} else {
					c.Kill(tap, "replica")
					c.Restart("replica")
				}
				time.Sleep(20 * time.Second) // The chance lasts for as long as that tap stays away.
				c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
				for _, name := range c.Names("replica") {
					_, err := quorum.New(c.As(tap)).Pinned(name).RemindOfLane(t.Context(), quorum.LaneSize{Lane: 99, Size: 1})
					c.must(err)
				}
				c.Restart("replica")
				time.Sleep(15 * time.Second)
				c.must(c.Ready("replica-0"))
				c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
				c.wantNoRecordsLost("only a tap's key says so")
			})
		})
	}
}

// The copies are from the open epoch, so no root is in doubt. The tap cannot read the records that it kept.
func TestRecordsThatOnlyATapRemembersGiveAFindingAndANewLane(t *testing.T) {
	longUnderRace(t)
	for name, restarted := range map[string][]string{"it keeps running": nil, "it restarts": {"tap"}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := unwatched(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=8s")
				c.WaitClosed(1)
				restore := c.backUpAll("replica")
				lost, err := evidence.ParseReceipt(c.Chat(3)[0].Receipt)
				c.must(err)
				time.Sleep(2 * time.Second)
				restore()
				c.Disk("tap-0").FailReads(lanewriter.UnsealedFile, syscall.EIO)
				c.Restart(append(restarted, "replica")...)
				c.waitRecordsLost("tap-0")
				_, err = c.Ledger().Complain(t.Context(), lost.Release)
				c.must(err)
				c.WaitClosed(3)
				if s := c.Standing(); !strings.Contains(s.Because, "may have lost answers") {
					t.Errorf("the standing is %s: %s", s.Overall, s.Because)
				}
				next, err := evidence.ParseReceipt(c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false)).Receipt)
				c.must(err)
				if next.Release.Lane.Number <= lost.Release.Lane.Number {
					t.Errorf("the tap goes on in lane %s", next.Release.Lane)
				}
				c.wantNoFinding("the operator is honest", func(f *evidence.Finding) bool { return f.Kind() == "concealment" })
			})
		})
	}
}

func TestReplicasOnOldCopiesSealNothingWhileVaultsThatKnowBetterAreAway(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c, lost := rollBackTheInspection(t)
		c.AllowHalt()
		c.Kill("vault")
		c.Restart("replica", "tap", "office", "checker")
		c.waitAnswering()
		for _, name := range c.Names("replica") { // The wait must outlast the disks that first noted it.
			c.Wipe(name)
			c.Restart(name)
			time.Sleep(2 * time.Second)
		}
		if bubble.Within(30*time.Second, func() bool { return c.Progress().Published > lost-3 }) {
			t.Error("an epoch is published a second time")
		}
		c.Restart("vault-1")
		c.waitReason("replica-0", "went back in time")
	})
}

func TestReplicasOnOldCopiesStopIfOnlyTheVaultsHaveAnAmendmentThatNoSealNames(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c, _ := loseAnAmendment(t, true)
		c.AllowHalt()
		c.waitReason("replica-0", "amendment 1 was certified")
	})
}

// So the operator gains nothing if a seal waits for its vaults.
func TestNothingIsServedWhileTheVaultsAreAwayAfterAColdStart(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c, _ := rollBackTheInspection(t)
		c.Kill("vault")
		c.Restart("replica", "tap", "office", "checker")
		for range 10 {
			time.Sleep(2 * time.Second)
			if c.Post("tap-0", bubble.Request("Hello", 5, false)).Whole() {
				t.Fatal("a request was answered")
			}
		}
	})
}

// Six vaults of nine can confirm no write, but they can open what was served before.
func TestWhatWasServedBeforeAColdStartIsAuditedWithoutThreeVaults(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=2", "--vaults=9", "--samples=4", "--epoch=2s")
		c.WaitClosed(1)
		answers, sealed := c.Chat(4), c.Progress().Sealed
		c.Kill("replica", "tap-1")
		time.Sleep(3 * time.Second) // Every stripe has its nine shards by then.
		c.Kill("vault-6", "vault-7", "vault-8")
		c.Restart("replica")
		c.WaitSealed(sealed + 2)
		c.WantClean()
		c.WantSealed(answers...)
	})
}

// The other three may have been restored with their memory, and only the absent one would know.
func TestWhileAReplicaIsAbsentASealWaitsForTwoOfTheOfficeAndTheCheckers(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=2s")
		c.WaitSealed(1)
		c.Kill("office", "checker-1", "checker-2")
		sealed := c.Progress().Sealed + 1
		c.WaitSealed(sealed)
		c.Kill("replica-3")
		time.Sleep(10 * time.Second)
		if now := c.Progress().Sealed; now > sealed {
			t.Fatalf("epoch %d is sealed", now)
		}
		c.waitReason("replica-0", "the seal waits to hear from office-0, checker-1, checker-2:")
		c.Restart("checker-1")
		c.WaitSealed(sealed + 1)
	})
}

func TestAProofThatAUserHasKeptStopsReplicasWhenEveryDiskHasGoneBack(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=3s")
		c.AllowHalt()
		restore := c.backUpAll(c.Names()...)
		receipt, err := evidence.ParseReceipt(c.Chat(1)[0].Receipt)
		c.must(err)
		c.WaitClosed(c.Progress().Sealed + 1)
		type ruling struct {
			Status   string
			Receipts []struct{ Proof []byte }
		}
		post := func(path string, body map[string]any) (r ruling) {
			data, _ := json.Marshal(body)
			response, err := c.HTTP.Post(c.Node("office-0").Public+"/api/v1/"+path, "application/json", bytes.NewReader(data))
			c.must(err)
			defer response.Body.Close()
			_ = json.NewDecoder(response.Body).Decode(&r)
			return r
		}
		proof := post("receipts", map[string]any{"releases": [][]byte{wire.Marshal(&receipt.Release)}, "prove": true})
		want := func(proof []byte, status string) {
			t.Helper()
			if got := post("reminders", map[string]any{"proof": proof}).Status; got != status {
				t.Fatalf("the status is %q, and should be %q", got, status)
			}
		}
		kept, forged := proof.Receipts[0].Proof, new(evidence.Inclusion)
		c.must(wire.Unmarshal(kept, forged))
		forged.Path.EpochRoot[0]++
		c.As("office-0").Sign(forged)
		want(wire.Marshal(forged), "")
		want(kept, "sealed")

		restore()
		c.Restart(c.Names()...)
		c.WaitReady(c.Names()...)
		c.WaitSealed(forged.Epoch)
		want(kept, "lost")
		c.wantSilentUntilStopped()
	})
}
