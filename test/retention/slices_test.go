package retention

import (
	"context"
	"encoding/base64"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/idle"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/checker"
	"github.com/tapseal/tapseal/internal/operator/gateway"
	"github.com/tapseal/tapseal/lab/model"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// beginHugeCall returns as soon as a gateway knows of a call whose prompt takes two seconds to cross the link.
func beginHugeCall(t *testing.T) (_ *bubble.Cluster, answer chan bubble.Answer) {
	c := startAgents(t, "--taps=1")
	c.Chat(1)
	c.LimitRate(time.Microsecond)
	answer = make(chan bubble.Answer, 1)
	go func() { answer <- c.Post("tap-0", bubble.Request(strings.Repeat("a", 2<<20), 8, true)) }()
	bubble.Eventually(t, "the call", func() bool { return c.Metric("gateway-0", "gateway_running_exchanges") == 1 })
	if began := c.Metric("tap-0", "tap_open_exchanges"); began != 1 {
		t.Fatalf("the tap has %v exchanges open", began)
	}
	return c, answer
}

func TestSmallerRequestsOvertakeAHugeOneOnTheLink(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, huge := beginHugeCall(t)
		answers := []bubble.Answer{
			c.Post("tap-0", bubble.Request("hi", 8, true)), c.Post("tap-0", bubble.Conversation(0)), <-huge,
		}
		if ahead := answers[2].Ended.Sub(answers[1].Ended); ahead < time.Second/2 {
			t.Errorf("a chat and an agent's call ended only %v sooner", ahead)
		}
		c.LimitRate(0)
		c.WantClean()
		c.WantSealed(answers...)
	})
}

func TestAPromptThatIsCutOffLeavesNothingOpen(t *testing.T) {
	for _, dies := range []string{"tap-0", "gateway", "gateway-0"} {
		t.Run(dies, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c, huge := beginHugeCall(t)
				c.Kill(dies)
				if answer := <-huge; answer.Whole() != (dies == "gateway-0") { // It can then move to the other.
					t.Errorf("it got status %d", answer.Status)
				}
				c.LimitRate(0)
				c.Restart(dies)
				next := c.WaitAnswer("tap-0", bubble.Conversation(0))
				if sum := c.Settle(); sum.Match != sum.Challenges {
					t.Errorf("not every sample matches: %+v", sum)
				}
				c.WantSealed(next)
				bubble.Eventually(t, "an idle link", func() bool {
					return c.Metric("gateway-0", "gateway_running_exchanges")+c.Metric("tap-0", "tap_open_exchanges") == 0
				})
			})
		})
	}
}

// gibberish returns text that hardly compresses.
func gibberish(size int) []byte {
	b := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(size >> 20), byte(size)}).Read(b)
	return base64.StdEncoding.AppendEncode(nil, b)[:size]
}

// longest is an engine that gives a huge prompt the longest answer that any accord allows.
type longest struct{ inference.Replayer }

func (longest) Start(x *link.Exchange, emit func(*link.Piece)) (cancel func()) {
	emit(&link.Piece{
		Exchange: x.Number, Profile: x.Profile, Finish: wire.Length, Usage: wire.Usage{Prompt: 1, Completion: x.MaxTokens},
		Text:     gibberish(wire.MaxOutput(x.MaxTokens)),
		Metadata: gibberish(wire.MaxMetadata(x.MaxTokens, wire.MaxMetadataPerToken)),
	})
	return func() {}
}

func (l longest) Replay(
	ctx context.Context, x *link.Exchange, metadata []byte, emit func(*link.Piece) bool,
) (wire.Hash, error) {
	if len(x.Prompt) < link.HugePrompt { // a known answer
		return l.Replayer.Replay(ctx, x, metadata, emit)
	}
	l.Start(x, func(p *link.Piece) { emit(p) })
	return wire.Hash{1}, nil
}

// startLongest starts a cluster whose engines are longest. The stand-in's own context would not hold the largest prompts.
func startLongest(t *testing.T, flags ...string) *bubble.Cluster {
	c := startAgents(t, flags...)
	for _, name := range c.Names("gateway") {
		c.Wrap(name, func(daemon.Role) daemon.Role {
			return func(ctx context.Context, self *node.Self) error {
				return gateway.Run(ctx, self, gateway.Engines{Requests: longest{}}, 10)
			}
		})
		c.Restart(name)
	}
	for _, name := range []string{"replayer-0", "replayer-1", "replayer-2"} {
		c.Wrap(name, func(daemon.Role) daemon.Role {
			return func(ctx context.Context, self *node.Self) error {
				return checker.RunReplayer(ctx, self, func(m *wire.Model) []inference.Replayer {
					return []inference.Replayer{longest{model.Named(m.Name)}}
				}, idle.CPU{})
			}
		})
		c.Restart(name)
	}
	c.WaitSealed(3 + c.Amend(func(terms *wire.Terms) { terms.Models[0].MetadataPerToken = wire.MaxMetadataPerToken }))
	return c
}

func TestTheLargestExchangeIsOpenedAndMatches(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := startLongest(t, "--taps=1", "--policy=max_tokens=1048576", "--policy=max_body=67108864")
		answer := c.WaitAnswer("tap-0", bubble.Request(string(gibberish(openai.MaxBody-200)), wire.MaxTokens, true))
		if sum := c.WantClean(); sum.Bytes < 8<<20 || sum.Match == 0 {
			t.Errorf("it was not drawn: %+v", sum)
		}
		c.WantSealed(answer)
	})
}
