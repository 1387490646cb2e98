package aptmethod

import (
	"io"
	"sync/atomic"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/aptmethod/withdrawal"
)

// process is the state of one process. apt starts one for each host, and a host can have several archives.
// Its goroutines end with the process.
type process struct {
	toApt *aptQueue
	// child is apt's own method for the scheme.
	child *child.Client
	// credentialChildren have opened auth.conf. They make the requests that apt has not asked for.
	credentialChildren *child.Pool
	installation       *installation
	transfers          transferScheduler
	childSilence       silenceMeter
	// uncompressedSize is the total size of the uncompressed indexes that apt has received from this process.
	uncompressedSize atomic.Int64

	archives []aptconfig.Settings
	// methods has an entry for each archive, and one for [aptconfig.NoArchive].
	methods map[string]*method
	// withdrawals has the check of each archive. A withdrawn file fails whichever repository offers it.
	withdrawals map[string]*withdrawal.Check
}

func newProcess(scheme string, firstMessage child.Message, toApt io.Writer, client *child.Client) *process {
	configuration := firstMessage.ParseConfiguration()
	p := &process{
		toApt: newAptQueue(toApt, configuration, scheme), child: client,
		credentialChildren: child.NewTemporaryPool(firstMessage),
		installation:       newInstallation(configuration),
		archives:           configuration.ListArchives(),
		methods:            map[string]*method{}, withdrawals: map[string]*withdrawal.Check{},
	}
	p.transfers.isEnabled = configuration.DownloadLimit(scheme) > 0
	otherRepositories := newMethod(p, scheme, firstMessage.SelectArchive(aptconfig.NoArchive))
	p.methods[aptconfig.NoArchive] = otherRepositories
	for _, archive := range p.archives {
		selection := firstMessage.SelectArchive(archive.Name)
		m := newMethod(p, scheme, selection)
		p.methods[archive.Name], p.withdrawals[archive.Name] = m, withdrawal.NewCheck(selection)
		// Another repository may be a mirror of any held archive.
		otherRepositories.holdOwners = append(otherRepositories.holdOwners, m)
	}
	return p
}

func (p *process) close() {
	p.credentialChildren.Stop()
	removeKeyringRecords()
	for _, m := range p.methods {
		m.gateway.progress.remove()
	}
	for _, check := range p.withdrawals {
		check.Close()
	}
}

func (p *process) dispatchAptMessage(received child.Message) {
	if !received.HasStatus(child.StatusAcquire) {
		p.child.WriteMessage(received)
		return
	}
	uri, _, _ := cutMarker(received.LookupValue("URI"))
	name := aptconfig.FindArchiveName(p.archives, received.LookupValue("Target-Repo-URI"), uri)
	p.methods[name].handleRequest(received)
}

func (p *process) handleChildMessage(received child.Message) {
	p.childSilence.observeMessage(received)
	if !received.HasStatus(child.StatusCapabilities) && !p.child.DispatchMessage(escapeMarkers(received)) {
		p.toApt.WriteMessage(received)
	}
}

// describeFile returns d for the withdrawal check of the archive with archiveName.
func (m *method) describeFile(d *download, archiveName string) withdrawal.File {
	file := withdrawal.File{Acquire: d.acquire, SHA256: d.SHA256}
	if !d.isAtServer() && archiveName == m.settings.Name {
		file.Path = d.Path
	}
	return file
}
