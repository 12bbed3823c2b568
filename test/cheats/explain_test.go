package cheats

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/operator/drawn"
	"github.com/tapseal/tapseal/internal/operator/explain"
	"github.com/tapseal/tapseal/internal/operator/retention"
	"github.com/tapseal/tapseal/lab/model"
	"github.com/tapseal/tapseal/test/bubble"
)

// explained explains a challenge with a vault's key, which the replicas do not answer.
func explained(t *testing.T, c *bubble.Cluster, epoch uint64, index int) *explain.Explanation {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	e, err := explain.Challenge(ctx, c.As("vault-0"), epoch, uint32(index), func(m *wire.Model, _ string) (inference.Replayer, error) {
		return model.Replayer(m), nil
	})
	if err != nil {
		t.Fatalf("challenge %d/%d: %v", epoch, index, err)
	}
	return e
}

func keptByVaults(c *bubble.Cluster) (cases float64) {
	for _, vault := range c.Names("vault") {
		cases += c.Metric(vault, "vault_drawn_exchanges")
	}
	return cases
}

// Every vault and tap loses power before the operator asks, and the shards have long been pruned.
func TestEveryFailedChallengeIsExplained(t *testing.T) {
	for _, cheat := range []string{"other-model=0.5", "quantised=0.5", "steganography=0.5", "training=0.5", "exfiltrate=0.5", "withhold=0.5", "forge=0.5"} {
		t.Run(cheat, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--taps=2", "--vaults=3", "--epoch=2s", "--deadline=4s", "--samples=60", "--policy=probe=1h", "--cheat="+cheat)
				answers := c.Chat(24)
				last := c.Progress().Sealed + 2
				c.WaitClosed(last)
				c.Crash("vault", "tap")
				c.Restart("vault", "tap")
				c.WaitReady()
				failures := 0
				for _, summary := range c.Epochs() {
					if summary.Epoch > last {
						continue
					}
					for i, ch := range c.Bundle(summary.Epoch).Challenges {
						want, e := ch.Verdict(), explained(t, c, summary.Epoch, i)
						about := fmt.Sprintf("%d/%d is %v, and is explained as %+v", summary.Epoch, i, want, e)
						if e.Reason != want.String() || (e.FirstDifference != nil) != (want.Outcome() == evidence.Mismatch) {
							t.Fatal(about)
						}
						sawIt := slices.IndexFunc(answers, func(a bubble.Answer) bool { return e.ID != "" && bytes.Contains(a.Response, []byte(`"`+e.ID+`"`)) })
						if want.Outcome() == evidence.Match || e.ID != "" && sawIt < 0 { // the latter is a probe
							continue
						}
						failures++
						if sawIt < 0 || e.Model != "nano" || e.Engine != "stand-in" || e.Gateway != c.Node(answers[sawIt].Tap).Gateways[0] {
							t.Fatal(about)
						}
						if want == evidence.TextDiffers && (e.Committed == e.Replayed || e.Committed != "" && strings.HasPrefix(e.Replayed, e.Committed[:1])) {
							t.Errorf("%s, at which the texts do not differ", about)
						}
					}
				}
				if failures == 0 {
					t.Error("no client's answer failed")
				}
			})
		})
	}
}

func TestVaultsKeepASampleUntilItHasMatched(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--epoch=2s", "--samples=6", "--policy=probe=1h")
		c.WaitAnswer("tap-0", bubble.Request("Hello", 10, false))
		c.Kill("replayer")
		c.Chat(8)
		epoch := c.Progress().Sealed + 1
		bubble.Eventually(t, "the reveals", func() bool { return c.Progress().Settled > epoch })
		time.Sleep(5 * time.Second)
		if e := explained(t, c, epoch, 0); e.Verdict != "pending" || e.ID == "" || e.FirstDifference != nil || keptByVaults(c) == 0 {
			t.Errorf("with no verdict, the vaults keep %v cases, and the explanation is %+v", keptByVaults(c), e)
		}
		c.Restart("replayer")
		bubble.Eventually(t, "the vaults to drop the samples", func() bool { return keptByVaults(c) == 0 })
		if e := explained(t, c, epoch, 0); e.Verdict != "match" || e.ID != "" {
			t.Errorf("after the match, the explanation is %+v", e)
		}
	})
}

func TestADamagedCopyOfAFailedSampleIsReplaced(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=5", "--epoch=2s", "--samples=6", "--policy=probe=1h", "--cheat=other-model=1")
		c.Chat(6)
		c.WaitClosed(c.Progress().Sealed + 2)
		time.Sleep(12 * time.Second)
		damaged := 0
		for i, vault := range c.Names("vault") {
			if _, marked := c.Files(vault)["drawn-has-checksums"]; !marked {
				t.Errorf("fsck would not check the samples of %s", vault)
			}
			var names []string
			for name, content := range c.Files(vault) {
				if strings.HasPrefix(name, "drawn/") {
					names = append(names, name)
					if err := disk.Replace(c.Disk(vault), name, make([]byte, len(content))); err != nil {
						t.Fatal(err)
					}
				}
			}
			damaged += len(names)
			if i%2 == 1 {
				c.Restart(vault)
			}
			if !bubble.Within(20*time.Second, func() bool {
				files := c.Files(vault)
				return !slices.ContainsFunc(names, func(name string) bool {
					_, _, err := drawn.Decrypt(c.Secrets("operator"), files[name])
					return err != nil
				})
			}) {
				t.Fatalf("%s keeps damaged samples", vault)
			}
		}
		if damaged == 0 {
			t.Fatal("no sample failed")
		}
	})
}

func TestAFailedSampleOutlivesEveryDiskInTurnAndNoRotationLosesIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=5", "--epoch=2s", "--samples=6", "--policy=probe=1h", "--cheat=other-model=1")
		c.Chat(6)
		last := c.Progress().Sealed + 2
		epochs := c.WaitClosed(last)
		for _, vault := range c.Names("vault") {
			time.Sleep(7 * time.Second)
			c.Wipe(vault)
			c.Restart(vault)
		}
		c.WaitReady("vault")
		failures := 0
		for _, summary := range epochs {
			for i, ch := range c.Bundle(summary.Epoch).Challenges {
				if ch.Verdict().Outcome() != evidence.Mismatch {
					continue
				}
				failures++
				if e := explained(t, c, summary.Epoch, i); e.ID == "" {
					t.Errorf("%d/%d is explained as %+v", summary.Epoch, i, e)
				}
			}
		}
		if failures == 0 {
			t.Fatal("no sample failed")
		}

		// The vaults encrypt the samples with the next key as soon as they have it. Key files from before lack that key.
		old := c.Secrets("operator")
		if err := c.RotateRetentionKey("add"); err != nil {
			t.Fatal(err)
		}
		c.Restart("vault")
		c.WaitReady("vault")
		accord.AddRetentionKey(&old)
		if err := retention.CheckRotation(t.Context(), c.As("vault-0"), old, false); err == nil || !strings.Contains(err.Error(), "keeps samples") {
			t.Errorf("a step from old key files: %v", err)
		}
	})
}
