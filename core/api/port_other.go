//go:build !linux

package api

import (
	"net"
	"time"
)

func closePort(l net.Listener) { l.Close() }

func (*socket) sinceLastData() time.Duration { return 0 }
