package load

import (
	"cmp"
	"iter"
	"math"
	"math/rand/v2"
	"time"
)

// The reference load is chat, with the sizes of Azure's public 2023
// conversation trace. Lengths are in tokens. They are log-normal, fitted to a mean and a p99.
// A tenant is one simulated customer. Tenants and links get traffic by Zipf's law, with the skew as its exponent.
const (
	bytesPerToken = 4
	promptMean    = 1155
	promptSigma   = 0.63  // p99 is about 4,100 tokens
	answerSigma   = 0.504 // p99 is about 600 tokens
	longPrompt    = 100_000

	maxPromptScale = 10 // see Config.PromptScale

	tenants     = 1000
	tenantSkew  = 1.1 // the busiest tenant sends 18% of the requests
	linkSkew    = 0.7 // the busiest link takes 41% of four, or 11% of 64
	prefixShare = 0.4 // the share of requests that begin with their tenant's system prompt
	prefixMax   = 300 // tokens

	// Arrivals are a Poisson process whose rate is drawn again for each burst.
	burstLength = 50 * time.Millisecond
	burstSigma  = 0.2
)

// AnswerMean is the mean length of an answer, in tokens.
const AnswerMean = 211

// A Group is a part of the traffic that is reported separately.
type Group string

// The performance targets apply to the first three groups, and must hold whatever the others do.
const (
	Ordinary Group = "ordinary" // chats
	Agents   Group = "agents"
	Huge     Group = "huge"       // agents' calls of 3.5 MB
	Apart    Group = "first-link" // with Config.Apart or Config.Hot
	Long     Group = "long"
	Unruly   Group = "unruly"
)

// An arrival is one scheduled request. The client that sends it generates its text from the seed.
type arrival struct {
	at             time.Duration // since the start of the run
	seed           uint64
	link, tenant   int
	prompt, answer int // tokens
	prefix         int // how many bytes of its tenant's system prompt it begins with
	repeated       int // how many of its bytes the tenant has sent before; for an agent, known once it is composed
	tries          int // that came before this one
	stream         bool
	group          Group
	call           *call // nil unless it is an agent's
}

// A schedule yields the arrivals of a run. It depends on the Config alone,
// never on how the servers respond.
type schedule struct {
	config         *Config
	rand           *rand.Rand
	links, tenants shares
	rate           float64 // requests a second, including the extra ones that Config.Hot adds

	now, burstEnd, burstRate float64 // seconds, seconds, requests a second

	agents, huge *population
	prefixSent   [tenants]int  // the most bytes of its system prompt that each tenant's chats have had
	instructed   [tenants]bool // whether each tenant's agents have made a call
}

func newSchedule(c *Config) *schedule {
	weights := linkWeights(len(c.Links))
	rate := c.Rate
	if c.Hot > 0 {
		hot := c.Hot / float64(len(weights))
		rate *= 1 - weights[0] + hot
		weights[0] = hot
	}
	s := &schedule{
		config:  c,
		rand:    rand.New(rand.NewPCG(c.Seed, 0)),
		links:   sharesOf(weights),
		tenants: zipf(tenants, tenantSkew),
		rate:    rate,
	}
	s.agents, s.huge = s.newPopulation(c.Agents, false), s.newPopulation(c.Huge, true)
	return s
}

// linkWeights returns each link's part of the traffic.
func linkWeights(n int) []float64 {
	weights := zipf(n, linkSkew)
	for i := n - 1; i > 0; i-- {
		weights[i] -= weights[i-1]
	}
	return weights
}

func (s *schedule) next() arrival {
	r, c := s.rand, s.config
	for {
		if s.burstRate > 0 {
			s.now += r.ExpFloat64() / s.burstRate
			if s.now < s.burstEnd {
				break
			}
		}
		s.now = s.burstEnd
		s.burstEnd += burstLength.Seconds()
		s.burstRate = logNormal(r, s.rate, burstSigma)
	}
	a := arrival{
		at:     time.Duration(s.now * float64(time.Second)),
		seed:   r.Uint64(),
		link:   s.links.at(r.Float64()),
		tenant: cmp.Or(c.Tenant, s.tenants.at(r.Float64())),
		prompt: int(math.Ceil(logNormal(r, promptMean*cmp.Or(c.PromptScale, 1), promptSigma))),
		answer: int(math.Ceil(logNormal(r, AnswerMean*cmp.Or(c.AnswerScale, 1), answerSigma))),
		group:  Ordinary,
	}
	prefixed := r.Float64() < prefixShare
	a.stream = r.Float64() >= c.Unstreamed
	switch u := r.Float64(); {
	case u < c.Unruly:
		a.group = Unruly
	case u < c.Unruly+c.Long:
		a.group, a.prompt = Long, longPrompt
	case u < c.Unruly+c.Long+c.Huge:
		a.group = Huge
		s.huge.fill(&a)
	case u < c.Unruly+c.Long+c.Huge+c.Agents:
		a.group = Agents
		s.agents.fill(&a)
	case a.link == 0 && (c.Apart || c.Hot > 0):
		a.group = Apart
	}
	if prefixed && a.call == nil {
		tokens := 1 + rand.NewPCG(c.Seed, uint64(a.tenant)).Uint64()%prefixMax
		a.prefix = min(a.prompt*bytesPerToken/2, int(tokens)*bytesPerToken)
		sent := &s.prefixSent[a.tenant]
		a.repeated, *sent = min(a.prefix, *sent), max(a.prefix, *sent)
	}
	return a
}

func logNormal(r *rand.Rand, mean, sigma float64) float64 {
	return mean * math.Exp(sigma*r.NormFloat64()-sigma*sigma/2)
}

// appendPrompt appends the arrival's prompt to dst. The first prefix bytes of
// it are the tenant's system prompt, the same throughout a run.
func (a *arrival) appendPrompt(dst []byte, runSeed uint64) (_ []byte, prefix int) {
	size := a.prompt * bytesPerToken
	var source rand.PCG
	if a.prefix > 0 {
		source.Seed(runSeed, uint64(a.tenant))
		source.Uint64() // which chose its length
		dst = english().append(dst, a.prefix, &source)
	}
	source.Seed(runSeed, a.seed)
	return english().append(dst, size-a.prefix, &source), a.prefix
}

// Prompts yields the reference load's prompts without end, each with its answer's
// length in tokens, for measuring a part of the system by itself.
func Prompts(seed uint64) iter.Seq2[[]byte, int] {
	return func(yield func([]byte, int) bool) {
		for s := newSchedule(&Config{Links: []string{""}, Rate: 1000, Seed: seed}); ; {
			a := s.next()
			if prompt, _ := a.appendPrompt(nil, seed); !yield(prompt, a.answer) {
				return
			}
		}
	}
}
