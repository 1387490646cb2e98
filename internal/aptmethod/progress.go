package aptmethod

import (
	"os"
	"strconv"
	"sync"

	"pkgswarm/internal/aptmethod/child"
)

// progressFile is a sparse file at the output path of the package that the peer is rebuilding. apt measures a
// download only by the size of that path. If a crash leaves the file, its time differs from the package's, so the
// mirror does not resume it. The zero value has no file. It is safe for concurrent use.
type progressFile struct {
	mutex sync.Mutex
	file  *os.File
}

// setSize creates the file at path if necessary. It leaves a partial download alone, which the mirror may resume.
func (p *progressFile) setSize(path string, size int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.file == nil {
		p.file, _ = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	}
	_ = p.file.Truncate(size) // A failure, such as that of a nil file, affects only apt's display.
}

func (p *progressFile) remove() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.file != nil {
		os.Remove(p.file.Name())
		p.file.Close()
		p.file = nil
	}
}

// showProgress makes apt display doneBytes of d.
func (m *method) showProgress(d *download, doneBytes int64) {
	if size := d.packageSize(); size > 0 {
		m.reportStart(d, size)
		m.gateway.progress.setSize(d.outputPath(), min(doneBytes, size-1))
	}
}

// reportStart tells apt, once, that the peer has begun to deliver d.
func (m *method) reportStart(d *download, size int64) {
	if !d.hasReportedStart {
		d.hasReportedStart = true
		m.sendToApt(d, child.NewMessage(child.StatusStart, d.uri()).WithHeader("Size", strconv.FormatInt(size, 10)))
	}
}
