package rpc

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/audit"
)

// healthService tells any node of the accord whether this one is ready, or answers a yes or no
// question that the caller names as the check's service. It gives no reasons,
// because a reason is free text, and belongs to the party that runs the node.
type healthService struct {
	grpc_health_v1.UnimplementedHealthServer
	config Config
}

var healthAccess = Access{grpc_health_v1.Health_Check_FullMethodName: audit.Roles}

func (h healthService) Check(_ context.Context, request *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	yes, known := h.config.Ready() == nil, true
	if request.Service != "" {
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
