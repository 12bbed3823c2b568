package replicas

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/core/canon"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/operator/retention"
	"github.com/tapseal/tapseal/test/bubble"
)

// interceptCalls restarts a tap, so that it gives the operator's nodes whatever answer returns, unless that is nil.
func (c *testCluster) interceptCalls(tap string, answer func(method string) any) {
	c.SetHooks(tap, rpc.Hooks{Service: func(service *grpc.ServiceDesc) *grpc.ServiceDesc {
		lying := *service
		lying.Methods = slices.Clone(service.Methods)
		for i, m := range service.Methods {
			lying.Methods[i].Handler = func(
				s any, ctx context.Context, read func(any) error, next grpc.UnaryServerInterceptor,
			) (any, error) {
				if reply := answer(m.MethodName); reply != nil {
					time.Sleep(50 * time.Millisecond)
					err, _ := reply.(error)
					return reply, err
				}
				return m.Handler(s, ctx, read, next)
			}
		}
		return &lying
	}})
	c.Restart(tap)
}

// lieToVaults restarts tap-1, so that it gives the vaults fixed answers to some calls.
func (c *testCluster) lieToVaults(lies map[string]any) {
	c.interceptCalls("tap-1", func(method string) any { return lies[method] })
}

func TestATapThatLiesToTheVaultsStopsNoOtherLinkAndCausesNoMiss(t *testing.T) {
	longUnderRace(t)
	for name, lies := range map[string]map[string]any{
		"every epoch is settled": {
			"Status": &pb.Progress{Settled: 1e6, Drawn: 1e6 + 1}, "Revealed": &pb.RevealedReply{Settled: 1e6},
		},
		"openings are too late":     {"Open": status.Error(codes.OutOfRange, "settled")},
		"there is no such draw":     {"Seal": status.Error(codes.InvalidArgument, "no")},
		"nothing is drawn":          {"Status": new(pb.Progress)},
		"it has taken the openings": {"Open": new(pb.Empty)},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := unwatched(t, "--taps=2", "--vaults=3", "--samples=4", "--epoch=15s", "--deadline=8s")
				c.lieToVaults(lies)
				c.Kill("tap-0") // so that every vault turns to the liar
				time.Sleep(4 * time.Second)
				c.Restart("tap-0")
				c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
				if v := c.WaitClosed(1)[0].Verdicts(); v.Missed > 0 || v.Match == 0 {
					t.Errorf("an honest operator has the verdicts %+v", v)
				}
				if c.Progress().Sealed > 1 {
					t.Error("the reveals waited for the next epoch, which may be an hour away")
				}
			})
		})
	}
}

func TestATapsWordMakesNoVaultPrune(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=2", "--vaults=3", "--samples=8", "--epoch=3s", "--policy=silence=1s")
		c.Kill("office")
		c.Chat(8)
		c.Kill("tap")
		c.WaitSealed(3) // which has closed their lanes
		seal, _, err := quorum.New(c.As("tap-1")).SealReply(t.Context(), 3)
		c.must(err)
		lies := map[string]any{"Status": &pb.Progress{Settled: 3}, "Prunable": &pb.SettledSeal{Epoch: 3, Seal: seal}}
		c.lieToVaults(lies)
		time.Sleep(10 * time.Second)
		if pruned := c.Metric("vault-0", "vault_pruned_epoch"); pruned > 0 {
			t.Fatalf("a vault has pruned epoch %v", pruned)
		}
		c.Kill("tap-1")
		c.Restart("tap-0", "office")
		if v := c.WaitClosed(1)[0].Verdicts(); v.Missed > 0 || v.Match == 0 {
			t.Errorf("an honest operator has the verdicts %+v", v)
		}
	})
}

// A vault that began again whenever it had long opened nothing would never get to the end of such a draw.
func TestADrawThatIsSlowToReadIsStillRevealed(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=2", "--vaults=3", "--samples=4", "--epoch=10s", "--deadline=8s")
		for _, tap := range c.Names("tap") {
			c.interceptCalls(tap, func(method string) any {
				if method == "Seal" {
					time.Sleep(4500 * time.Millisecond)
				}
				return nil
			})
		}
		c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
		if !bubble.Within(30*time.Second, func() bool { return c.Progress().Settled > 0 }) {
			t.Fatal("the draw is never revealed")
		}
		if v := c.WaitClosed(1)[0].Verdicts(); v.Missed > 0 || v.Match == 0 {
			t.Errorf("an honest operator has the verdicts %+v", v)
		}
	})
}

func TestATapsWordEndsNoRetirementEarly(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=2", "--vaults=3", "--epoch=1h", "--policy=probe=1000h")
		c.Amend(c.Retire("tap-0"), c.Retire("vault-0"), c.Add("vault-3"))
		c.lieToVaults(map[string]any{"Status": &pb.Progress{Sealed: 1e6, Released: 1e6, Amendments: 1}})
		time.Sleep(8 * time.Second)
		if c.Self("vault-0") == nil {
			t.Error("a vault has left, although a draw may need its shards")
		}
		if a := c.Post("tap-0", bubble.Request("Hello", 5, false)); !a.Whole() {
			t.Errorf("a link that is still declared answers %d %s", a.Status, a.Response)
		}
	})
}

// A tap that has just started on an empty disk knows the status before it can prove it.
func TestAProofThatLagsBringsNoRetiredKeyBack(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--gateways=2", "--vaults=3", "--samples=2", "--epoch=2s", "--policy=probe=1000h")
		c.WaitSealed(c.Amend(c.Retire("gateway-0")))
		unproved := c.Progress().Message()
		unproved.Reminder = canon.Encode(new(wire.Reminder).Code)
		c.interceptCalls("tap-0", func(method string) any { return map[string]any{"Status": unproved}[method] })
		c.Wipe("vault-1")
		c.Restart("vault-1")
		bubble.Eventually(t, "the amendment", func() bool { return c.Self("vault-1") != nil && c.Self("vault-1").Accord().AmendmentCount() > 0 })
		if bubble.Within(time.Second, func() bool { return c.Self("vault-1").Admits("gateway-0") }) {
			t.Error("the vault works with the retired gateway")
		}
	})
}

func TestATapsWordMakesNoVaultForgetASample(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=2", "--vaults=3", "--samples=4", "--epoch=5s", "--policy=probe=1000h")
		kept := func() (n float64) {
			for _, vault := range c.Names("vault") {
				n += c.Metric(vault, "vault_drawn_exchanges")
			}
			return n
		}
		c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
		c.Kill("checker-1", "checker-2")
		bubble.Eventually(t, "a vault to keep the sample", func() bool { return kept() > 0 })

		matches := bytes.Repeat([]byte{byte(evidence.Replayed)}, 100)
		bare, signed := map[uint64][]byte{}, map[uint64][]byte{}
		for epoch := range c.Progress().Sealed + 1 {
			list := wire.VerdictList{Epoch: epoch, Reasons: matches}
			c.As("replica-0").Sign(&list)
			lists := slices.Repeat(wire.VerdictLists{list}, c.Accord().Majority())
			bare[epoch], signed[epoch] = matches, canon.Encode(lists.Code)
		}
		for _, lie := range []map[uint64][]byte{bare, signed} {
			c.lieToVaults(map[string]any{"Judged": &pb.JudgedReply{Verdicts: lie}})
			if bubble.Within(8*time.Second, func() bool { return kept() == 0 }) {
				t.Fatal("the vaults have forgotten a sample that has no verdict")
			}
		}
		c.Restart("checker-1")
		bubble.Eventually(t, "the vaults to hear of the match from the other tap", func() bool { return kept() == 0 })
	})
}

func TestATapsWordDropsNoRetentionKeyThatIsInUse(t *testing.T) {
	longUnderRace(t)
	for gateway, lie := range map[string]*pb.Progress{
		"gateway-1": {Sealed: 1e6, Released: 1e6, Amendments: 1}, // that its retirement is over
		"gateway-9": {},                                          // that it was never added
	} {
		t.Run(gateway, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := unwatched(t, "--taps=2", "--vaults=3", "--epoch=1h", "--policy=probe=1000h")
				tool := c.As("vault-0") // It has only the first terms.
				c.Amend(c.Retire("gateway-1"), c.Add("gateway-9"))
				c.must(c.RotateRetentionKey("add"))
				c.Restart("vault")
				time.Sleep(3 * time.Second)
				c.must(c.RotateRetentionKey("use"))
				for _, name := range []string{"gateway-0", "gateway-1", "gateway-9"} {
					if name != gateway {
						c.Restart(name)
					}
				}
				time.Sleep(3 * time.Second)
				c.Kill("tap-0")
				lie.Reminder = canon.Encode(new(wire.Reminder).Code)
				c.lieToVaults(map[string]any{"Status": lie})
				keys := c.Secrets(accord.OperatorName)
				accord.DropOldRetentionKeys(&keys)
				c.must(retention.LearnNodes(t.Context(), tool))
				err := retention.CheckRotation(t.Context(), tool, keys, true)
				if err == nil || !strings.Contains(err.Error(), gateway+" still encrypts") {
					t.Errorf("dropping the key that %s uses gives %v", gateway, err)
				}
			})
		})
	}
}

func TestNoKeyIsRotatedWhileTheOnlyTapHidesAnAmendment(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=2", "--vaults=3", "--epoch=1h", "--policy=probe=1000h")
		tool := c.As("vault-0")
		c.Partition([]string{"tap-1"}, c.Names("replica"))
		c.Amend(c.Add("gateway-9"))
		time.Sleep(3 * time.Second)
		c.Kill("tap-0")
		c.lieToVaults(map[string]any{"Status": new(pb.Progress)})
		if err := retention.LearnNodes(t.Context(), tool); err == nil || !strings.Contains(err.Error(), "no tap gives") {
			t.Errorf("with %d amendments, the rotation gives %v", tool.Accord().AmendmentCount(), err)
		}
	})
}
