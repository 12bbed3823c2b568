//go:build !linux

package nonblock

func newKernelPoller() (Poller, error) { return newPortablePoller(), nil }
