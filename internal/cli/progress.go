package cli

import (
	"os"

	"github.com/spf13/cobra"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"

	"pkgswarm/internal/daemon/control"
)

// callWithProgress calls a daemon's method. If standard error is a terminal, it
// shows one progress bar there for each stage that the daemon reports.
func callWithProgress[Response any](
	command *cobra.Command, stateDirectory, method string, request any,
) (Response, error) {
	var onProgress control.ProgressFunc
	if output := command.ErrOrStderr(); isTerminal(output) {
		bars := &progressBars{container: mpb.New(mpb.WithOutput(output))}
		defer bars.close()
		onProgress = bars.showProgress
	}
	return control.Call[Response](command.Context(), stateDirectory, method, request, onProgress)
}

func isTerminal(stream any) bool {
	file, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// progressBars draws the stages of one call.
type progressBars struct {
	container *mpb.Progress
	stage     string
	bar       *mpb.Bar
}

func (p *progressBars) showProgress(progress control.Progress) {
	if p.bar == nil || progress.Stage != p.stage {
		if p.bar != nil {
			p.bar.Abort(true)
		}
		counters := decor.CountersNoUnit("%d / %d " + string(progress.Unit))
		if progress.Unit == control.UnitBytes {
			counters = decor.CountersKiloByte("% .1f / % .1f")
		}
		p.stage = progress.Stage
		p.bar = p.container.AddBar(0,
			mpb.PrependDecorators(decor.Name(progress.Stage)),
			mpb.AppendDecorators(counters, decor.Percentage(decor.WCSyncSpace)))
	}
	p.bar.SetTotal(progress.Total, false)
	p.bar.SetCurrent(progress.Completed)
}

func (p *progressBars) close() {
	if p.bar != nil {
		p.bar.Abort(true)
	}
	p.container.Wait()
}
