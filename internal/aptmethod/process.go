package aptmethod

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"

	"pkgswarm/internal/aptconfig"
)

// stockProcess is one of apt's own methods, as a child process.
type stockProcess struct {
	command *exec.Cmd
	input   io.WriteCloser
	output  *bufio.Reader
}

func startStockMethod(configuration aptconfig.Configuration, scheme string) (stockProcess, error) {
	command := exec.Command(filepath.Join(configuration.Lookup("Dir::Bin::Methods"), scheme))
	command.Stderr = os.Stderr
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	if err := errors.Join(inputError, outputError, command.Start()); err != nil {
		return stockProcess{}, fmt.Errorf("start apt's %s method: %w", scheme, err)
	}
	return stockProcess{command, input, bufio.NewReader(output)}, nil
}

func (p stockProcess) stop() {
	// After SIGINT, the stock method dates its partial file, so that apt can resume it.
	_ = p.command.Process.Signal(os.Interrupt)
	p.input.Close()
	_ = p.command.Wait()
}
