package config

import "net"

// IsLoopback reports whether only its own machine can reach a host.
func IsLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }
