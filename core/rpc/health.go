package rpc

import (
	"context"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/core/wire"
)

// healthService is gRPC's standard health check, and any node of the accord may call it. With an empty
// service name, it says whether this node is ready. Any other name is a yes-or-no question, either
// [AskVersion] or one for the node's role, and SERVING means yes. It gives no reasons, because a reason is free text that only the party
// which runs the node should read.
type healthService struct {
	grpc_health_v1.UnimplementedHealthServer
	config Config
}

// AskVersion, followed by a [wire.Accord.Version], is the question whether a node has all that accord's amendments.
const AskVersion = "version-"

var healthAccess = Access{grpc_health_v1.Health_Check_FullMethodName: wire.Roles}

func (h healthService) Check(_ context.Context, request *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	yes, known := h.config.Ready() == nil, true
	if version, ok := strings.CutPrefix(request.Service, AskVersion); ok {
		var asked wire.Hash
		yes = asked.UnmarshalText([]byte(version)) == nil && h.config.Accord().Includes(asked)
	} else if request.Service != "" {
		yes, known = h.config.Answer(request.Service)
	}
	if !known {
		return nil, status.Error(codes.NotFound, "the node answers no such question")
	}
	if !yes {
		return &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_NOT_SERVING}, nil
	}
	return &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_SERVING}, nil
}
