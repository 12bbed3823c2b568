package replica

import (
	"context"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/tapseal/tapseal/internal/disk"
)

// unreadableFor is how long a start retries a file that gives an I/O error, before it may give the file up.
const unreadableFor = time.Minute

// mayGiveUp reports whether a start, which began at the given time, may set aside the files that it cannot read, and count its disk as lost.
//
// An I/O error may be an outage of storage that all replicas share. But if it lasts, and a majority is working without this one, it
// is a bad sector, and they have all that the files held.
func (b *base) mayGiveUp(ctx context.Context, err error, since time.Time) bool {
	if disk.Classify(err) != disk.Unreadable || time.Since(since) < unreadableFor {
		return false
	}
	ready := 0
	for _, name := range b.others() {
		asking, cancel := context.WithTimeout(ctx, time.Second)
		reply, _ := grpc_health_v1.NewHealthClient(b.self.RPC.Dial(name)).Check(asking, new(grpc_health_v1.HealthCheckRequest))
		cancel()
		if reply.GetStatus() == grpc_health_v1.HealthCheckResponse_SERVING {
			ready++
		}
	}
	return ready >= b.self.Accord().Majority()
}
