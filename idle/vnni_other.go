//go:build !amd64 || purego

package idle

func fastest() kernel { return portable }

func peakLoop() func() (multiplyAdds int) { return nil }
