//go:build !amd64 || purego

package idle

// Fast reports whether this processor has AVX-512 VNNI, with which [CPU] comes close to its peak.
func Fast() bool { return false }

func fastest() kernel { return portable }

func multiplyAtPeak() (multiplyAdds int64) { return 0 }

func floatMultipliers() map[string]func() int64 { return nil }
