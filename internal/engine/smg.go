package engine

import (
	"context"
	"fmt"
	"slices"
)

// This file lets SMG, the Shepherd Model Gateway, stand in front of the servers. It tells nothing of its own about a
// model, so one of its workers is asked. Known answers go through it like any request.

// smgOwners are what it calls itself in /v1/models, now and under its former name, sglang-router.
var smgOwners = []string{"self_hosted", "local"}

// worker returns a client of the first healthy worker that a router has for one of its models.
func (s *Server) worker(ctx context.Context, modelID string) (*Server, error) {
	var list struct {
		Workers []struct {
			URL     string `json:"url"`
			Model   string `json:"model_id"`
			Healthy bool   `json:"is_healthy"`
		} `json:"workers"`
	}
	if err := s.get(ctx, "/workers", &list); err != nil {
		return nil, err
	}
	var urls []string
	for _, w := range list.Workers {
		if w.Healthy && w.Model == modelID {
			urls = append(urls, w.URL)
		}
	}
	if len(urls) == 0 {
		return nil, fmt.Errorf("the router at %s has no healthy worker", s)
	}
	first := slices.Min(urls)
	if _, err := parseURL(first); err != nil {
		return nil, fmt.Errorf("the router at %s must reach its workers over HTTP: %w", s, err)
	}
	return &Server{
		url: baseURL(first), authorization: s.authorization, timeout: s.timeout, queue: new(queue),
		client: s.client, transport: s.transport, loop: s.loop,
	}, nil
}
