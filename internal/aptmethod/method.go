// Package aptmethod is the program that apt starts instead of its own methods.
//
// It runs apt's own method as a child process and relays every message, except that it first asks the peer for the
// files of the swarm's archive. Whatever the peer does not deliver goes to the child, with apt's mirror, proxy,
// credentials and limits. If the mirror lacks the file, a redirect sends apt to the origin and the replicas.
// docs/reference/apt.md describes the behavior.
package aptmethod

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/aptmethod/hold"
	"pkgswarm/internal/aptmethod/plain"
	"pkgswarm/internal/aptmethod/withdrawal"
	"pkgswarm/internal/format/aptprotocol"
)

// method is the state of one process. Its goroutines end with the process.
type method struct {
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
	toApt           *aptQueue
	// child is apt's own method for scheme.
	child *child.Client
	// credentialChildren have opened auth.conf. They make the requests that apt has not asked for.
	credentialChildren *child.Pool
	gateway            *gatewayClient
	withdrawals        *withdrawal.Check
	hold               hold.Hold
	plainLists         *plain.Lists

	serverProbe serverProbe
	transfers   transferScheduler
	outage      outageTimer
	// uncompressedSize is the total size of the uncompressed indexes that apt has received from this process.
	uncompressedSize atomic.Int64
	// transientFailureCounts maps the URI of a release file to an *atomic.Int64.
	transientFailureCounts sync.Map
	// listAheadReleases reads the records at its first call.
	listAheadReleases func() []aptconfig.AheadRelease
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
	fromApt := bufio.NewReader(input)
	firstMessage, err := child.ReadMessage(fromApt)
	if errors.Is(err, io.EOF) {
		return nil // apt starts each method once only to read its capabilities.
	}
	if err != nil || !firstMessage.HasStatus(child.StatusConfiguration) {
		return errors.Join(
			fmt.Errorf("first message: expected %q, actual %.40q", child.StatusConfiguration, firstMessage), err)
	}
	configuration := firstMessage.ParseConfiguration()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The children start with this process's privileges, to open auth.conf before they drop them.
	process, err := child.StartProcess(configuration, scheme)
	if err != nil {
		return err
	}
	defer process.Stop()
	client := child.NewClient(process.Input)
	client.WriteMessage(firstMessage)
	dropPrivileges := func() error { return child.DropPrivileges(configuration.Lookup("APT::Sandbox::User")) }

	if strings.HasPrefix(scheme, "mirror") {
		_ = dropPrivileges() // fakeroot lets only the child change its user.
		list := &listMethod{configuration: configuration, child: client, toApt: output}
		go child.HandleMessages(fromApt, list.handleAptMessage, cancel)
		go child.HandleMessages(process.Output, list.handleChildMessage, cancel)
		<-ctx.Done()
		return nil
	}
	m := newMethod(scheme, firstMessage, output, client)
	defer m.withdrawals.Close()
	defer m.gateway.progress.remove()
	defer m.credentialChildren.Stop()
	if m.usesHTTP() {
		if err := m.credentialChildren.LoadCredentials(); err != nil {
			return err
		}
	}
	// Outside the sandbox, this process reads no network data.
	m.gateway.isDisabled = dropPrivileges() != nil
	go m.gateway.runDownloads(ctx)
	go child.HandleMessages(fromApt, m.handleAptMessage, cancel)
	go child.HandleMessages(process.Output, m.handleChildMessage, cancel)
	<-ctx.Done()
	return nil
}

func newMethod(scheme string, firstMessage child.Message, toApt io.Writer, client *child.Client) *method {
	configuration := firstMessage.ParseConfiguration()
	settings := configuration.Settings()
	m := &method{
		scheme: scheme, configuration: configuration, settings: settings, firstMessage: firstMessage,
		lists:       aptconfig.Lists{Directory: configuration.ListsDirectory()},
		retryPolicy: configuration.ReadRetryPolicy(),
		requestTemplate: aptprotocol.Request{
			RequiresTLS:     scheme == "https",
			MaxRate:         configuration.DownloadLimit(scheme),
			SourceTimeout:   configuration.PeerTimeout() / aptprotocol.SourceTimeoutDivisor,
			CanCompare:      true,
			AcceptsProgress: true,
		},
		toApt:              newAptQueue(toApt, configuration, scheme),
		child:              client,
		credentialChildren: child.NewTemporaryPool(firstMessage),
		withdrawals:        withdrawal.NewCheck(firstMessage),
		hold:               hold.Read(configuration),
		plainLists:         plain.NewLists(configuration),
	}
	m.Proxies.Configuration, m.listAheadReleases = configuration, sync.OnceValue(m.lists.ListAhead)
	m.outage.timeout = configuration.ReadTransferTimeout(scheme)
	m.transfers.isEnabled = m.requestTemplate.MaxRate > 0
	m.gateway = &gatewayClient{
		address:       settings.GatewayAddress,
		timeout:       configuration.PeerTimeout(),
		downloads:     make(chan *download, aptconfig.MaxPipelineDepth),
		readResponse:  m.readResponse,
		handleResult:  m.handlePeerResult,
		showProgress:  m.showProgress,
		readOverrides: aptprotocol.NewOverridesReader(settings.StateDirectory),
		installation:  newInstallation(settings.StateDirectory, configuration.ListsDirectory()),
	}
	return m
}

func (m *method) usesHTTP() bool { return m.scheme == "http" || m.scheme == "https" }

// selectChild returns the client of apt's own https or http method.
func (m *method) selectChild(usesTLS bool) (*child.Client, error) {
	if usesTLS == (m.scheme == "https") {
		return m.child, nil
	}
	return m.credentialChildren.SelectClient(usesTLS)
}

func (m *method) handleAptMessage(received child.Message) {
	if !received.HasStatus(child.StatusAcquire) {
		m.child.WriteMessage(received)
		return
	}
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
	if needsRequeue := m.gateway.installation.recordRequest(d); needsRequeue {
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

func (m *method) handleChildMessage(received child.Message) {
	if !received.HasStatus(child.StatusCapabilities) && !m.child.DispatchMessage(received) {
		m.toApt.WriteMessage(received)
	}
}
