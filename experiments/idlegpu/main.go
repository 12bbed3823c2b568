// Command idlegpu prints cpu.jsonl: units of idle work as the CPU computes them, for idlegpu.py to compare a GPU's with.
// Without AVX-512 VNNI it takes about a minute.
package main

import (
	"encoding/json"
	"os"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/idle"
)

func main() {
	units := idle.KnownAnswers()
	for i, shape := range []wire.IdleShape{
		{Rows: 256, Width: 1024, Steps: 32},
		{Rows: 130, Width: 8192, Steps: 3},
		{Rows: 32, Width: 16384, Steps: 4},
	} {
		units = append(units, idle.KnownAnswer{Shape: shape, Seed: wire.Hash{byte(3 + i)}})
	}
	for _, u := range units {
		json.NewEncoder(os.Stdout).Encode(struct {
			wire.IdleShape
			Seed   wire.Hash `json:"seed"`
			Result wire.Hash `json:"result"`
		}{u.Shape, u.Seed, idle.Compute(u.Shape, u.Seed)})
	}
}
