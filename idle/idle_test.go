package idle

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http/httptest"
	"reflect"
	"slices"
	"testing"
	"time"

	"golang.org/x/crypto/chacha20"

	"github.com/tapseal/tapseal/core/wire"
)

// naive is the package comment, written out with no care for speed. It passes each entry of each product through
// tamper, so that a test can get one wrong.
func naive(shape wire.IdleShape, seed wire.Hash, tamper func(step, row, column int, entry int64) int64) wire.Hash {
	b := []byte("tapseal/v2/idle-key\n")
	for _, n := range []uint32{shape.Rows, shape.Width, shape.Steps} {
		b = binary.BigEndian.AppendUint32(b, n)
	}
	key := sha256.Sum256(append(b, seed[:]...))
	cipher, _ := chacha20.NewUnauthenticatedCipher(key[:], make([]byte, 12))
	matrix := func(rows uint32) (m [][]int64) {
		for range rows {
			stream, row := make([]byte, shape.Width), []int64{}
			cipher.XORKeyStream(stream, stream)
			for _, entry := range stream {
				row = append(row, int64(int8(entry)))
			}
			m = append(m, row)
		}
		return m
	}
	weights := matrix(shape.Width)
	activations := matrix(shape.Rows)

	hashed := append([]byte("tapseal/v2/idle-result\n"), key[:]...)
	for step := range int(shape.Steps) {
		next := make([][]int64, shape.Rows)
		for i := range activations {
			var sum uint32
			for j := range weights {
				var entry int64
				for k := range weights[j] {
					entry += activations[i][k] * weights[j][k]
				}
				h := uint32(tamper(step, i, j, entry))
				h ^= h >> 16
				h *= 0x85ebca6b
				h ^= h >> 13
				h *= 0xc2b2ae35
				h ^= h >> 16
				next[i], sum = append(next[i], int64(int8(h>>24))), sum+h
			}
			hashed = binary.BigEndian.AppendUint32(hashed, sum)
		}
		activations = next
	}
	return sha256.Sum256(hashed)
}

func untouched(_, _, _ int, entry int64) int64 { return entry }

// The known answers were made by a third implementation, in another language.
func TestTheCPUGivesTheKnownAnswers(t *testing.T) {
	err := CheckWithBands(t.Context(), CPU{})
	if err != nil {
		t.Fatal(err)
	}
}

func TestAUnitIsWhatItsDefinitionSays(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for i := range 20 {
		shape := wire.IdleShape{Rows: 1 + random.Uint32N(5), Width: 64 * (1 + random.Uint32N(3)), Steps: 1 + random.Uint32N(4)}
		seed := wire.Hash{byte(i)}
		want := naive(shape, seed, untouched)
		for name, k := range map[string]kernel{"portable": portable, "fastest": fastest()} {
			if got, _ := compute(t.Context(), k, Task{shape, seed, nil}); wire.Hash(got) != want {
				t.Errorf("%+v: the %s kernel gives %v, and the definition %v", shape, name, got, want)
			}
		}
	}
}

// sameSteps fails unless this processor's kernel gives the portable one's sums, in a step and in the one that depends on it.
func sameSteps(t *testing.T, weights, activations []byte, width int) {
	t.Helper()
	fast, slow := fastest()(weights, slices.Clone(activations), width), portable(weights, activations, width)
	for step := range 2 {
		if !slices.Equal(fast(), slow()) {
			t.Fatalf("the sums of step %d differ, for %d rows of %d", step, len(activations)/width, width)
		}
	}
}

// The shapes lie on both sides of a tile's edge, and of the rows that are kept in the cache together.
func TestTheKernelsAgreeOnEveryKindOfShape(t *testing.T) {
	for _, shape := range [][2]int{{1, 64}, {15, 64}, {17, 128}, {31, 192}, {32, 64}, {33, 64}, {97, 448}, {4097, 64}, {290, 1024}} {
		rows, width := shape[0], shape[1]
		entries := keyStream([32]byte{byte(rows)}, (width+rows)*width)
		sameSteps(t, entries[:width*width], entries[width*width:], width)
	}
}

// Random entries never come near the sums at which narrower or saturating arithmetic would go wrong.
func TestTheKernelsAgreeOnExtremeEntries(t *testing.T) {
	const width = 2048
	for _, weight := range []byte{0x80, 0x7f, 0xff} {
		activations := slices.Concat(bytes.Repeat([]byte{0x80}, width), bytes.Repeat([]byte{0x7f}, width))
		sameSteps(t, bytes.Repeat([]byte{weight}, width*width), activations, width)
	}
}

// An error of one in the last step changes no activation that is used, so only the row sums can show it.
func TestNoEntryOfAnyProductCanBeWrongByEvenOne(t *testing.T) {
	shape := wire.IdleShape{Rows: 2, Width: 64, Steps: 2}
	right := Compute(shape, wire.Hash{})
	for wrong := range 2 * 2 * 64 {
		got := naive(shape, wire.Hash{}, func(step, row, column int, entry int64) int64 {
			if (step*2+row)*64+column == wrong {
				return entry + 1
			}
			return entry
		})
		if got == right {
			t.Fatalf("entry %d does not reach the result", wrong)
		}
	}
}

// If activations drifted towards zero or a few values, sparse or narrower arithmetic would be a shortcut.
func TestActivationsStayUniform(t *testing.T) {
	entries := keyStream([32]byte{}, (64+4)*64)
	activations := entries[64*64:]
	step := portable(entries[:64*64], activations, 64)
	var counts [256]int
	for range 1024 {
		step()
		for _, a := range activations {
			counts[a]++
		}
	}
	for value, n := range counts {
		if n < 850 || n > 1200 {
			t.Errorf("the value %d came %d times, where 1,024 are expected", int8(value), n)
		}
	}
}

// offByAStep is a worker that takes one step too many at the start.
type offByAStep struct{}

func (offByAStep) Work(ctx context.Context, t Task) ([]byte, error) {
	ahead := func(weights, activations []byte, width int) func() []uint32 {
		step := portable(weights, activations, width)
		step()
		return step
	}
	return compute(ctx, ahead, t)
}

func TestARemoteWorkerIsCheckedAgainstTheKnownAnswers(t *testing.T) {
	for worker, want := range map[Worker]error{CPU{}: nil, offByAStep{}: ErrWrongAnswer} {
		server := httptest.NewServer(Handler(worker))
		defer server.Close()
		remote := Remote{server.URL, server.Client()}
		err := Check(t.Context(), remote)
		if !errors.Is(err, want) {
			t.Errorf("%T: got %v, want %v", worker, err, want)
		}
		_, err = remote.Work(t.Context(), Task{IdleShape: wire.IdleShape{Rows: 1, Width: 65, Steps: 1}})
		if err == nil {
			t.Errorf("%T computed a shape that is not valid", worker)
		}
	}
}

func FuzzMessages(f *testing.F) {
	f.Add([]byte(`{"rows":1,"width":64,"steps":1,"seed":"` + wire.Hash{1}.String() + `"}`))
	f.Add([]byte(`{"result":"` + wire.Hash{1}.String() + `"}`))
	f.Add([]byte(`{"rows":128,"width":64,"steps":1,"bands":128,"band":0}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		result, err := readResult(bytes.NewReader(data), Task{})
		if err == nil && wire.Hash(result) == (wire.Hash{}) {
			t.Fatal("a missing result was accepted")
		}
		unit, err := readRequest(bytes.NewReader(data))
		if err != nil {
			return
		}
		encoded, _ := json.Marshal(unit)
		again, err := readRequest(bytes.NewReader(encoded))
		if err != nil || !reflect.DeepEqual(again, unit) {
			t.Fatalf("%+v came back as %+v, %v", unit, again, err)
		}
	})
}

func BenchmarkUnit(b *testing.B) {
	for _, s := range [][3]uint32{{4, 64, 16}, {128, 512, 256}, {256, 1024, 8}, {256, 1024, 32}, {128, 2048, 32}, {240, 4096, 32}, {2048, 16384, 1}} {
		shape := wire.IdleShape{Rows: s[0], Width: s[1], Steps: s[2]}
		b.Run(fmt.Sprint(s), func(b *testing.B) {
			for b.Loop() {
				Compute(shape, wire.Hash{})
			}
			rate := float64(shape.Operations()) * float64(b.N) / b.Elapsed().Seconds()
			b.ReportMetric(rate, "multiply-adds/s")
			if peak, err := Peak(1, time.Second); err == nil {
				b.ReportMetric(100*rate/peak, "%-of-peak")
			}
		})
	}
}

// replaceable is a worker whose build can be changed. With none, it is down.
type replaceable struct{ Worker }

func (r *replaceable) Work(ctx context.Context, t Task) ([]byte, error) {
	if r.Worker == nil {
		return nil, errors.New("down")
	}
	return r.Worker.Work(ctx, t)
}

func TestAWorkerThatComesBackIsCheckedAgain(t *testing.T) {
	server := new(replaceable)
	w := Checked(server)
	for _, build := range []Worker{offByAStep{}, CPU{}, nil, offByAStep{}, CPU{}} {
		server.Worker = build
		_, err := w.Work(t.Context(), Task{KnownAnswers()[1].IdleShape, wire.Hash{9}, nil})
		if (err == nil) != (build == CPU{}) {
			t.Errorf("with the build %T: %v", build, err)
		}
	}
}

func TestEachFormatThatTheProcessorHasGetsAPeak(t *testing.T) {
	if !Fast() {
		t.Skip("this processor lacks AVX-512")
	}
	if peaks := FloatPeaks(1, 0); peaks["fp32"] == 0 || peaks["bf16"] < peaks["fp32"] {
		t.Errorf("the peaks are %v", peaks)
	}
}
