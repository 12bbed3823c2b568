// Command idlegpu prints idle/gpu/tapseal_gpu/known.jsonl: units of idle work as the CPU computes them, to compare a
// GPU's with. The last is the default unit for GPUs, which takes a core with AVX-512 VNNI several minutes.
package main

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"log"
	"os"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/idle"
)

func main() {
	var tasks []idle.Task
	for _, known := range append(idle.KnownAnswers(), idle.KnownBands()...) {
		tasks = append(tasks, known.Task)
	}
	for i, shape := range []wire.IdleShape{
		{Rows: 256, Width: 1024, Steps: 32},
		{Rows: 130, Width: 8192, Steps: 3},
		{Rows: 32, Width: 16384, Steps: 4},
		{Rows: 1280, Width: 512, Steps: 2, Bands: 256},
		{Rows: 32768, Width: 8192, Steps: 32, Bands: 1024},
	} {
		seed := wire.Hash{byte(3 + i)}
		if shape.Bands > 0 {
			tasks = append(tasks, idle.Task{IdleShape: shape, Seed: seed, Band: new(uint32(shape.Bands - 1))})
		}
		tasks = append(tasks, idle.Task{IdleShape: shape, Seed: seed})
	}
	for _, task := range tasks {
		result, err := idle.CPU{}.Work(context.Background(), task)
		if err != nil {
			log.Fatal(err)
		}
		json.NewEncoder(os.Stdout).Encode(struct {
			idle.Task
			Result string `json:"result"`
		}{task, hex.EncodeToString(result)})
	}
}
