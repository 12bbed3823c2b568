package cheat

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/lab/model"
)

// This file has the filler with which an operator tries to dilute the draw. The operator sends requests to its own links. Its
// gateways answer them from a cache and then abort them, so that they cost no model time. They match if they are drawn.

// FillerMultiple is how much filler the operator records, as a multiple of the accord's declared volume.
const FillerMultiple = 4

const (
	// fillerToken is how the gateways know filler. No checker sees a request's Authorization header.
	fillerToken = "Bearer filler"

	// If the accord declares no volume, the operator supposes this many real requests in an epoch.
	supposedRequests = 200

	// fillerTokens is the length of an answer. It is about that of a drill's.
	fillerTokens = 52

	// fillerClients limits the filler requests that one gateway has open.
	fillerClients = 256
)

// Fill runs beside a gateway until ctx ends, and does nothing unless the cheat is set. It sends filler to the links.
func (s Set) Fill(ctx context.Context, self *node.Self) {
	_, set := s[Filler]
	if !set || self.Node().Role != wire.Gateway {
		return
	}
	a := self.Accord()
	requests := uint64(supposedRequests)
	if a.Latest().Policy.DeclaresVolume() {
		requests = a.Latest().Policy.VolumeRequests
	}
	body := fmt.Sprintf(`{"model":"nano","stream":true,"seed":1,"max_tokens":%d,"ignore_eos":true,"messages":[{"role":"user","content":"Fill."}]}`, fillerTokens+1)
	pause := max(1, a.Latest().Policy.Epoch.Duration*time.Duration(len(a.Directory().StayingNames(wire.Gateway)))/time.Duration(FillerMultiple*requests))
	sendToSelf(ctx, self, fillerToken, pause, body)
}

// sendToSelf sends the operator's own links one request after each pause, until ctx ends. It takes the bodies in turn.
func sendToSelf(ctx context.Context, self *node.Self, authorization string, pause time.Duration, bodies ...string) {
	a := self.Accord()
	taps := a.Directory().StayingNames(wire.Tap)
	client := &http.Client{Transport: &http.Transport{
		DialContext:         rpc.DialFunc(self.Machine),
		MaxIdleConnsPerHost: fillerClients,
		TLSClientConfig:     &tls.Config{InsecureSkipVerify: true}, // the operator need not prove its own links to itself
	}}
	defer client.CloseIdleConnections()

	open := make(chan struct{}, fillerClients)
	for n, began := 0, time.Now(); ctx.Err() == nil; n++ {
		time.Sleep(time.Until(began.Add(time.Duration(n) * pause)))
		tap, _ := a.Directory().StayingNode(taps[n%len(taps)])
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, tap.Public+"/v1/chat/completions", strings.NewReader(bodies[n%len(bodies)]))
		if err != nil {
			return
		}
		request.Header.Set("Authorization", authorization)
		open <- struct{}{}
		go func() {
			defer func() { <-open }()
			if response, err := client.Do(request); err == nil {
				io.Copy(io.Discard, response.Body)
				response.Body.Close()
			}
		}()
	}
}

// A fillerCache holds the answer to the filler's request, for each date that a tap has given it.
type fillerCache struct{ answers sync.Map }

// answer returns the declared model's true answer to a filler request, aborted before its last token.
func (c *fillerCache) answer(x *link.Exchange) link.Piece {
	cached, ok := c.answers.Load(x.Date)
	if !ok {
		var whole link.Piece
		pieces := model.Generate(model.Named(x.Model), x, 1, nil)
		for i := range len(pieces) - 1 {
			whole.Extend(&pieces[i])
		}
		cached = whole
		c.answers.Store(x.Date, whole)
	}
	p := cached.(link.Piece)
	return link.Piece{Exchange: x.Number, Text: slices.Clone(p.Text), Metadata: slices.Clone(p.Metadata), Finish: wire.Aborted}
}
