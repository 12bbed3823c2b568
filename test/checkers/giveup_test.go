package checkers

import (
	"bytes"
	"context"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/promises/verify"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// To the checkers, a cheat that made up the answer looks the same as an honest operator whose servers have more memory.
func TestARequestThatTwoCheckersEnginesDoNotSurviveEndsAndAccusesNobody(t *testing.T) {
	for _, engines := range []int{2, wire.Checkers} {
		t.Run(fmt.Sprint(engines), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := start(t, "--vaults=3", "--samples=4", "--policy=probe=1000h", "--policy=give_up=25s")
				for n := range engines {
					c.replaceEngine(n, killedBy("poison", "story"))
				}
				epoch := c.drawAlone("poison")
				c.Chat(20)
				time.Sleep(20 * time.Second)
				if v := c.summaries(epoch, epoch)[0].Verdicts(); v.Pending() != v.Challenges {
					t.Fatalf("before the term is over, the verdicts are %+v", v)
				}
				c.await("later epochs to be archived", func(s quorum.Status) bool { return s.Frozen > epoch+5 })
				if v := c.summaries(epoch, epoch)[0].Verdicts(); v.Unreplayed != v.Challenges {
					t.Errorf("the verdicts are %+v", v)
				}
				if s := c.Standing(); s.Claims.Answers.State != standing.Unconfirmed || len(c.dissenters()) > 0 {
					t.Errorf("the answers are %s, and %v dissent", s.Claims.Answers.State, c.dissenters())
				}
				bubble.Eventually(t, "the console to say so", func() bool {
					return strings.Contains(c.Page("/findings"), "could not check answers")
				})
				page := c.Page(fmt.Sprint("/epochs/", epoch))
				if !strings.Contains(page, "Not replayed") || strings.Contains(page, `class="tag bad"`) {
					t.Errorf("the epoch's page is %s", page)
				}
				if api := c.Page(fmt.Sprint("/api/v1/epochs/", epoch)); regexp.MustCompile(`"dissent": ?true`).MatchString(api) {
					t.Error("the console says that a checker dissents")
				}
				second := must(verify.ParseAccord([]byte(c.Page("/accord.toml"))))
				if b := must(second.Bundle(wire.Marshal(c.bundle(epoch)))); b.Challenges[0].Verdict != verify.NotReplayable {
					t.Errorf("the second verifier says %d", b.Challenges[0].Verdict)
				}
			})
		})
	}
}

func TestCheckersThatReturnAfterTheTermStillWaitForTheirEngines(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--vaults=3", "--samples=4", "--epoch=5s", "--policy=probe=1000h", "--policy=give_up=30s",
			"--cheat=other-model=1")
		c.Kill("checker-1", "checker-2")
		epoch := c.drawAlone("story")
		time.Sleep(40 * time.Second)
		started := time.Now()
		cold := func(_ context.Context, x *link.Exchange) bool {
			return asks(x, "story") && time.Since(started) < 4*time.Second
		}
		c.replaceEngine(1, cold)
		c.replaceEngine(2, cold)
		c.Restart("checker-1", "checker-2")
		if v := c.wantVotes(epoch, time.Minute); v.Mismatch == 0 || v.Unreplayed > 0 {
			t.Errorf("the verdicts are %+v", v)
		}
	})
}

// withWeakEngines starts a cluster in which some checkers cannot replay a prompt of "poison".
func withWeakEngines(t *testing.T, checkers []int, flags ...string) *testCluster {
	c := start(t, append(flags, "--replicas=4", "--vaults=3", "--samples=4", "--policy=probe=1000h")...)
	for _, n := range checkers {
		c.replaceEngine(n, alwaysFails("poison"))
	}
	return c
}

func TestAChallengeWithThreeDifferentVotesEnds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := withWeakEngines(t, []int{1}, "--policy=give_up=10s", "--cheat=lying-checker=1")
		epoch := c.drawAlone("poison")
		c.await("its archive", func(s quorum.Status) bool { return s.Frozen >= epoch })
		if v := c.summaries(epoch, epoch)[0].Verdicts(); v.Unreplayed != v.Challenges {
			t.Errorf("the verdicts are %+v", v)
		}
		for _, name := range c.dissenters() {
			if name != "checker-2" {
				t.Errorf("%s is accused", name)
			}
		}
	})
}

func TestAnOperatorThatRevealsLateDoesNotShortenTheTerm(t *testing.T) {
	revealLate(t, func(*testCluster) { time.Sleep(25 * time.Second) })
}

func TestCheckersThatRestartAfterALateRevealTryForTheWholeTerm(t *testing.T) {
	longtest.Only(t)
	revealLate(t, func(c *testCluster) {
		time.Sleep(5 * time.Second)
		c.Restart("checker-1", "checker-2")
		time.Sleep(25 * time.Second)
	})
}

func TestCheckersThatOftenRestartStillGiveUp(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := withWeakEngines(t, []int{1, 2}, "--policy=give_up=40s", "--epoch=2s")
		epoch := c.drawAlone("poison")
		time.Sleep(25 * time.Second)
		c.Crash("checker-1", "checker-2")
		c.Restart("checker-1", "checker-2")
		time.Sleep(37 * time.Second)
		if v := c.summaries(epoch, epoch)[0].Verdicts(); v.Unreplayed != v.Challenges {
			t.Errorf("the verdicts are %+v", v)
		}
	})
}

// revealLate has a cheat reveal a whole term late. After wait, which takes less than the term, it mends the engines.
func revealLate(t *testing.T, wait func(*testCluster)) {
	bubble.Test(t, func(t *testing.T) {
		c := withWeakEngines(t, []int{1, 2}, "--policy=give_up=40s", "--epoch=2s", "--cheat=other-model=1")
		before := c.status().Sealed
		c.WaitAnswer("tap-0", bubble.Request("poison", 20, false))
		c.Kill("vault")
		time.Sleep(time.Minute)
		c.Restart("vault")
		wait(c)
		for n := range wire.Checkers {
			c.replaceEngine(n, alwaysFails("nothing"))
		}
		c.await("its archive", func(s quorum.Status) bool { return s.Frozen >= before+5 })
		var mismatches, givenUp uint32
		for _, s := range c.summaries(before+1, before+5) {
			mismatches, givenUp = mismatches+s.Verdicts().Mismatch, givenUp+s.Verdicts().Unreplayed
		}
		if mismatches == 0 || givenUp > 0 {
			t.Errorf("%d challenges mismatch, and %d were given up", mismatches, givenUp)
		}
	})
}

// The hook plays a replica that offers every challenge again, and keeps every vote that it is sent.
func TestACheckerWithABetterEngineStandsByItsGivingUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := withWeakEngines(t, []int{1}, "--policy=give_up=10s")
		var mu sync.Mutex
		var offered [][]byte
		sent := map[evidence.Reason]int{}
		liar := func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
			invoke grpc.UnaryInvoker, options ...grpc.CallOption,
		) error {
			err := invoke(ctx, method, request, reply, conn, options...)
			mu.Lock()
			defer mu.Unlock()
			if page, _ := reply.(*replicapb.Facts); method == replicapb.Replica_Unvoted_FullMethodName {
				offered = append(offered, page.Facts...)
				page.Facts = offered
			}
			batch, _ := request.(*replicapb.Submission)
			for _, data := range batch.GetFacts() {
				if v := new(evidence.Vote); wire.Unmarshal(data, v) == nil {
					sent[v.Reason]++
				}
			}
			return err
		}
		c.SetHooks("checker-1", rpc.Hooks{Dial: []grpc.DialOption{grpc.WithUnaryInterceptor(liar)}})
		c.Restart("checker-1")
		c.Kill("checker-2") // so that the epoch stays open
		c.waitVotes(c.drawAlone("poison"), 0, 1)
		c.replaceEngine(1, alwaysFails("nothing"))
		c.Kill("checker-1")
		c.Wipe("checker-1")
		c.Restart("checker-1")
		time.Sleep(15 * time.Second)
		replays := c.Metric("checker-1", "checker_replays_total")
		mu.Lock()
		defer mu.Unlock()
		if replays == 0 || len(sent) != 1 {
			t.Errorf("after %v replays, it has sent the votes %v", replays, sent)
		}
	})
}

// The others could end the challenge as not-replayable, with the liar's other vote.
func TestAReplicaThatIsCutOffShowsNoVerdictFromAVoteThatOnlyItHas(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := withWeakEngines(t, []int{1})
		c.Kill("checker-2")
		epoch := c.drawAlone("poison")
		c.waitVotes(epoch, 0)
		time.Sleep(2 * time.Second)
		vote, liar := c.bundle(epoch).Challenges[0].Votes[0], ledger.New(c.As("checker-2"))
		c.Partition([]string{"replica-0"}, c.Names("replica")[1:])
		liar.Self.Sign(&vote)
		if err := liar.Pinned("replica-0").Save(t.Context(), &vote); err != nil {
			t.Fatal(err)
		}
		alone := c.ledger.Pinned("replica-0")
		summary := must(alone.Epochs(ledger.SavedOnly(t.Context()), epoch, 1))[0]
		ch := must(alone.SavedBundle(t.Context(), epoch)).Challenges[0]
		if summary.Verdicts().Match > 0 || ch.Verdict() != evidence.Undecided {
			t.Errorf("it counts %+v, and its bundle has %d votes", summary.Verdicts(), len(ch.Votes))
		}
		c.Crash("replica")
		c.Restart("replica-0")
		if ch := c.savedAlone(epoch).Challenges[0]; ch.Verdict() != evidence.Undecided {
			t.Errorf("after a crash, its bundle has %d votes and the verdict %q", len(ch.Votes), ch.Verdict())
		}
	})
}

// savedAlone waits for the bundle that replica-0 gives without a majority.
func (c *testCluster) savedAlone(epoch uint64) (b *evidence.Bundle) {
	bubble.Eventually(c.t, "the replica to read its disk", func() bool {
		b, _ = c.ledger.Pinned("replica-0").SavedBundle(c.t.Context(), epoch)
		return b != nil
	})
	return b
}

func TestTheLastReplicaStillShowsAMismatchThatOnlyTwoCheckersFound(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := withWeakEngines(t, nil, "--cheat=other-model=1", "--policy=grace=1m")
		c.Kill("checker-2")
		epoch := c.drawAlone("story")
		c.waitVotes(epoch, 0, 1)
		time.Sleep(3 * time.Second)
		want := c.bundle(epoch).Challenges[0].Verdict()
		if c.status().Frozen >= epoch || want.Outcome() != evidence.Mismatch {
			t.Fatalf("the epoch is archived, or has the verdict %q", want)
		}
		c.Crash("replica")
		c.Restart("replica-0")
		if got := c.savedAlone(epoch).Challenges[0].Verdict(); got != want {
			t.Errorf("the verdict is %q, and was %q", got, want)
		}
	})
}

func TestTheBundleKeepsTheFirstVoteOfACheckerThatConceded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := withWeakEngines(t, []int{1}, "--policy=give_up=10s", "--cheat=lying-checker=1")
		epoch := c.drawAlone("poison")
		c.waitVotes(epoch, 0, 2)
		c.Kill("checker-2")
		first := c.bundle(epoch).Challenges[0].Votes[0]
		c.await("its archive", func(s quorum.Status) bool { return s.Frozen >= epoch })
		second := must(verify.ParseAccord([]byte(c.Page("/accord.toml"))))
		for _, b := range []*evidence.Bundle{c.bundle(epoch), must(c.ledger.FinalBundle(t.Context(), epoch))} {
			file := wire.Marshal(b)
			if !bytes.Contains(file, first.Signature[:]) {
				t.Errorf("the bundle has lost the vote of %s for %s", first.Signer, first.Reason)
			}
			if got := must(second.Bundle(file)).Challenges[0].Verdict; got != verify.NotReplayable {
				t.Errorf("the second verifier says %d", got)
			}
		}
		bubble.Eventually(t, "the console to show it", func() bool {
			return strings.Contains(c.Page(fmt.Sprintf("/epochs/%d/challenges/0", epoch)), "Before it gave up")
		})
	})
}

func TestACheckerThatCrashedStandsByAVoteThatOnlyALiarGot(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		if err := voteForALiarAndCrash(t, func(*testCluster) {}); err != nil {
			t.Error(err)
		}
	})
}

func TestACheckerThatLostItsDiskStandsByAVoteThatOnlyALiarGot(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		wipe := func(c *testCluster) { c.Wipe("checker-1") }
		if err := voteForALiarAndCrash(t, wipe); err != nil {
			t.Error(err)
		}
	})
}

// voteForALiarAndCrash lets checker-1's votes reach only a hook, which plays a lying replica. The checker returns with
// a worse engine. The result is an error if the liar can sign a sound file with another verdict than the ledger's.
func voteForALiarAndCrash(t *testing.T, whileDown func(*testCluster)) error {
	c := withWeakEngines(t, []int{2}, "--policy=give_up=10s")
	var hoarded atomic.Pointer[evidence.Vote]
	liar := func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
		invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		batch, _ := request.(*replicapb.Submission)
		if v := new(evidence.Vote); len(batch.GetFacts()) > 0 && wire.Unmarshal(batch.Facts[0], v) == nil {
			hoarded.Store(v)
			return context.DeadlineExceeded
		}
		return invoke(ctx, method, request, reply, conn, options...)
	}
	c.SetHooks("checker-1", rpc.Hooks{Dial: []grpc.DialOption{grpc.WithUnaryInterceptor(liar)}})
	c.Restart("checker-1")
	epoch := c.drawAlone("poison")
	c.waitVotes(epoch, 0)
	bubble.Eventually(t, "the liar to get a vote", func() bool { return hoarded.Load() != nil })
	vote, file := hoarded.Load(), c.bundle(epoch)
	forged := &file.Challenges[vote.Index]
	forged.Votes = append(forged.Votes, *vote)
	c.As("replica-0").Sign(file)
	if err := file.VerifySoFar(c.Accord()); err != nil {
		t.Fatal(err)
	}

	c.Crash("checker-1")
	whileDown(c)
	c.SetHooks("checker-1", rpc.Hooks{})
	c.replaceEngine(1, alwaysFails("poison"))
	c.Restart("checker-1")
	c.await("its archive", func(s quorum.Status) bool { return s.Frozen >= epoch })
	archived := c.bundle(epoch)
	want := archived.Challenges[vote.Index].Verdict()
	if want == evidence.Verdict(forged.Votes) {
		t.Fatalf("the ledger too says %s", want)
	}
	for _, file.Endings = range [][]evidence.Certificate{nil, archived.Endings} {
		c.As("replica-0").Sign(file)
		read := must(evidence.Unpack(c.Accord(), wire.Marshal(file)))
		if got := read.Challenges[vote.Index].Verdict(); got != evidence.Undecided && read.VerifySoFar(c.Accord()) == nil {
			return fmt.Errorf("the liar's file says %s, and the ledger %s", got, want)
		}
	}
	return nil
}
