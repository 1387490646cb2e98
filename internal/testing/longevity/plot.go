package longevity

import (
	"bytes"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"
)

// legendMargin extends the Y axis so that the legend covers no line.
const legendMargin = 1.5

// RenderSVG plots four resources of each role against the generation.
func (r SoakReport) RenderSVG() ([]byte, error) {
	canvas, tiles := vgsvg.New(
		24*vg.Centimeter,
		16*vg.Centimeter,
	), draw.Tiles{
		Rows:     2,
		Cols:     2,
		PadX:     vg.Centimeter,
		PadRight: vg.Centimeter,
	}
	for chartIndex, chart := range []struct {
		name, label string
		unit        float64
	}{
		{"resident_bytes", "resident memory, MB", 1e6},
		{"disk_bytes", "disk, MB", 1e6},
		{"goroutine_count", "goroutines", 1},
		{"descriptor_count", "file descriptors", 1},
	} {
		var lines []any
		for _, role := range []string{"origin", "tracker", "peer"} {
			var points plotter.XYs
			for _, sample := range r.Samples {
				points = append(
					points,
					plotter.XY{X: float64(sample.PublishCount), Y: sample.Values[role+"_"+chart.name] / chart.unit},
				)
			}
			lines = append(lines, role, points)
		}
		figure := plot.New()
		if err := plotutil.AddLines(figure, lines...); err != nil {
			return nil, err
		}
		figure.X.Label.Text, figure.Y.Label.Text, figure.Legend.Top = "generation", chart.label, true
		figure.X.Min, figure.Y.Min, figure.Y.Max = 0, 0, figure.Y.Max*legendMargin
		figure.Draw(tiles.At(draw.New(canvas), chartIndex%tiles.Cols, chartIndex/tiles.Cols))
	}
	var svg bytes.Buffer
	_, err := canvas.WriteTo(&svg)
	return svg.Bytes(), err
}
