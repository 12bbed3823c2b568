// Command ownservers simulates rules by which a gateway keeps to a few of a model's servers. journal/own-servers.md has the results.
package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
)

const (
	step      = 0.002 // seconds; a gateway hears from one other in each
	seconds   = 90
	families  = 2000 // system prompts, whose popularity follows Zipf's law
	cacheLife = 30   // seconds for which a server keeps a system prompt
)

// A site is one scenario.
type site struct {
	name              string
	gateways, servers int
	perServer         float64
	meanTime          float64 // of an answer
	skew              float64 // gateway i gets traffic in proportion to 1/(i+1)^skew
	later             float64 // the share of calls that continue a conversation
	strays            float64 // the share of those that come through a random gateway
}

// A view is what one gateway knows when it places a new conversation.
type view struct {
	gateway int
	family  []int // the servers of the system prompt that are not crowded
	least   int   // the least busy of four of those
	load    func(server int) int
	own     []int
	mean    float64
	site    *site
}

func best(v view, score func(s int) float64) int {
	chosen, most := v.least, 0.0
	for _, s := range v.family {
		if x := score(s); x > most {
			chosen, most = s, x
		}
	}
	return chosen
}

func when(ok bool, x float64) float64 {
	if ok {
		return x
	}
	return 0
}

func mostOwn(v view) int {
	return best(v, func(s int) float64 { return when(float64(v.load(s)) < v.mean, float64(v.own[s])) })
}

var rules = []struct {
	name   string
	choose func(view) int
}{
	{"least of four", func(v view) int { return v.least }},
	{"fixed slice, until crowded", func(v view) int {
		return best(v, func(s int) float64 { return when(s%v.site.gateways == v.gateway, 1/float64(1+v.load(s))) })
	}},
	{"own order, below the mean", func(v view) int {
		return best(v, func(s int) float64 {
			return when(float64(v.load(s)) < v.mean, float64(rand.NewPCG(uint64(s), uint64(v.gateway)).Uint64()))
		})
	}},
	{"most own, below the mean", mostOwn},
	{"that, unless one is starved", func(v view) int {
		if float64(v.load(v.least)) < 0.75*v.mean {
			return v.least
		}
		return mostOwn(v)
	}},
	{"that, with a gap within own", func(v view) int {
		if float64(v.load(v.least)) < 0.75*v.mean {
			return v.least
		}
		return best(v, func(s int) float64 {
			gap, own := v.mean-float64(v.load(s)), float64(v.own[s])
			return when(0 < gap && gap <= own, own)
		})
	}},
}

type call struct{ gateway, server, family int }

func (st site) run(choose func(view) int) string {
	r := rand.New(rand.NewPCG(1, 2))
	orders := make([][]int, families)
	for i := range orders {
		orders[i] = r.Perm(st.servers)
	}
	popular := rand.NewZipf(r, 1.1, 1, families-1)
	weights, sum := make([]float64, st.gateways), 0.0
	for i := range weights {
		sum += math.Pow(float64(i+1), -st.skew)
		weights[i] = sum
	}
	anyGateway := func() int { g, _ := slices.BinarySearch(weights, r.Float64()*sum); return g }
	grid := func() (g [][]int) {
		for range st.gateways {
			g = append(g, make([]int, st.servers))
		}
		return g
	}
	own, told := grid(), grid()
	load, heard := make([]int, st.servers), make([]int, st.servers)
	ends, read := map[int][]call{}, map[[2]int]int{}
	var ended []call
	var open, firsts, warm, laters, stayed, busiest, samples int
	var perPair, due float64
	idlest := math.MaxInt
	for now := range int(seconds / step) {
		teller, measured := now%st.gateways, float64(now)*step > seconds*2/3
		for s, n := range own[teller] {
			heard[s], told[teller][s] = heard[s]+n-told[teller][s], n
		}
		for _, c := range ends[now] {
			own[c.gateway][c.server]--
			load[c.server]--
			open--
			if r.Float64() < st.later {
				ended = append(ended, c)
			}
		}
		delete(ends, now)
		for due += step * st.perServer * float64(st.servers) / st.meanTime; due >= 1; due-- {
			c := call{anyGateway(), -1, int(popular.Uint64())}
			if len(ended) > 0 {
				stray := c.gateway
				c, ended = ended[0], ended[1:]
				if r.Float64() < st.strays {
					c.gateway = stray
				}
			}
			g, was := c.gateway, c.server
			v := view{gateway: g, own: own[g], mean: float64(open) / float64(st.servers), site: &st}
			v.load = func(s int) int { return heard[s] - told[g][s] + own[g][s] }
			if was < 0 || float64(v.load(was)) > 1.5*v.mean+8 {
				for _, s := range orders[c.family] {
					if float64(v.load(s)) <= 1.25*v.mean+1 {
						v.family = append(v.family, s)
					}
					if len(v.family) == max(4, st.gateways*st.gateways/8) {
						break
					}
				}
				for i, first := 0, r.IntN(len(v.family)); i < 4; i++ {
					if s := v.family[(first+i)%len(v.family)]; i == 0 || v.load(s) < v.load(v.least) {
						v.least = s
					}
				}
				c.server = choose(v)
			}
			last, seen := read[[2]int{c.server, c.family}]
			read[[2]int{c.server, c.family}] = now
			switch {
			case !measured:
			case was >= 0:
				laters, stayed = laters+1, stayed+int(when(was == c.server, 1))
			default:
				firsts, warm = firsts+1, warm+int(when(seen && float64(now-last)*step < cacheLife, 1))
			}
			own[g][c.server]++
			load[c.server]++
			open++
			end := now + 1 + int(r.ExpFloat64()*st.meanTime/step)
			ends[end] = append(ends[end], c)
		}
		if measured && now%500 == 0 {
			pairs := 0
			for _, n := range slices.Concat(own...) {
				pairs += min(n, 1)
			}
			perPair, samples = perPair+float64(open)/float64(pairs), samples+1
			busiest, idlest = max(busiest, slices.Max(load)), min(idlest, slices.Min(load))
		}
	}
	return fmt.Sprintf("%6.1f a pair, servers %3d to %3d, system prompt cached %.1f%%, conversation cached %.1f%%",
		perPair/float64(samples), idlest, busiest, 100*float64(warm)/float64(firsts), 100*float64(stayed+1)/float64(laters+1))
}

func main() {
	if len(os.Args) == 1 { // With any argument, it tries them all.
		rules = append(rules[:1], rules[4])
	}
	for _, st := range []site{
		{"single calls", 64, 1500, 128, 15, 0, 0, 0},
		{"single calls, uneven links", 64, 1500, 128, 15, 1, 0, 0},
		{"half continue, through the same gateway", 64, 1500, 128, 15, 1, 0.5, 0},
		{"half continue, a tenth of those stray", 64, 1500, 128, 15, 1, 0.5, 0.1},
		{"half continue, through any gateway", 64, 1500, 128, 15, 1, 0.5, 1},
		{"nine in ten continue, a tenth of those stray", 64, 1500, 128, 15, 1, 0.9, 0.1},
		{"one gateway has all the traffic", 64, 1500, 128, 15, 30, 0, 0},
		{"short answers", 64, 200, 32, 1, 1, 0, 0},
		{"16 gateways, 400 servers", 16, 400, 128, 15, 1, 0.5, 0.1},
		{"8 gateways, 200 servers", 8, 200, 128, 15, 1, 0.5, 0.1},
		{"2 gateways, 8 servers", 2, 8, 128, 15, 1, 0.5, 0.1},
	} {
		results := make([]string, len(rules))
		var running sync.WaitGroup
		for i, rule := range rules {
			running.Go(func() { results[i] = st.run(rule.choose) })
		}
		running.Wait()
		fmt.Println(st.name)
		for i, rule := range rules {
			fmt.Printf("  %-28s %s\n", rule.name, results[i])
		}
	}
}
