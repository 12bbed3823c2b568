package console

import (
	"bytes"
	"crypto/tls"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tapseal/tapseal/internal/disk"
)

// This file bounds the memory and the file descriptors that visitors can hold. The same process makes the draws, and must
// never run short of either.

const (
	maxConnections = 512
	maxHeaderBytes = 32 << 10 // a sign-in proxy's cookies can take half of that
	fairShare      = 32       // connections of one caller, within which it is treated like any other
	maxStreams     = 8        // on one connection of HTTP/2
)

// writeTimeout is how long a response may take, or a dossier may make no progress.
const writeTimeout = 2 * time.Minute

// newServer returns the console's server.
func newServer(handler http.Handler, logger *slog.Logger) *http.Server {
	open := &connections{most: maxConnections, held: map[net.Conn]connection{}}
	if files, err := disk.MostOpen(); err == nil {
		open.most = int(min(maxConnections, files/4))
	}
	return &http.Server{
		Handler: handler, ConnState: open.follow, MaxHeaderBytes: maxHeaderBytes, HTTP2: &http.HTTP2Config{MaxConcurrentStreams: maxStreams},
		ReadTimeout: 10 * time.Second, WriteTimeout: writeTimeout, IdleTimeout: time.Minute,
		ErrorLog: log.New(&serverLog{logger, rate.NewLimiter(rate.Every(10*time.Second), 5)}, "", 0),
	}
}

// A serverLog passes the HTTP server's own errors on to a logger. Strangers cause nearly all, and choose their length,
// so it shortens and rations them.
type serverLog struct {
	logger *slog.Logger
	ration *rate.Limiter
}

func (l *serverLog) Write(line []byte) (int, error) {
	const longest = 300
	if bytes.Contains(line[:min(len(line), 30)], []byte("panic serving")) {
		l.logger.Error("the console has a bug", "error", string(line))
	} else if l.ration.Allow() {
		l.logger.Warn("a connection to the console failed", "error", string(bytes.TrimSpace(line[:min(len(line), longest)])))
	}
	return len(line), nil
}

// connections keeps the number of open connections within a limit. It makes room for each new one, since refusing it would let
// a stranger who holds them all keep the inspectors out.
type connections struct {
	most int

	mu   sync.Mutex
	held map[net.Conn]connection
}

type connection struct {
	caller netip.Addr
	active bool      // it has a request under way
	since  time.Time // when that last changed
}

// follow is an [http.Server.ConnState]. The server calls it for a new connection before it accepts another.
func (c *connections) follow(conn net.Conn, state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	known, isHeld := c.held[conn]
	switch {
	case state == http.StateNew:
		if len(c.held) >= c.most {
			c.closeOne()
		}
		c.held[conn] = connection{caller: callerAt(conn.RemoteAddr().String()), since: time.Now()}
	case state == http.StateClosed || state == http.StateHijacked:
		delete(c.held, conn)
	case isHeld:
		c.held[conn] = connection{known.caller, state == http.StateActive, time.Now()}
	}
}

// closeOne closes the connection that has waited longest, or else the longest request. If a caller has more than its fair share,
// it is one of those of the caller who has the most.
func (c *connections) closeOne() {
	counts, greediest := map[netip.Addr]int{}, netip.Addr{}
	for _, held := range c.held {
		counts[held.caller]++
		if counts[held.caller] > counts[greediest] {
			greediest = held.caller
		}
	}
	var chosen net.Conn
	var worst connection
	for conn, held := range c.held {
		before := worst.active && !held.active || worst.active == held.active && held.since.Before(worst.since)
		if (held.caller == greediest || counts[greediest] <= fairShare) && (chosen == nil || before) {
			chosen, worst = conn, held
		}
	}
	delete(c.held, chosen)
	if secure, ok := chosen.(*tls.Conn); ok {
		chosen = secure.NetConn() // closing TLS writes to the peer, who need not read
	}
	chosen.Close()
}
