// Package console is the office's web page and JSON API.
package console

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"net/url"

	"github.com/tapseal/tapseal/internal/node"
)

// Options are the console's settings.
type Options struct {
	Token   string
	Webhook string
	TLS     *tls.Config
}

// Serve serves the console at the office's public address until ctx ends.
func Serve(ctx context.Context, self *node.Self, o Options, alarm func() error) error {
	public, err := url.Parse(self.Node().Public)
	if err != nil {
		return err
	}
	l, err := node.Listen(public.Host)
	if err != nil {
		return err
	}
	srv := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "office ready:", self.Ready() == nil) })}
	defer context.AfterFunc(ctx, func() { srv.Close() })()
	if err := srv.Serve(l); ctx.Err() == nil {
		return err
	}
	return nil
}
