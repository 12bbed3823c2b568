package engine

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/enginetest"
)

// strangers must share no cache.
var strangers = []struct{ key, salt string }{{"alice", ""}, {"bob", ""}, {"", "s"}, {"alice", "s"}, {"bob", "s"}}

// lastPiece returns the piece that ends an exchange.
func lastPiece(pool *Pool, x *link.Exchange) link.Piece {
	last := make(chan link.Piece)
	pool.Start(x, func(p *link.Piece) {
		if p.Finish != wire.Open {
			last <- *p
		}
	})
	return <-last
}

func TestEveryRequestHasASaltOfItsTenantAndItsCacheSalt(t *testing.T) {
	for engine, more := range map[string]string{VLLM: "", SGLang: "", LlamaCpp: `"cache_prompt":false,`} {
		synctest.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			members, salts, requests := regexp.MustCompile(`"cache_salt":"\w{64}",`+more), map[string]bool{}, 0
			pool := newPool(t, declared(engine), 0, inMemory(t, func(w http.ResponseWriter, r *http.Request) {
				if engine == LlamaCpp {
					w.Header().Set(runHeader, "loaded=1")
				}
				if r.Method == http.MethodGet {
					reporting(w, r)
					return
				}
				body, _ := io.ReadAll(r.Body)
				mu.Lock()
				salts[string(members.Find(body))] = true
				requests++
				mu.Unlock()
				answering(w, r)
			}))
			want := 0
			for i, who := range strangers {
				want++
				if who.salt == "" { // Each prompt then has its own.
					want += 2
				}
				for _, prompt := range []string{
					"{" + probeChat,
					`{"task":{"kind":"complete","n":2,"max_tokens":2},"inputs":["A"]}`,
					`{"task":{"kind":"embed"},"inputs":["stone"]}`,
				} {
					x := asking(who.key)
					x.Prompt, x.Cache.Salt, x.MaxTokens = []byte(prompt), []byte(who.salt), 100
					lastPiece(pool, x)
				}
				if salts[""] || len(salts) != want || requests != 4*(i+1) {
					t.Fatalf("after %v, %s has had %d requests with the salts %v", who, engine, requests, salts)
				}
			}
		})
	}
}

// A client can tell its server from the time, or from which of its own prompts are cached there.
func TestAnotherTenantsPromptDoesNotChooseTheServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers := imitate(8)
		pool := gateways(t, 1, declared(VLLM), servers)[0]
		for key := range 10 {
			wantAnswer(t, pool, asking(fmt.Sprint(key), "a secret"))
		}
		if serversWith(servers, "a secret") == 1 {
			t.Error("every right guess went to the server that had the secret")
		}
	})
}

// With two slots, prompts pass through the server's cache in memory too.
func TestARealEngineCachesForATenantItsOwnPromptsAndNoOthers(t *testing.T) {
	t.Parallel()
	s := startLlama(t, enginetest.Config{Slots: 2})
	pool := newPool(t, describe(t, s), 0, s)
	const words = 100
	chat := []string{"My secret is" + strings.Repeat(" the", words)}
	for call := range 3 {
		for _, who := range append(strangers, struct{ key, salt string }{}) {
			x := asking(who.key, chat...)
			x.Cache.Salt, x.MaxTokens = []byte(who.salt), 2
			p := lastPiece(pool, x)
			if p.Usage.Prompt < words || call == 0 && p.Cached > 0 || call > 0 && p.Cached < words {
				t.Errorf("call %d of %v: %d of %d tokens were cached", call, who, p.Cached, p.Usage.Prompt)
			}
		}
		chat = append(chat, "Yes.", "Go on.")
	}
}

func TestARealEngineShowsAClientWithNoKeyNoPartOfAnothersFirstTurn(t *testing.T) {
	t.Parallel()
	s := startLlama(t, enginetest.Config{Slots: 1})
	pool := newPool(t, describe(t, s), 0, s)
	for _, word := range []string{"river", "stone"} {
		x := asking("", "The first word of my secret is water, and the second is "+word)
		if p := lastPiece(pool, x); p.Usage.Prompt == 0 || p.Cached > 0 {
			t.Errorf("%d of %d tokens were cached", p.Cached, p.Usage.Prompt)
		}
	}
}
