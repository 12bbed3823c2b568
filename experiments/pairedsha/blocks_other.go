//go:build !amd64 || purego

package pairedsha

var paired = false

func blocks(_, _ *[32]byte, _, _ *byte, _ int) { panic("this processor has no paired SHA-256") }
