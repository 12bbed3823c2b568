package requestlog

import (
	"context"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/sdk/resource"
	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/tenant"
)

const (
	maxSpans     = 1 << 14          // that wait for the collector; the library drops any more
	shortestSpan = time.Millisecond // a shorter stage has none
	parentSize   = 55               // of a header "traceparent"
)

// newProvider returns what sends spans to a collector, by OTLP over HTTP. The library's own variables, such as
// OTEL_TRACES_SAMPLER, apply.
func newProvider(self *node.Self, collector string) (*sdk.TracerProvider, error) {
	to, err := url.Parse(collector)
	if err != nil || to.Scheme != "http" && to.Scheme != "https" || to.Host == "" {
		return nil, fmt.Errorf("--otlp takes a collector's URL, such as http://10.0.9.2:4318, and not %q", collector)
	} else if len(to.Path) <= 1 {
		to.Path = "/v1/traces"
	}
	client := &http.Client{Transport: &http.Transport{DialContext: rpc.DialFunc(self.Machine), IdleConnTimeout: time.Minute}, Timeout: 10 * time.Second}
	exporter, err := otlptracehttp.New(context.Background(), otlptracehttp.WithEndpointURL(to.String()), otlptracehttp.WithHTTPClient(client))
	if err != nil {
		return nil, err
	}
	return sdk.NewTracerProvider(
		sdk.WithBatcher(&loggingExporter{SpanExporter: exporter, self: self}, sdk.WithMaxQueueSize(maxSpans)),
		sdk.WithResource(resource.NewSchemaless(attribute.String("service.name", "tapseal"), attribute.String("service.instance.id", self.Name))),
	), nil
}

// A loggingExporter puts the first of a run of failures in the node's log, where the library would print them all as plain text.
type loggingExporter struct {
	sdk.SpanExporter
	self    *node.Self
	failing bool
}

func (e *loggingExporter) ExportSpans(ctx context.Context, spans []sdk.ReadOnlySpan) error {
	err := e.SpanExporter.ExportSpans(ctx, spans)
	if err != nil && !e.failing {
		e.self.Log.Warn("spans are dropped until the collector takes them again", "err", err)
	}
	e.failing = err != nil
	return nil
}

// span records a request, with a child for each stage. The children's lengths are measured, but are laid end to end, though the
// slowest frame may have come in the middle of the answer.
func (e *encoder) span(tracer trace.Tracer, r *request) {
	ctx := propagation.TraceContext{}.Extract(context.Background(), propagation.MapCarrier{"traceparent": r.parent})
	at := e.began.Add(r.began)
	end := at.Add(r.total)
	ctx, span := tracer.Start(ctx, "request "+r.model, trace.WithSpanKind(trace.SpanKindServer), trace.WithTimestamp(at))
	defer span.End(trace.WithTimestamp(end))
	if !span.IsRecording() {
		return
	}
	id := openai.IDOf(r.salt)
	span.SetAttributes(
		attribute.String("tapseal.id", "req_"+string(id[:])), attribute.String("tapseal.link", r.tap),
		attribute.String("gen_ai.request.model", r.model), attribute.String("tapseal.profile", r.profileName()),
		attribute.String("tapseal.server", r.server), attribute.String("tapseal.outcome", r.finish.String()),
		attribute.Int("gen_ai.usage.input_tokens", int(r.usage.Prompt)), attribute.Int("gen_ai.usage.output_tokens", int(r.usage.Completion)),
		attribute.StringSlice("tapseal.late_vaults", r.lateVaults), attribute.StringSlice("tapseal.late_replicas", r.lateReplicas),
	)
	if r.tenant != (tenant.Tag{}) {
		span.SetAttributes(attribute.String("tapseal.tenant", hex.EncodeToString(r.tenant[:])))
	}
	if !r.finish.Complete() && r.finish.By() != wire.ByClient {
		span.SetStatus(codes.Error, r.finish.String())
	}
	for stage := range Stages {
		took := min(r.stages[stage], r.total)
		if at.Add(took).After(end) {
			at = end.Add(-took)
		}
		if took >= shortestSpan {
			_, child := tracer.Start(ctx, stage.String(), trace.WithTimestamp(at))
			child.End(trace.WithTimestamp(at.Add(took)))
		}
		at = at.Add(took)
	}
}
