// Package bare is the bare server: the tap's HTTP server connected directly to an inference engine, with no
// audit. It is the baseline against which the audit's cost is measured, so it does no other work. Each piece
// of an answer goes to its client as soon as the engine emits it.
package bare

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/tap/answer"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
)

// Serve answers clients on l from the engine, which has the given models, until ctx ends.
func Serve(ctx context.Context, l net.Listener, engine inference.Engine, models []*wire.Model, o api.Options) error {
	b := &backend{engine: engine, models: models, profiles: map[string]wire.Hash{}}
	for _, m := range models {
		b.profiles[m.Name] = m.Digest()
	}
	return api.Serve(ctx, l, b, o)
}

type backend struct {
	engine    inference.Engine
	models    []*wire.Model
	profiles  map[string]wire.Hash // by name
	exchanges atomic.Uint64
}

func (b *backend) Models() []*wire.Model { return b.models }

func (b *backend) Start(call *api.Call) (func(wire.FinishReason), error) {
	response := answer.New(call)
	x := &link.Exchange{Number: b.exchanges.Add(1), Date: link.DateOf(time.Now()), Request: call.Request, TextSalt: call.Salt, Headers: call.Headers}
	x.Profile = b.profiles[x.Model]
	call.Request.Prompt = nil // so that an open stream does not keep the prompt in memory
	cancel := b.engine.Start(x, func(p *link.Piece) { response.Release(p, nil) })
	return func(wire.FinishReason) { cancel() }, nil
}
