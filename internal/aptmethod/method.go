// Package aptmethod is the program that apt starts instead of its own methods.
//
// It runs apt's own method as a child process and relays every message, except that it first asks the peer for the
// files of the swarm's archive. Whatever the peer does not deliver goes to the child, with apt's mirror, proxy,
// credentials and limits. If the mirror lacks the file, a redirect sends apt to the origin and the replicas.
// docs/reference/apt.md describes the behavior.
package aptmethod

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/aptmethod/ahead"
	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/aptmethod/hold"
	"pkgswarm/internal/aptmethod/plain"
	"pkgswarm/internal/format/aptprotocol"
)

// method handles the requests for one archive, or those for all other repositories.
type method struct {
	*process
	child.Fetcher
	scheme        string
	configuration aptconfig.Configuration
	settings      aptconfig.Settings
	lists         aptconfig.Lists
	retryPolicy   aptconfig.RetryPolicy
	// firstMessage has apt's configuration.
	firstMessage child.Message
	// requestTemplate has the fields that all requests share.
	requestTemplate aptprotocol.Request
	gateway         *gatewayClient
	hold            hold.Hold
	// holdOwners has the methods whose holds apply to this one's requests, starting with itself.
	holdOwners []*method
	plainLists *plain.Lists

	serverProbe serverProbe
	outage      outageTimer
	// transientFailureCounts maps the URI of a release file to an *atomic.Int64.
	transientFailureCounts sync.Map
	aheadRecords           ahead.Records
	missingFileRecord      sync.Once
	// listAheadRecords and listSelectedLists compute their results at the first call.
	listAheadRecords  func() []ahead.Record
	listSelectedLists func() []string
	// absentIndexes has a key for the name of each selected list that the generation of apt's release file lacks.
	absentIndexes sync.Map
	// lagChecks maps the base URL of a mirror to a function that returns the result of isMirrorLagging.
	lagChecks sync.Map
	// mirrorFailures maps a URI with positionBeforeAlternate to its last failure.
	mirrorFailures sync.Map
	// servedSignatures maps the path of a Release.gpg file to the content that came with the peer's Release file.
	servedSignatures sync.Map
}

// Run is the method for scheme, until input ends or ctx is canceled. The capabilities have been
// sent already. Run drops the process's privileges, and the process must exit when it returns.
func Run(ctx context.Context, scheme string, input io.Reader, output io.Writer) error {
	observedInput := &aptInput{reader: input}
	fromApt := bufio.NewReader(observedInput)
	firstMessage, err := child.ReadMessage(fromApt)
	if errors.Is(err, io.EOF) {
		return nil // apt starts each method once only to read its capabilities.
	}
	if err != nil || !firstMessage.HasStatus(child.StatusConfiguration) {
		return errors.Join(
			fmt.Errorf("first message: expected %q, actual %.40q", child.StatusConfiguration, firstMessage), err)
	}
	configuration := firstMessage.ParseConfiguration()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	handleAptExit, handleChildExit := func() { cancel(nil) }, func() { cancel(errChildExit) }
	// The children start with this process's privileges, to open auth.conf before they drop them.
	childProcess, err := child.StartProcess(configuration, scheme)
	if err != nil {
		return err
	}
	defer childProcess.Stop()
	client := child.NewClient(childProcess.Input)
	client.WriteMessage(firstMessage)
	// apt sets the first one if the sandbox user cannot read a local source.
	userName := cmp.Or(configuration.Lookup("Binary::"+scheme+"::APT::Sandbox::User"),
		configuration.Lookup("APT::Sandbox::User"))
	dropPrivileges := func() error { return child.DropPrivileges(userName) }

	if strings.HasPrefix(scheme, "mirror") {
		_ = dropPrivileges() // fakeroot lets only the child change its user.
		list := &listMethod{configuration: configuration, child: client, toApt: output}
		go child.HandleMessages(fromApt, list.handleAptMessage, handleAptExit)
		go child.HandleMessages(childProcess.Output, list.handleChildMessage, handleChildExit)
		return waitForEnd(ctx, childProcess)
	}
	p := newProcess(scheme, firstMessage, output, client)
	defer p.close()
	p.installation.input = observedInput
	if isHTTPScheme(scheme) {
		if err := p.credentialChildren.LoadCredentials(); err != nil {
			return err
		}
	}
	// Outside the sandbox, this process reads no network data.
	isOutsideSandbox := dropPrivileges() != nil
	for _, archive := range p.archives {
		gateway := p.methods[archive.Name].gateway
		gateway.isDisabled = isOutsideSandbox
		go gateway.runDownloads(ctx)
	}
	go child.HandleMessages(fromApt, p.dispatchAptMessage, handleAptExit)
	go child.HandleMessages(childProcess.Output, p.handleChildMessage, handleChildExit)
	return waitForEnd(ctx, childProcess)
}

var errChildExit = errors.New("apt's own method has ended")

// waitForEnd returns an error with the status of childProcess if that has ended the method, and was not interrupted.
func waitForEnd(ctx context.Context, childProcess child.Process) error {
	<-ctx.Done()
	if !errors.Is(context.Cause(ctx), errChildExit) {
		return nil
	}
	if status, isCrash := childProcess.DescribeExit(); isCrash {
		return fmt.Errorf("%w: %s", errChildExit, status)
	}
	return nil
}

// newMethod returns the method for the archive that firstMessage selects.
func newMethod(p *process, scheme string, firstMessage child.Message) *method {
	configuration := firstMessage.ParseConfiguration()
	settings := configuration.Settings()
	m := &method{
		process: p, scheme: scheme, configuration: configuration, settings: settings, firstMessage: firstMessage,
		lists:       configuration.LocateLists(context.Background(), aptprotocol.ReadMirrorList),
		retryPolicy: configuration.ReadRetryPolicy(),
		requestTemplate: aptprotocol.Request{
			RequiresTLS:     scheme == "https",
			MaxRate:         configuration.DownloadLimit(scheme),
			SourceTimeout:   configuration.PeerTimeout() / aptprotocol.SourceTimeoutDivisor,
			CanCompare:      true,
			AcceptsProgress: true,
		},
		hold:       hold.Read(configuration),
		plainLists: plain.NewLists(configuration),
	}
	m.Proxies.Configuration, m.aheadRecords = configuration, ahead.Records{Lists: m.lists}
	m.listAheadRecords = sync.OnceValue(m.aheadRecords.List)
	m.listSelectedLists = sync.OnceValue(func() []string {
		names, _ := configuration.ListSelectedLists(context.Background()) // The present lists then stand for them.
		return names
	})
	m.outage.timeout = configuration.ReadTransferTimeout(scheme)
	m.holdOwners = []*method{m}
	m.gateway = &gatewayClient{
		settings:     settings,
		timeout:      configuration.PeerTimeout(),
		downloads:    make(chan *download, aptconfig.MaxPipelineDepth),
		readResponse: m.readResponse,
		handleResult: m.handlePeerResult,
		showProgress: m.showProgress,
		endpoint:     aptprotocol.NewGateway(configuration),
		installation: p.installation,
	}
	return m
}

func isHTTPScheme(scheme string) bool { return scheme == "http" || scheme == "https" }

func (m *method) usesHTTP() bool { return isHTTPScheme(m.scheme) }

// selectChild returns the client of apt's own https or http method.
func (m *method) selectChild(usesTLS bool) (*child.Client, error) {
	if usesTLS == (m.scheme == "https") {
		return m.child, nil
	}
	return m.credentialChildren.SelectClient(usesTLS)
}

func (m *method) handleRequest(received child.Message) {
	d := newDownload(m.requestTemplate, received)
	if !m.usesHTTP() {
		m.startDownload(d)
		return
	}
	if !m.toApt.acceptRequest(d) {
		return
	}
	m.locateDownload(d)
	d.Plain = m.plainLists.Lookup(d.acquire, d.Path)
	if needsRequeue := m.installation.recordRequest(d); needsRequeue {
		m.requeueRequest(d)
	} else {
		m.startDownload(d)
	}
}

// locateDownload sets the archive path and the position of d.
func (m *method) locateDownload(d *download) {
	if !d.isAtServer() {
		d.Path, _ = m.settings.ArchiveURLs.FindPath(d.repositoryURI(), d.uri())
	}
	listScheme, _, _ := strings.Cut(d.repositoryURI(), ":")
	switch d.marker {
	case markerLastServer:
	case markerServer:
		d.position = positionBeforeAlternate
	case markerAfterMirrors:
		if failure, isKnown := m.mirrorFailures.Load(d.uri()); isKnown {
			d.position, d.childResult = positionAfterMirrors, failure.(child.Message)
		} else if d.hasExpectedHash() {
			// Another process has received the failure. apt rejects a redirect to a URI that it has tried,
			// and then reports that failure.
			d.position = positionAfterMirrors
			d.childResult = child.NewMessage(child.StatusRedirect, d.uri()).WithHeader("New-URI", d.uri())
		}
	default:
		// A URI outside the archive is the target of a redirect, or an entry of a list.
		if d.Path == "" || d.usesMirrorList() && m.configuration.StartsPkgswarm(listScheme) {
			d.position = positionBeforeAlternate
		}
	}
}
