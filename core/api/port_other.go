//go:build !linux

package api

import "net"

func closePort(l net.Listener) { l.Close() }
