package idle

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http/httptest"
	"testing"

	"golang.org/x/crypto/chacha20"

	"github.com/tapseal/tapseal/audit"
)

// naive is the package comment, written out with no care for speed. It passes each entry of each product through
// tamper, so that a test can get one wrong.
func naive(shape audit.IdleShape, seed audit.Hash, tamper func(step, row, column int, entry int64) int64) audit.Hash {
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
	err := Check(t.Context(), CPU{})
	if err != nil {
		t.Fatal(err)
	}
}

func TestAUnitIsWhatItsDefinitionSays(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for i := range 20 {
		shape := audit.IdleShape{Rows: 1 + random.Uint32N(5), Width: 64 * (1 + random.Uint32N(3)), Steps: 1 + random.Uint32N(4)}
		seed := audit.Hash{byte(i)}
		if got, want := Compute(shape, seed), naive(shape, seed, untouched); got != want {
			t.Errorf("%+v: got %v, and the naive twin %v", shape, got, want)
		}
	}
}

// An error of one in the last step changes no activation that is used, so only the row sums can show it.
func TestNoEntryOfAnyProductCanBeWrongByEvenOne(t *testing.T) {
	shape := audit.IdleShape{Rows: 2, Width: 64, Steps: 2}
	right := Compute(shape, audit.Hash{})
	for wrong := range 2 * 2 * 64 {
		got := naive(shape, audit.Hash{}, func(step, row, column int, entry int64) int64 {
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
	u := Begin(audit.IdleShape{Rows: 4, Width: 64, Steps: 1024}, audit.Hash{})
	var counts [256]int
	for range 1024 {
		u.Step()
		for _, a := range u.activations {
			counts[a]++
		}
	}
	for value, n := range counts {
		if n < 850 || n > 1200 {
			t.Errorf("the value %d came %d times, where 1,024 are expected", int8(value), n)
		}
	}
}

// offByAStep is a worker that stops one step early.
type offByAStep struct{}

func (offByAStep) Work(_ context.Context, shape audit.IdleShape, seed audit.Hash) (audit.Hash, error) {
	u := Begin(shape, seed)
	for range shape.Steps - 1 {
		u.Step()
	}
	return u.Result(), nil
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
		_, err = remote.Work(t.Context(), audit.IdleShape{Rows: 1, Width: 65, Steps: 1}, audit.Hash{})
		if err == nil {
			t.Errorf("%T computed a shape that is not valid", worker)
		}
	}
}

func FuzzMessages(f *testing.F) {
	f.Add([]byte(`{"rows":1,"width":64,"steps":1,"seed":"` + audit.Hash{1}.String() + `"}`))
	f.Add([]byte(`{"result":"` + audit.Hash{1}.String() + `"}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		result, err := readResult(bytes.NewReader(data))
		if err == nil && result == (audit.Hash{}) {
			t.Fatal("a missing result was accepted")
		}
		unit, err := readRequest(bytes.NewReader(data))
		if err != nil {
			return
		}
		encoded, _ := json.Marshal(unit)
		again, err := readRequest(bytes.NewReader(encoded))
		if err != nil || again != unit {
			t.Fatalf("%+v came back as %+v, %v", unit, again, err)
		}
	})
}

func BenchmarkUnit(b *testing.B) {
	shape := audit.IdleShape{Rows: 4, Width: 64, Steps: 16}
	for b.Loop() {
		Compute(shape, audit.Hash{})
	}
	b.ReportMetric(float64(shape.Operations())*float64(b.N)/b.Elapsed().Seconds(), "operations/s")
}

// replaceable is a worker whose build can be changed. With none, it is down.
type replaceable struct{ Worker }

func (r *replaceable) Work(ctx context.Context, shape audit.IdleShape, seed audit.Hash) (audit.Hash, error) {
	if r.Worker == nil {
		return audit.Hash{}, errors.New("down")
	}
	return r.Worker.Work(ctx, shape, seed)
}

func TestAWorkerThatComesBackIsCheckedAgain(t *testing.T) {
	server := new(replaceable)
	w := Checked(server)
	for _, build := range []Worker{offByAStep{}, CPU{}, nil, offByAStep{}, CPU{}} {
		server.Worker = build
		_, err := w.Work(t.Context(), KnownAnswers()[1].Shape, audit.Hash{9})
		if (err == nil) != (build == CPU{}) {
			t.Errorf("with the build %T: %v", build, err)
		}
	}
}
