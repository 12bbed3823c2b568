package main

import (
	"bufio"
	"io"
	"log"
	"net"
	"strconv"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/lab/openaiclient"
)

// serveFastHTTP is the link's server on fasthttp, with the product's parser. It does only the main
// job: it has no budgets for memory, no errors in OpenAI's form, and no HTTP/2, which fasthttp lacks.
func serveFastHTTP(l net.Listener, engine inference.Engine) error {
	server := &fasthttp.Server{
		MaxRequestBodySize: openai.MaxBody, ReadTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute,
		Logger: log.New(io.Discard, "", 0),
	}
	server.Handler = func(ctx *fasthttp.RequestCtx) {
		request, _, err := openaiclient.ParseRequest(ctx.PostBody(), openai.MaxTokens)
		if err != nil {
			ctx.Error(err.Error(), fasthttp.StatusBadRequest)
			return
		}
		r := &response{stream: request.Stream, ready: make(chan struct{}, 1)}
		cancel := engine.Start(&link.Exchange{Request: request}, r.add)
		<-r.ready // the status waits for the first piece; fasthttp cannot say if the client leaves meanwhile
		body, last := r.take(nil)
		if r.stream {
			ctx.SetContentType("text/event-stream")
		} else {
			ctx.SetContentType("application/json")
		}
		if last {
			ctx.Response.SetBodyRaw(body)
			return
		}
		ctx.SetBodyStreamWriter(func(w *bufio.Writer) {
			for {
				_, _ = w.Write(body)
				if last {
					return
				}
				if w.Flush() != nil {
					cancel()
					return
				}
				<-r.ready
				body, last = r.take(body)
			}
		})
	}
	return server.Serve(l)
}

type response struct {
	stream bool
	ready  chan struct{}

	mu   sync.Mutex
	body []byte
	last bool
}

func (r *response) add(p *link.Piece) {
	const head = `{"id":"chatcmpl-000000000000000000000000","created":1800000000,"model":"nano","object":"chat.completion`
	r.mu.Lock()
	defer r.mu.Unlock()
	r.last = p.Finish != wire.Open
	b := r.body
	if r.stream {
		b = append(b, "data: "+head+`.chunk","choices":[{"index":0,"delta":{"content":`...)
	} else {
		b = append(b, head+`","choices":[{"index":0,"message":{"role":"assistant","content":`...)
	}
	b = openai.AppendString(b, p.Text)
	if !r.last {
		b = append(b, `},"finish_reason":null}]}`+"\n\n"...)
	} else {
		b = strconv.AppendInt(append(b, `},"finish_reason":"length"}],"usage":{"completion_tokens":`...), int64(p.Usage.Completion), 10)
		b = append(b, "}}"...)
		if r.stream {
			b = append(b, "\n\ndata: [DONE]\n\n"...)
		}
	}
	r.body = b
	select {
	case r.ready <- struct{}{}:
	default:
	}
}

func (r *response) take(spare []byte) (body []byte, last bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	body, r.body = r.body, spare[:0]
	return body, r.last
}
