//go:build linux

package explorer

import (
	"context"
	"encoding/base64"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// The vaults or the replicas have little room, and greedy clients take all that they may during a storm.
func TestNoGreedyClientCostsARevealWhileRoomIsShort(t *testing.T) {
	longtest.Only(t)
	eachSeed(t, exploreRoom)
}

func exploreRoom(t *testing.T, seed uint64) {
	rng := rand.New(rand.NewPCG(seed, 6))
	var flags []string
	if seed%3 > 0 {
		flags = append(flags, "--node-flag=vault=--capacity=8000000")
	}
	r := startRun(t, rng, flags...)
	defer r.checker.Close()
	defer r.report(seed)
	r.moreFaults = []func(*action){(*action).sendGreedily, (*action).sendGreedily}
	if seed%3 < 2 {
		r.moreFaults = append(r.moreFaults, (*action).squeezeReplicas)
	}
	r.weather(rng, seed, tasks)
}

// sendGreedily sends one link long prompts, under one key or many. Some are given up before their first token, and so need
// not be retained.
func (a *action) sendGreedily() {
	const greed = "a greedy client"
	if !a.take(greed) {
		return
	}
	link, manyKeys := a.Node(oneOf(a.rng, a.Names("tap")...)).Public, a.rng.IntN(2) == 0
	a.hold("send long prompts to "+link, nil, func() func() {
		return a.repeat(fork(a.rng), 100*time.Millisecond, func(ctx context.Context, rng *rand.Rand) {
			text, key := make([]byte, 300_000), "greedy"
			_, _ = rand.NewChaCha8([32]byte{byte(rng.Uint32()), byte(rng.Uint32()), byte(rng.Uint32())}).Read(text)
			prompt := base64.StdEncoding.EncodeToString(text)
			if manyKeys {
				key = prompt[:8]
			}
			ctx, cancel := context.WithTimeout(ctx, oneOf(rng, 5*time.Millisecond, time.Second, time.Second))
			defer cancel()
			body := strings.Replace(bubble.Request(prompt, 2, false), "nano", "steady", 1)
			request, _ := http.NewRequestWithContext(ctx, http.MethodPost, link+"/v1/chat/completions", strings.NewReader(body))
			request.Header.Set("Content-Type", "application/json")
			request.Header.Set("Authorization", "Bearer "+key)
			if response, err := a.HTTP.Do(request); err == nil {
				response.Body.Close()
				if response.StatusCode == http.StatusTooManyRequests {
					totals.rationed.Add(1)
				}
			}
		})
	})
}

// squeezeReplicas leaves every replica's disk with room for only a few openings.
func (a *action) squeezeReplicas() {
	names := a.Names("replica")
	if !a.take("the replicas' room") {
		return
	}
	defer a.begin(names, "leave the replicas little room")()
	for _, name := range names {
		a.Disk(name).SetFree(uint64(12+a.rng.IntN(12)) << 20)
	}
	sleep.For(a.storm, around(a.rng, 10*time.Second))
	for _, name := range names {
		a.Disk(name).SetFree(1 << 30)
	}
}
