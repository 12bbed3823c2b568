package idle

import (
	"bytes"
	"context"
	"fmt"
	"net/http/httptest"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
)

func TestABandAloneGivesItsBitOfTheWholeUnit(t *testing.T) {
	for _, shape := range []wire.IdleShape{
		{Rows: 128, Width: 64, Steps: 1, Bands: 128}, {Rows: 1280, Width: 128, Steps: 3, Bands: 256},
	} {
		bits, _ := CPU{}.Work(t.Context(), Task{IdleShape: shape})
		if len(bits) != int(shape.Bands/8) {
			t.Fatalf("%+v has %d bytes of result", shape, len(bits))
		}
		for band := range uint32(shape.Bands) {
			hash, _ := compute(t.Context(), portable, Task{IdleShape: shape, Band: &band})
			if hash[0]>>7 != Bit(bits, int(band)) {
				t.Fatalf("%+v: band %d differs", shape, band)
			}
		}
	}
}

func TestImpossibleBandsAreRefused(t *testing.T) {
	for _, members := range []string{
		`"bands":64`, `"bands":-128`, `"bands":384`, `"bands":4294967424`, `"band":0`, `"bands":128,"band":128`,
	} {
		if _, err := readRequest(bytes.NewBufferString(`{"rows":256,"width":64,"steps":1,` + members + "}")); err == nil {
			t.Errorf("%s is taken", members)
		}
	}
}

// withoutBands is a worker that passes over the members that it does not know.
type withoutBands struct{}

func (withoutBands) Work(ctx context.Context, t Task) ([]byte, error) {
	t.Bands, t.Band = 0, nil
	return CPU{}.Work(ctx, t)
}

// With 256 bands, or one band, such a worker's result even has the right size.
func TestAWorkerThatKnowsNoBandsIsUsedOnlyForUnitsWithout(t *testing.T) {
	banded := wire.IdleShape{Rows: 256, Width: 64, Steps: 1, Bands: 256}
	for _, worker := range []Worker{CPU{}, withoutBands{}} {
		server := httptest.NewServer(Handler(worker))
		defer server.Close()
		w := Checked(Remote{server.URL, server.Client()})
		plain := KnownAnswers()[0].Task
		for _, task := range []Task{plain, {IdleShape: banded}, {IdleShape: banded, Band: new(uint32)}, plain} {
			want, _ := CPU{}.Work(t.Context(), task)
			if worker != (CPU{}) && task.Bands > 0 {
				want = nil
			}
			if got, err := w.Work(t.Context(), task); !bytes.Equal(got, want) || (err != nil) != (want == nil) {
				t.Errorf("%T, %+v: got %x, %v", worker, task, got, err)
			}
		}
	}
}

// Each of these units has 7 × 10¹³ multiply-adds. The first is the default for GPUs.
func BenchmarkBand(b *testing.B) {
	for _, s := range [][2]uint32{{8192, 32}, {6144, 57}, {4096, 128}} {
		shape := wire.IdleShape{Rows: 32768, Width: s[0], Steps: s[1], Bands: 1024}
		b.Run(fmt.Sprint(shape), func(b *testing.B) {
			for b.Loop() {
				CPU{}.Work(b.Context(), Task{IdleShape: shape, Band: new(uint32(1023))})
			}
		})
	}
}
