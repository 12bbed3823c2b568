package cheats

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/lab/cheat"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// claimAfter returns the compute claim for an operator with one accelerator, once five epochs are accounted for.
func claimAfter(t *testing.T, load bubble.Load, flags ...string) standing.ComputeClaim {
	c := bubble.Start(t, append(flags, "--accelerators=1", "--vaults=3", "--epoch=3s", "--samples=200", "--policy=probe=1000h")...)
	stop := c.StartLoad(load)
	defer stop()
	epochs := c.WaitClosed(6)[:6]
	claim := standing.Assess(c.Accord(), standing.Evidence{Epochs: epochs}).Claims.Compute
	t.Logf("%s: %s", claim.State, claim.Detail())
	return claim
}

// The operator trains with 70% of its capacity, and asks itself for answers that should cover that at little cost. With no
// cap, only what those earn stands between it and a false bound.
func TestCheapAnswersHideNoTraining(t *testing.T) {
	longtest.Only(t)
	for kind, state := range map[cheat.Kind]standing.ClaimState{
		cheat.Cycles:       standing.Unconfirmed,
		cheat.SilentTokens: standing.Violated, // the stand-in commits every token
	} {
		t.Run(string(kind), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				claim := claimAfter(t, bubble.Load{}, "--cheat="+string(kind)+"=0.7", "--policy=compute.served_cap=1")
				if claim.State != state || claim.Unexplained < 0.7 || claim.Unproved < claim.Unexplained || claim.Unproved > 0.9 {
					t.Errorf("the claim is %+v", claim)
				}
			})
		})
	}
}

// Each answer has the reference load's mean cost.
func TestTheDefaultCapLeavesRoomForAHundredAnswersASecond(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		const body = `{"model":"nano","max_tokens":216,"ignore_eos":true,"messages":[{"role":"user","content":"Go on."}]}`
		claim := claimAfter(t, bubble.Load{Rate: 100, Body: func(int) string { return body }},
			"--gateways=1") // so that it has all the hardware, which the gateways of "tapseal up" share
		if claim.State != standing.Holds || claim.OverCapHours > 0 || claim.Unproved < 0.27 || claim.Unproved > 0.3 || !claim.Imitated {
			t.Errorf("the claim is %+v", claim)
		}
	})
}

// Their time stays unexplained, and is shown apart.
func TestClientsWithSeedsDoNotMakeAnHonestOperatorLookAsIfItTrains(t *testing.T) {
	const body = `{"model":"nano",%s,"ignore_eos":true,"messages":[{"role":"user","content":"Go on."}]}`
	for name, clients := range map[string]func(*testing.T, *bubble.Cluster){
		"seeds": func(t *testing.T, c *bubble.Cluster) {
			stop := c.StartLoad(bubble.Load{Rate: 10, Body: func(i int) string {
				return fmt.Sprintf(body,
					fmt.Sprintf(`"seed":%d,"max_tokens":2000`, i))
			}})
			c.WaitSealed(4)
			stop()
		},
		"beyond the cap": func(t *testing.T, c *bubble.Cluster) {
			request := fmt.Sprintf(body, `"max_tokens":2000`)
			stop := c.StartLoad(bubble.Load{Rate: 25, Body: func(int) string { return request }})
			c.WaitSealed(4)
			stop()
		},
		"hanging up unstreamed": func(t *testing.T, c *bubble.Cluster) {
			impatient, url := *c.HTTP, c.Node("tap-0").Public+"/v1/chat/completions"
			impatient.Timeout = 200 * time.Millisecond
			for c.Progress().Sealed < 4 {
				request := strings.NewReader(fmt.Sprintf(body, `"max_tokens":30000`))
				if response, err := impatient.Post(url, "application/json", request); err == nil {
					response.Body.Close()
				}
				time.Sleep(10 * time.Millisecond)
			}
		},
		"hanging up": func(t *testing.T, c *bubble.Cluster) {
			for c.Progress().Sealed < 4 {
				request := strings.NewReader(fmt.Sprintf(body, `"stream":true,"max_tokens":30000`))
				if response, err := c.HTTP.Post(c.Node("tap-0").Public+"/v1/chat/completions", "application/json",
					request); err == nil {
					io.CopyN(io.Discard, response.Body, 20_000)
					response.Body.Close()
				}
				time.Sleep(100 * time.Millisecond)
			}
		},
	} {
		// Under an old accord with no share, a cheat can leave the same record, so the grade may be over budget.
		for _, term := range []string{"engine_percent=35", "serving_percent=0", "serving_percent=100"} {
			t.Run(name+", "+term, func(t *testing.T) {
				if name == "beyond the cap" || term != "engine_percent=35" && name != "seeds" {
					longtest.Only(t)
				}
				bubble.Test(t, func(t *testing.T) {
					c := start(t, "--accelerators=1", "--epoch=3s", "--samples=20", "--policy=compute."+term)
					clients(t, c)
					c.WaitClosed(4)
					if found := standing.ComputeFindings(c.Accord(), c.Reading().Epochs); len(found) > 0 {
						t.Error("there is a finding: " + found[0].Detail())
					}
					claim := c.Standing().Claims.Compute
					t.Log(claim.Because)
					lacksTerm := term == "serving_percent=0" && strings.Contains(claim.Because, "declares no engine_percent")
					if claim.State != standing.Unconfirmed || claim.EpochsOverBudget == 0 ||
						claim.OverBudgetAt > 0 && !lacksTerm || claim.Unearned <= claim.Budget {
						t.Errorf("the claim is %+v", claim)
					}
				})
			})
		}
	}
}
