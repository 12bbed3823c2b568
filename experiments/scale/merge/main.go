// Merge adds up the results of "tapseal load --json" from hosts whose clocks disagree, lining them up
// by their starts. It prints the totals, and then how each period of the run went.
//
//	cat */load.json | go run ./scale/merge -period 60
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"github.com/tapseal/tapseal/lab/load"
)

func main() {
	period := flag.Int("period", 60, "seconds in each row")
	flag.Parse()
	sum := &load.Result{Groups: map[load.Group]*load.GroupResult{}}
	for d := json.NewDecoder(os.Stdin); d.More(); {
		r := new(load.Result)
		check(d.Decode(r))
		r.Start, sum.Version = time.Time{}, r.Version
		check(sum.Merge(r))
	}
	if len(sum.Groups) == 0 {
		log.Fatal("there are no results on standard input")
	}
	check(sum.Print(os.Stdout))

	fmt.Println("from\tanswered\tunanswered\tp99 of the median second, ms\tof the worst")
	from := 0
	for seconds := range slices.Chunk(sum.Group(load.Ordinary).Timeline, *period) {
		var answered, sent int64
		var p99 []float64
		for _, s := range seconds {
			answered, sent = answered+s.Answered, sent+s.Sent
			p99 = append(p99, 1e3*s.Total.At(99).Seconds())
		}
		slices.Sort(p99)
		fmt.Printf("%d\t%d\t%d\t%.1f\t%.1f\n", from, answered, sent-answered, p99[len(p99)/2], slices.Max(p99))
		from += *period
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
