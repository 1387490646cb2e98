package bench

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"
)

// legendMargin widens the X axis so that the legend covers no line.
const legendMargin = 1.25

// RenderSVG returns a plot of the wait distribution above a plot of the uplink utilization.
func (r *Report) RenderSVG() ([]byte, error) {
	var waitLines, utilizationLines []any
	for _, group := range r.Groups {
		var points plotter.XYs
		for rank, wait := range slices.Sorted(slices.Values(group.waits)) {
			if !math.IsInf(float64(wait), 0) {
				points = append(points, plotter.XY{
					X: float64(wait), Y: 100 * float64(rank) / float64(len(group.waits)),
				},
					plotter.XY{X: float64(wait), Y: 100 * float64(rank+1) / float64(len(group.waits))})
			}
		}
		waitLines = append(waitLines, group.Name, points)
	}
	waitLines = append(waitLines, "p99 bound", plotter.XYs{{X: r.Bound.Wait}, {X: r.Bound.Wait, Y: 100}})
	for linkIndex, linkName := range r.LinkNames {
		points := plotter.XYs{{}}
		for _, interval := range r.Intervals {
			points = append(points, plotter.XY{X: interval.EndSeconds, Y: 100 * interval.UplinkUtilizations[linkIndex]})
		}
		utilizationLines = append(utilizationLines, linkName, points)
	}

	canvas := vgsvg.New(20*vg.Centimeter, 20*vg.Centimeter)
	for row, chart := range []struct {
		title, xLabel, yLabel string
		lines                 []any
	}{
		{r.Name, "wait, seconds", "upgrades finished, %", waitLines},
		{"", "seconds after the acknowledgement", "uplink utilization, %", utilizationLines},
	} {
		figure := plot.New()
		figure.Title.Text, figure.X.Label.Text, figure.Y.Label.Text = chart.title, chart.xLabel, chart.yLabel
		if err := plotutil.AddLines(figure, chart.lines...); err != nil {
			return nil, fmt.Errorf("plot %q: %w", chart.yLabel, err)
		}
		figure.X.Min, figure.X.Max = 0, figure.X.Max*legendMargin
		figure.Draw(draw.Tiles{Rows: 2, Cols: 1}.At(draw.New(canvas), 0, row))
	}
	var svg bytes.Buffer
	_, err := canvas.WriteTo(&svg)
	return svg.Bytes(), err
}
