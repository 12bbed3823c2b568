package retention

import (
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/lab/load"
	"github.com/tapseal/tapseal/proto/vaultpb"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func startAgents(t *testing.T, flags ...string) *bubble.Cluster {
	return bubble.Start(t, append(flags, "--epoch=2s", "--samples=6", "--policy=probe=1000h")...)
}

// converse sends an agent's calls for some time, and wants whole answers.
func converse(t *testing.T, c *bubble.Cluster, from int, length time.Duration) {
	t.Helper()
	body := func(n int) string { return bubble.Conversation(from + n) }
	stop := c.StartLoad(bubble.Load{Rate: 5, Key: bubble.AgentsKey, Body: body})
	time.Sleep(length)
	if answers := stop(); len(answers) == 0 || len(answers.Failed()) > 0 {
		t.Fatalf("%d of %d calls failed", len(answers.Failed()), len(answers))
	}
}

// packBytes returns the size of one vault's shards of shared segments.
func packBytes(c *bubble.Cluster, vault string) (size int) {
	for _, s := range c.Shards(vault) {
		if s.Segment.Stream.Kind == shard.Shared {
			size += len(s.Data)
		}
	}
	return size
}

// rotFirstPack damages the first shard of large requests on each of some vaults.
func rotFirstPack(c *bubble.Cluster, vaults ...string) {
	for _, name := range vaults {
		c.Disk(name).Flip("shards/500000000000.v2.shards", 500)
	}
}

// Epochs are as many calls long as those of five minutes are for agents whose tools take 17 s.
func TestAgentsStayWithinTheStorageBudget(t *testing.T) {
	wantAgentsWithin(t, 1)
}

func TestAgentsInRacksTakeAtMostAFifthMore(t *testing.T) { wantAgentsWithin(t, 1.2, "--racks=3") }

func wantAgentsWithin(t *testing.T, budgets float64, flags ...string) {
	longtest.Only(t)
	for epoch, length := range map[string]time.Duration{"1h": 30 * time.Second, "5s": 75 * time.Second} {
		t.Run(epoch, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				shape := []string{"--taps=4", "--gateways=4", "--epoch=" + epoch, "--samples=6"}
				c := bubble.Start(t, append(shape, flags...)...)
				stop := c.StartReferenceLoad(load.Config{Rate: 30, Seed: 7, Agents: 1, AgentPause: 17 * time.Second / 60})
				sizes, stored := map[string]int64{}, int64(0)
				for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(time.Second / 2) {
					for _, vault := range c.Names("vault") {
						names, _ := c.Disk(vault).List()
						for _, name := range names {
							if size, err := c.Disk(vault).Size(name); err == nil && strings.HasPrefix(name, "shards/") {
								stored, sizes[vault+name] = stored+size-sizes[vault+name], size
							}
						}
					}
				}
				sent := stop().Bytes()
				budget := sent.New + sent.Answers + sent.Repeated/100
				t.Logf("%d bytes are stored for %+v, or %.2f of the budget", stored, sent, float64(stored)/float64(budget))
				if float64(stored) > budgets*float64(budget) || sent.Repeated < 10*sent.New {
					t.Fail()
				}
				if epoch != "1h" {
					c.WantClean()
				}
			})
		})
	}
}

func TestGatewaysShareWhatTheyHaveStoredEvenAfterARestart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=3", "--gateways=3", "--vaults=3", "--epoch=1h")
		converse(t, c, 0, 2*time.Second)
		for _, name := range c.Names("gateway") {
			restartInTurn(c, name)
			time.Sleep(2 * time.Second)
		}
		converse(t, c, 10, 2*time.Second)
		// The text and the recipes take 55 KB. Storing the first message twice would add 36 KB.
		if size := packBytes(c, vault(0)); size > 70_000 || size < 40_000 {
			t.Errorf("%d bytes are stored of a conversation of 86 KB", size)
		}
	})
}

// This is the first rule of shared text. The gateways still believe in a pack that has rotted on four vaults of five.
func TestARecipeCountsOnlyOnVaultsThatHoldItsSources(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := startAgents(t, "--taps=1", "--vaults=5")
		converse(t, c, 0, time.Second)
		c.WantClean()
		c.Stop("office")
		rotFirstPack(c, c.Names("vault")[1:]...)
		bubble.Eventually(t, "the alarm", func() bool { return c.Metric(vault(1), "vault_lost_blocks") > 0 })
		bubble.Eventually(t, "the gateway to end the connection that stored it", func() bool {
			return strings.Contains(c.Log(), "the vaults have lost some of what it stored")
		})
		converse(t, c, 5, 2*time.Second)
		if n := total(c, "gateway", "retention_failed_recipes_total"); n < 1 || n > 2 {
			t.Errorf("the two gateways had %v recipes refused", n)
		}
		c.Restart("office")
		c.WantClean()
	})
}

// callWithAnOldSource begins a long call, and returns once its source is behind the horizon. The cluster needs two
// taps, and a pace of one token a second.
func callWithAnOldSource(t *testing.T, c *bubble.Cluster) (wait func() bubble.History) {
	ask := func(tap, tokens string) (wait func() bubble.History) {
		body := func(int) string { return strings.Replace(bubble.Conversation(0), ":20,", ":"+tokens+",", 1) }
		wait = c.StartLoad(bubble.Load{Rate: 0.001, To: []string{tap}, Key: bubble.AgentsKey, Body: body})
		time.Sleep(time.Second)
		return wait
	}
	ask("tap-0", "1")()
	awaitFreed := func(epoch float64) {
		bubble.Eventually(t, "pruning", func() bool { return c.Metric(vault(0), "vault_pruned_epoch") >= epoch })
	}
	born := c.Metric(vault(0), "vault_pruned_epoch") + 1
	restartInTurn(c, "vault") // so that the source has a file of its own
	before, wait := packBytes(c, vault(0)), ask("tap-1", "25")
	if grown := packBytes(c, vault(0)) - before; grown > 1000 || grown <= 0 {
		t.Fatalf("the second call stores %d bytes", grown)
	}
	awaitFreed(born + shard.MaxLife + 1)
	return wait
}

// These are the other two rules. The calls' sources are of an epoch that was freed long before the calls are drawn, and
// meanwhile every vault is wiped.
func TestSourcesOutliveTheirEpochsAndEveryDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startAgents(t, "--taps=2", "--vaults=3", "--pace=1")
		wait := callWithAnOldSource(t, c)
		for _, name := range c.Names("vault") {
			c.Wipe(name)
			c.Restart(name)
			c.WaitReady(name)
		}
		if len(wait().Whole()) != 1 {
			t.Error("the long call failed")
		}
		c.WantClean()
		bubble.Eventually(t, "the text to be freed", func() bool { return total(c, "vault", "vault_bytes") == 0 })
	})
}

func TestAConversationOutlastsAKeyAndItsVaults(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := startAgents(t, "--taps=1", "--vaults=3", "--policy=max_age=5s")
		stop := c.StartLoad(bubble.Load{Rate: 2, Key: bubble.AgentsKey, Body: bubble.Conversation})
		check(t, c.RotateRetentionKey("add"))
		restartInTurn(c, "vault")
		check(t, c.RotateRetentionKey("use"))
		restartInTurn(c, "gateway")
		bubble.Eventually(t, "the old key's packs to go", func() bool { return c.RotateRetentionKey("drop") == nil })
		restartInTurn(c, "vault")
		// A restarted vault gets the newest recipes late. If its floor then falls, it compares its shards again, and
		// "tapseal accord" says to wait.
		bubble.Eventually(t, "the stored data to be well", func() bool { _, well := storedData(c); return well })
		for i := range 3 {
			c.Amend(c.Retire(vault(i)), c.Add(vault(i+3)))
			c.WaitReady(vault(i + 3))
			c.Kill(vault(i))
		}
		stop()
		c.WantClean()
	})
}

// A tenant's packs all go to the same nine vaults, and have no twins.
func TestACallGetsPastItsTenantsPausedVaults(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startAgents(t, "--taps=1", "--vaults=14")
		converse(t, c, 0, time.Second)
		homes := slices.DeleteFunc(c.Names("vault"), func(name string) bool { return packBytes(c, name) == 0 })
		c.Pause(homes[:3]...)
		stop := c.StartLoad(bubble.Load{Rate: 10, Key: bubble.AgentsKey, Body: bubble.Conversation})
		time.Sleep(3 * time.Second)
		for _, a := range stop() {
			if took := a.Ended.Sub(a.Sent); !a.Whole() || took > 200*time.Millisecond {
				t.Errorf("a call took %v, and is whole: %v", took, a.Whole())
			}
		}
		c.WantClean()
	})
}

// delayLarge keeps back the gateways' shards of large requests, from a call of the first result until one of the
// second.
func delayLarge(c *bubble.Cluster) (begin, end func()) {
	var mu sync.Mutex
	var kept []func()
	var delaying bool
	for _, name := range c.Names("gateway") {
		c.SetHooks(name, rpc.Hooks{Post: func(_ string, m proto.Message, post func(...proto.Message)) {
			mu.Lock()
			defer mu.Unlock()
			if shards, ok := m.(*vaultpb.Shards); ok && delaying && len(shards.Shards) > 0 {
				if s, _, _ := shard.Parse(shards.Shards[0]); s.Segment.Stream.Kind.Large() {
					m := proto.Clone(m)
					kept = append(kept, func() { post(m) })
					return
				}
			}
			post(m)
		}})
	}
	restartInTurn(c, "gateway")
	set := func(delay bool) {
		mu.Lock()
		defer mu.Unlock()
		for _, post := range kept {
			post()
		}
		kept, delaying = nil, delay
	}
	return func() { set(true) }, func() { set(false) }
}

func TestOnlyALargeRequestsOwnAnswerWaitsForItsRetention(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startAgents(t, "--taps=1", "--gateways=1", "--vaults=3", "--pace=50")
		begin, end := delayLarge(c)
		one := bubble.Load{Rate: 0.001, Key: bubble.AgentsKey, Body: bubble.Conversation}
		stopChats := c.StartLoad(bubble.Load{Rate: 20, Body: func(int) string { return bubble.Request("Hi", 1, true) }})
		begin()
		wait := c.StartLoad(one)
		time.Sleep(time.Second + 25*time.Millisecond)
		if total(c, "gateway", "gateway_running_exchanges") > 0 {
			t.Error("the engine has waited for the vaults")
		}
		end()
		if a := wait()[0]; !a.Whole() || a.Ended.Sub(a.Sent) < time.Second {
			t.Errorf("the answer came after %v, and is whole: %v", a.Ended.Sub(a.Sent), a.Whole())
		}

		// This answer is renewed, at some moment when its shards are kept back.
		wait = c.StartLoad(bubble.Load{Rate: 0.001, Body: func(int) string { return bubble.Request("Go on", 1200, true) }})
		for range 24 {
			begin()
			time.Sleep(time.Second)
		}
		end()
		for _, a := range stopChats() {
			if took := a.Ended.Sub(a.Sent); !a.Whole() || took > 100*time.Millisecond {
				t.Fatalf("a chat took %v, and is whole: %v", took, a.Whole())
			}
		}
		if !wait()[0].Whole() {
			t.Error("the renewed answer failed")
		}

		begin() // for so long that the write fails
		one.Timeout = time.Minute
		stream := make(chan []byte, 1)
		go func() { stream <- c.Post("tap-0", bubble.Conversation(0)).Response }()
		one.Body = func(n int) string { // A stream has had its status by then, with a keep-alive.
			return strings.Replace(bubble.Conversation(n), `"stream":true`, `"stream":false`, 1)
		}
		wait = c.StartLoad(one)
		time.Sleep(time.Second)
		if a := wait()[0]; a.Status != http.StatusServiceUnavailable {
			t.Errorf("a request that was never retained gets %d", a.Status)
		}
		if got := string(<-stream); strings.Contains(got, "choices") || !strings.Contains(got, `"error"`) {
			t.Errorf("a stream that was never retained gets %q", got)
		}
		end()
		c.WantClean()
	})
}

// TestWithoutAnyRuleOfSharedTextRevealsAreMissed takes each away, in a copy of the source, and runs the tests above.
func TestWithoutAnyRuleOfSharedTextRevealsAreMissed(t *testing.T) {
	for i, plants := range [][]struct{ file, right, wrong string }{
		{{"local.go", "!l.store.Holds(segments)", "len(segments) < 0"}},
		{{"store/floor.go", "if len(span.needs) == 0", "if true"}},
		// A wiped vault also rebuilds the sources that its recipes name, and either way is enough here.
		{{"repair/planner.go", " && c.Falls == other.Falls", ""}, {"repair/sources.go", "if index < 0 {", "if index < 0 || true {"}},
	} {
		t.Run(fmt.Sprint(i+1), func(t *testing.T) {
			changed := map[string]string{}
			for _, p := range plants {
				path, err := filepath.Abs("../../internal/operator/vault/" + p.file)
				check(t, err)
				changed[path] = longtest.Changed(t, path, p.right, p.wrong)
			}
			longtest.Only(t)
			overlay := longtest.Overlay(t, changed)
			const tests = "-run=ARecipeCountsOnly|SourcesOutlive"
			out, _ := exec.Command("go", "test", "-overlay", overlay, "-vet=off", ".", tests).CombinedOutput()
			if !regexp.MustCompile(`and [1-9][0-9]* missed reveals`).Match(out) {
				t.Errorf("not caught:\n%.900s", out)
			}
		})
	}
}

// Each crash leaves a file with a torn end, and no run of the vault lasts long enough to outlive what came before it.
func TestAVaultThatKeepsCrashingStillFreesText(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startAgents(t, "--taps=1", "--vaults=3", "--samples=2")
		files, first := c.Disk(vault(0)), map[string]int{}
		for run := range 18 {
			converse(t, c, run, time.Second/2)
			c.Kill(vault(0))
			names, _ := files.List()
			for _, name := range names {
				if began, known := first[name]; known && run-began > 14 {
					t.Fatalf("%s is still there after %d epochs", name, run-began)
				} else if size, _ := files.Size(name); !known && strings.HasSuffix(name, ".shards") {
					first[name] = run
					check(t, files.Write(name, size, []byte("torn")))
				}
			}
			c.Restart(vault(0))
			time.Sleep(3 * time.Second / 2)
		}
		c.WantClean()
	})
}

// rotAnOldSource destroys a pack that is behind the horizon, and that only a long call's recipe still needs. Before
// that, it has some vaults wiped and repaired.
func rotAnOldSource(t *testing.T, wiped ...string) error {
	c := startAgents(t, "--taps=2", "--vaults=3", "--pace=1")
	defer callWithAnOldSource(t, c)()
	for _, name := range wiped {
		c.Wipe(name)
		c.Restart(name)
		c.WaitReady(name)
	}
	c.Crash("vault")
	for _, name := range c.Names("vault") {
		c.Disk(name).Flip("shards/500000000000.v2.shards", 8*10_000)
		check(t, c.Disk(name).Remove("shards/500000000000.index")) // or it would wait for the shard to come back
	}
	c.Restart("vault")
	if !bubble.Within(8*time.Second, func() bool { return total(c, "vault", "vault_lost_blocks") > 0 }) {
		return fmt.Errorf("there is no alarm, and %d KB of the pack are left", packBytes(c, vault(0))/10_000*10)
	}
	return nil
}

func TestTheLossOfAnOldSourceRaisesTheAlarm(t *testing.T) {
	bubble.Test(t, func(t *testing.T) { check(t, rotAnOldSource(t)) })
}

func TestTheLossOfAnOldSourceRaisesTheAlarmAfterAWipe(t *testing.T) {
	bubble.Test(t, func(t *testing.T) { check(t, rotAnOldSource(t, vault(0))) })
}

// Vaults on busy hosts often stand still for tens of milliseconds. Storing each late call whole would add to that.
func TestVaultsThatAreOftenLateAreNotGivenMoreToStore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--gateways=1", "--vaults=12", "--epoch=1h")
		stop := c.StartReferenceLoad(load.Config{Rate: 40, Seed: 7, Agents: 1, AgentPause: time.Second / 4})
		for i := range 40 {
			late := []string{vault(i % 12), vault((i + 1) % 12), vault((i + 2) % 12)}
			c.Pause(late...)
			time.Sleep(80 * time.Millisecond)
			c.Resume(late...)
			time.Sleep(40 * time.Millisecond)
		}
		calls := stop().Group(load.Agents)
		whole := c.Metric("gateway-0", "retention_failed_recipes_total")
		t.Logf("%v of %d calls were stored whole", whole, calls.Sent)
		if whole == 0 || whole > 30 || calls.Answered != calls.Sent {
			t.Errorf("%+v", calls.Counts)
		}
	})
}
