//go:build !linux

package engine

func delayAcks(int) {}
