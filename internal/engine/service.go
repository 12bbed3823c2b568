package engine

import (
	"context"
	"slices"

	"google.golang.org/grpc"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/proto/fleetpb"
)

// HearOthers takes in the other gateways' placements until ctx ends.
func (r *Router) HearOthers(ctx context.Context, self *node.Self) {
	r.fleet.placements.Follow(ctx, self)
}

// Service returns the service by which they hear the router's own, and "tapseal status" learns of slow servers.
func (r *Router) Service() fleetpb.FleetServer { return service{router: r} }

type service struct {
	fleetpb.UnimplementedFleetServer
	router *Router
}

func (s service) Follow(_ *fleetpb.Question, stream grpc.ServerStreamingServer[fleetpb.News]) error {
	return s.router.fleet.placements.Tell(stream.Context(), stream.Send)
}

func (s service) Slow(context.Context, *fleetpb.Question) (*fleetpb.SlowServers, error) {
	reply := new(fleetpb.SlowServers)
	for _, pool := range s.router.routes.Load().all() {
		reply.Servers = slices.Concat(reply.Servers, pool.slow(true), pool.slow(false))
	}
	return reply, nil
}
