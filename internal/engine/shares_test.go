package engine

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestProfilesShareConversationsByTheWeightsOfTheirServers(t *testing.T) {
	old, canary := wire.Hash{1}, wire.Hash{2}
	to := routes{pools: map[wire.Hash][]*Pool{}}
	for _, profile := range []wire.Hash{old, canary} {
		to.pools[profile] = []*Pool{{config: PoolConfig{Model: declared(VLLM)}, fleet: newFleet(), members: []*member{{server: new(Server)}}}}
		to.pools[profile][0].members[0].inService.Store(new(target))
	}
	const conversations = 10_000
	moved := map[int]bool{}
	wantShare := func(weight, share, margin float64) {
		t.Helper()
		to.pools[canary][0].members[0].server.weight.Store(&weight)
		for n := range conversations {
			x := &link.Exchange{Profile: old, OtherProfiles: []wire.Hash{canary}}
			x.Prompt = link.UserPrompt(fmt.Sprint(n))
			chosen := to.chooseProfile(x)
			x.Prompt = append(x.Prompt[:len(x.Prompt)-2], `,{"role":"assistant","content":""},{"role":"user"}]}`...)
			if to.chooseProfile(x) != chosen || moved[n] && chosen == old {
				t.Fatalf("conversation %d changed its profile for no reason", n)
			} else if chosen == canary {
				moved[n] = true
			}
		}
		if got := float64(len(moved)) / conversations; got < share-margin || got > share+margin {
			t.Errorf("a weight of %g gets %g of the conversations, want %g", weight, got, share)
		}
	}
	wantShare(0, 0, 0)
	wantShare(0.01, 0.01, 0.004)
	wantShare(3, 0.75, 0.02)
	to.pools[old][0].members[0].running.Store(maxRunning)
	wantShare(0, 1, 0)
	to.pools[canary][0].members[0].running.Store(maxRunning) // It can at least say that it is overloaded.
	to.pools[old][0].members[0].inService.Store(nil)
	wantShare(0, 1, 0)
}

func TestAListGivesItsServersWeights(t *testing.T) {
	for after, want := range map[string]float64{
		"": 1, "/v1 \tweight=0.25 # canary\r\n": 0.25, " weight=0": 0,
		" 0.25": -1, " weight=-1": -1, " weight=NaN": -1, " weight=1%": -1, " weight=1 weight=2": -1,
	} {
		path := filepath.Join(t.TempDir(), "servers")
		if err := os.WriteFile(path, []byte("http://127.0.0.1:1"+after), 0o600); err != nil {
			t.Fatal(err)
		}
		d, err := OpenDirectory(t.Context(), []Address{{"m", filePrefix + path}}, "", Options{})
		if refused := err != nil && strings.Contains(err.Error(), "line 1: only a weight"); refused != (want < 0) {
			t.Errorf("%q: got %v", after, err)
		} else if !refused && *d.Servers()[0].weight.Load() != want {
			t.Errorf("%q has the weight %g", after, *d.Servers()[0].weight.Load())
		}
	}
}

func TestTwoProfilesOfOneNameMustBeToldApart(t *testing.T) {
	first, second := *declared(VLLM), *declared(VLLM)
	second.Hardware = "another"
	if CheckProfilesDiffer(nodetest.New(t, nil).Accord, []wire.Model{first, second}) == nil {
		t.Error("nodes would take one's servers for the other's")
	}
}
