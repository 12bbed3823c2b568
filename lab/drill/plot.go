package drill

import (
	"bytes"
	"fmt"
)

// Plot draws a row for each result, as SVG: the share of epochs that caught the
// cheat with its 95% interval, and the predicted share.
func Plot(results []*Result) []byte {
	const (
		left, span, width = 210, 440, 760
		top, pitch        = 64, 24
		measured, theory  = "#1f5fa8", "#d1495b"
	)
	bottom := top + pitch*len(results)
	x := func(share float64) float64 { return left + span*share }
	var svg bytes.Buffer
	draw := func(format string, args ...any) { fmt.Fprintf(&svg, format+"\n", args...) }

	draw(`<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="13" fill="#222">`, width, bottom+32)
	draw(`<rect width="100%%" height="100%%" fill="#fff"/>`)
	draw(`<text x="%d" y="24" font-size="15" font-weight="bold">Epochs in which the cheat was caught</text>`, left)
	draw(`<text x="%d" y="46"><tspan fill="%s">● measured, with its 95%% interval</tspan><tspan dx="20" fill="%s">| predicted</tspan></text>`, left, measured, theory)
	for _, share := range []float64{0, 0.25, 0.5, 0.75, 1} {
		draw(`<path d="M%.1f %dV%d" stroke="#ddd"/>`, x(share), top-4, bottom)
		draw(`<text x="%.1f" y="%d" text-anchor="middle">%g%%</text>`, x(share), bottom+18, 100*share)
	}
	for i, r := range results {
		y, epochs := top+pitch*i+pitch/2, float64(r.Epochs)
		label := string(r.Kind)
		if r.Kind != Honest {
			label += fmt.Sprintf(", %.3g%%", 100*r.Share)
		}
		low, high := r.Interval(0.95)
		draw(`<text x="%d" y="%d" text-anchor="end">%s</text>`, left-16, y+4, label)
		draw(`<path d="M%.1f %dH%.1f" stroke="%s" stroke-width="6" opacity="0.3"/>`, x(low), y, x(high), measured)
		draw(`<circle cx="%.1f" cy="%d" r="4.5" fill="%s"/>`, x(float64(r.Caught)/epochs), y, measured)
		if r.Predicts() {
			draw(`<path d="M%.1f %dv18" stroke="%s" stroke-width="2"/>`, x(r.Predicted/epochs), y-9, theory)
		}
		draw(`<text x="%d" y="%d">%d of %d</text>`, left+span+16, y+4, r.Caught, r.Epochs)
	}
	draw(`</svg>`)
	return svg.Bytes()
}
