package retentioncodes

import (
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/test/support/vaulttest"
)

// BenchmarkLaterCoding writes 40,000 requests in each way, and gives the cost of both steps together.
// The stripes go to a second set of vaults, so that each step's bytes can be told apart.
func BenchmarkLaterCoding(b *testing.B) {
	const frames = 2000
	thorough, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedDefault), zstd.WithEncoderConcurrency(1))
	for _, way := range []struct {
		name       string
		shape      shard.Shape
		recompress *zstd.Encoder
	}{{"at write", shard.ShapeFor(9), nil}, {"later", Replication, nil}, {"later, recompressed", Replication, thorough}} {
		b.Run(way.name, func(b *testing.B) {
			ring := vaulttest.Start(b, 9)
			o := write(b, ring, way.shape, reference(), frames, quarterRate, func() {})
			ring.AwaitRepair(ring.All()...)
			written, sent, recoding := ring.Bytes(), int64(0), time.Duration(0)
			if way.shape == Replication {
				var folders []string
				for _, i := range ring.All() {
					folders = append(folders, ring.Folder(i))
				}
				ring.Stop(ring.All()...)
				key := ring.Secrets["vault-0"].Retention
				ring = vaulttest.Start(b, 9)
				ring.AwaitRepair(ring.All()...)
				r := Recoder{Self: ring.Self("gateway-0"), Key: key[:], Recompress: way.recompress}
				before := cpu()
				if err := r.Recode(b.Context(), folders); err != nil {
					b.Fatal(err)
				}
				sent, recoding = r.Sent, (cpu()-before)/(gateways*frames*quarterRate)
				if err := r.Verify(b.Context(), ring.Self("vault-0")); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(o.milliseconds(0.5), "p50-ms")
			b.ReportMetric(float64(o.cpu.Microseconds()), "write-us/request")
			b.ReportMetric(float64(recoding.Microseconds()), "recode-us/request")
			b.ReportMetric(float64(written+sent)/float64(o.text), "sent/text")
			b.ReportMetric(float64(ring.Bytes())/float64(o.text), "stored/text")
			b.ReportMetric(0, "ns/op")
			timeRepair(b, ring)
		})
	}
}
