package main

import (
	"fmt"
	"image/color"
	"os"
	"path/filepath"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
)

type line struct {
	name   string
	points plotter.XYs
}

// palette is Okabe and Ito's, which colour-blind readers can tell apart.
var palette = []color.RGBA{{0, 114, 178, 255}, {86, 180, 233, 255}, {213, 94, 0, 255}, {230, 159, 0, 255}, {0, 158, 115, 255}}

// plot draws lines of latency on a logarithmic scale, and prints their points.
func (t *table) plot(file, title, x, y string, lines []line) error {
	p := plot.New()
	p.Title.Text, p.X.Label.Text, p.Y.Label.Text = title, x, y
	p.Y.Scale, p.Legend.Top, p.Legend.Left = plot.LogScale{}, true, true
	grid := plotter.NewGrid()
	grid.Vertical.Color, grid.Horizontal.Color = color.Gray{230}, color.Gray{230}
	p.Add(grid)
	for i, l := range lines {
		fmt.Fprintf(os.Stderr, "%s: %.1f\n", l.name, l.points)
		// A time with no answers has no latency.
		stroke, dots, err := plotter.NewLinePoints(slices.DeleteFunc(l.points, func(p plotter.XY) bool { return p.Y <= 0 }))
		if err != nil {
			return err
		}
		stroke.Color, stroke.Width = palette[i], vg.Points(1.5)
		dots.Color, dots.Shape = palette[i], draw.CircleGlyph{}
		p.Add(stroke, dots)
		p.Legend.Add(l.name, stroke, dots)
	}
	p.X.Min, p.Y.Min, p.Y.Max = 0, p.Y.Min/1.5, p.Y.Max*4 // with room for the legend
	var ticks plot.ConstantTicks
	for _, v := range []float64{0.1, 0.2, 0.5, 1, 2, 5, 10, 20, 50, 100, 200, 500, 1000, 2000, 5000, 10000} {
		if p.Y.Min <= v && v <= p.Y.Max {
			ticks = append(ticks, plot.Tick{Value: v, Label: fmt.Sprint(v)})
		}
	}
	p.Y.Tick.Marker = ticks
	return p.Save(20*vg.Centimeter, 11*vg.Centimeter, filepath.Join(t.out, file))
}
