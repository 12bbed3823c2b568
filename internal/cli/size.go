package cli

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
)

// A cost is a role's processor time: in cores for each link that has traffic, and otherwise in µs.
type cost struct{ link, request, promptToken, answerToken float64 }

// These are all the measured costs. journal/sizing.md has the commands that give them, and the machine.
var (
	tapCost     = cost{0.1, 105, 0.005, 5}
	gatewayCost = cost{0.058, 128, 0.052, 2.6 + adapterToken}
	vaultsCost  = cost{0.09, 0, 0.035, 0}
	replicaCost = cost{0.025, 4, 0.003, 0.02} // of each one
)

const (
	adapterToken = 50 // µs that a gateway takes to read a token from a real engine
	leastLinks   = 8  // fewer cost the nodes that they share as much

	bytesPerToken = 4.1
	storedPerByte = 1.1  // in the vaults, with racks
	recordBytes   = 111  // on a replica, for each request
	openingBytes  = 48e6 // on a replica, for each sample of an epoch, if clients send the most that the defaults allow

	// The longest answers are the likeliest to be drawn by byte. This is for the reference load, whose p99 is thrice its mean.
	drawnLength = 1.15

	mostHold, mostSamples = 1000, accord.SampleRate * 3600

	tapsCores = 2.0 // busy ones, beyond which another link is better than a larger tap
	busyShare = 0.5 // of a machine's cores, beyond which the p99 doubles
	fullShare = 0.8 // of a disk, beyond which clients get 429
)

type sizeCmd struct {
	Rate         float64       `required:"" placeholder:"PER_S" help:"Requests a second, at the peak."`
	PromptTokens float64       `default:"1155" placeholder:"N" help:"The mean prompt (default: 1155)."`
	AnswerTokens float64       `default:"211" placeholder:"N" help:"The mean answer, which is 0 for embeddings (default: 211)."`
	Links        uint32        `placeholder:"N" help:"Links (default: as few as carry the load, and one to spare)."`
	Epoch        time.Duration `default:"5m" help:"The policy's epoch."`
	Hold         uint32        `default:"12" help:"The policy's hold, in epochs."`
	Samples      float64       `default:"3000" placeholder:"PER_HOUR" help:"Samples an hour (default: 3000)."`
	Pace         float64       `default:"50" placeholder:"TOKENS_PER_S" help:"How fast a checker's engine writes one answer (default: 50)."`
	Prefill      float64       `default:"5000" placeholder:"TOKENS_PER_S" help:"How fast it reads one prompt (default: 5000)."`
	OutputFlags
}

// A sizeRow is what each node of a role needs.
type sizeRow struct {
	Role    string  `json:"role"`
	Nodes   float64 `json:"nodes"`
	Cores   float64 `json:"cores"`
	Busy    float64 `json:"busy_cores"` // at the peak, with every node up
	DiskGB  float64 `json:"disk_gb"`
	Replays float64 `json:"replays_at_once,omitempty"`
}

func (c sizeCmd) rows() []sizeRow {
	load := func(k cost) float64 {
		return c.Rate * (k.request + k.promptToken*c.PromptTokens + k.answerToken*c.AnswerTokens) / 1e6
	}
	links := float64(c.Links)
	if links == 0 {
		links = 1 + math.Ceil(load(tapCost)/(tapsCores-tapCost.link))
	}
	// The nodes that are left must carry the load while some share of them is down.
	row := func(role string, nodes, busy, down, bytes float64) sizeRow {
		return sizeRow{role, nodes, math.Ceil(busy / (1 - down) / busyShare), math.Round(busy*100) / 100, math.Ceil(bytes / fullShare / 1e9), 0}
	}
	busy := func(k cost) float64 { return max(links, leastLinks)*k.link + load(k) }
	kept := c.Rate * c.Epoch.Seconds() * float64(c.Hold+3) // Besides those, one epoch is open, one audited, and one being freed.
	inRacks := func(least, busy, each float64) float64 { return 3 * math.Ceil(max(least, busy/each)/3) }
	gateways, vaults := inRacks(3, busy(gatewayCost), 8), inRacks(9, busy(vaultsCost), 2)
	text := kept * (c.PromptTokens + c.AnswerTokens) * bytesPerToken

	perSecond := c.Samples / time.Hour.Seconds()
	replay := drawnLength * (c.PromptTokens/c.Prefill + c.AnswerTokens/c.Pace)
	return []sizeRow{
		row("tap", links, tapCost.link+load(tapCost)/links, min(1/links, 1-1/links), 0),
		row("gateway", gateways, busy(gatewayCost)/gateways, 1./3, 0),
		row("vault", vaults, busy(vaultsCost)/vaults, 1./3, text*storedPerByte/vaults),
		row("replica", 4, busy(replicaCost), 0, kept*recordBytes+perSecond*c.Epoch.Seconds()*openingBytes),
		{Role: "checker", Nodes: 3, Cores: 2, Replays: math.Ceil(perSecond * replay / busyShare)},
		{Role: "office", Nodes: 1, Cores: 2},
	}
}

func (c sizeCmd) Run() error {
	for _, n := range []float64{c.Rate, c.PromptTokens, c.PromptTokens + c.AnswerTokens, c.Epoch.Seconds(), c.Samples, c.Pace, c.Prefill} {
		if !(0 < n && n < 1e9) || c.AnswerTokens < 0 {
			return errors.New("rates, tokens, samples and the epoch must each be above 0, and below a billion")
		}
	}
	rows := c.rows()
	switch {
	case rows[0].Nodes > wire.MaxTaps:
		return fmt.Errorf("that is %.0f links, and a site has at most %d: size each of several sites", rows[0].Nodes, wire.MaxTaps)
	case c.Hold > mostHold:
		return fmt.Errorf("--hold is at most %d", mostHold)
	case c.Samples > mostSamples:
		return fmt.Errorf("--samples is at most %d, which is as many as the replicas can take", mostSamples)
	}
	err := PrintRows(c.OutputFlags, rows, "ROLE\tNODES\tCORES EACH\tDISK EACH", func(r sizeRow) string {
		return fmt.Sprintf("%s\t%.0f\t%.0f\t%.0f GB", r.Role, r.Nodes, r.Cores, max(r.DiskGB, 1))
	})
	if err != nil || c.JSON {
		return err
	}
	tokens := c.Samples / time.Hour.Seconds() * drawnLength
	fmt.Printf("\nEach checker's engines must hold every model, and run %.0f replays at once. They read %.0f tokens a second, and write %.0f.\n",
		rows[4].Replays, tokens*c.PromptTokens, tokens*c.AnswerTokens)
	fmt.Println("That leaves each machine half idle with a link or one rack of three down. It leaves out your own engines, and is no substitute for a rehearsal.")
	fmt.Println(`It takes every prompt for new text, so agents need much less. For them, and for memory, see "Sizing" in the documents.`)
	return nil
}
