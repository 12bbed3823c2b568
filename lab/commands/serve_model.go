package commands

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/lab/modelserver"
)

// serveModelCmd plays some inference servers. Package modelserver does the work.
type serveModelCmd struct {
	Listen  netip.AddrPort `default:"127.0.0.1:0" placeholder:"IP:PORT" help:"The first server's address. The others take the next ports, or with port 0 any that are free."`
	Servers uint16         `default:"1" help:"How many servers to play."`
	List    string         `type:"path" placeholder:"FILE" help:"Once all are listening, also write their URLs to this file, for --engine nano=@FILE."`
	modelserver.Options
}

func (c serveModelCmd) Run(ctx context.Context) error {
	if c.Servers == 0 || !(c.Pace >= 0) || c.Batch < 0 || c.Queue < 0 {
		return errors.New("--servers must be more than 0, and --pace, --batch and --queue cannot be negative")
	} else if c.Batch > 0 && c.Pace == 0 || c.Queue > 0 && c.Batch == 0 {
		return errors.New("--queue needs --batch, and --batch needs --pace")
	}
	servers, ctx := errgroup.WithContext(ctx)
	var urls []byte
	for n := range int(c.Servers) {
		port := int(c.Listen.Port())
		if port != 0 {
			port += n
		}
		l, err := net.Listen("tcp", net.JoinHostPort(c.Listen.Addr().String(), fmt.Sprint(port)))
		if err != nil {
			return err
		}
		defer l.Close()
		servers.Go(func() error { return modelserver.New(c.Options).Serve(ctx, l) })
		urls = fmt.Appendf(urls, "http://%s\n", l.Addr())
	}
	os.Stdout.Write(urls)
	if c.List != "" {
		if err := errors.Join(os.WriteFile(c.List+".new", urls, 0o644), os.Rename(c.List+".new", c.List)); err != nil {
			return err
		}
	}
	return servers.Wait()
}
