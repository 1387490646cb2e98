package replication

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/daemon/service"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/storage/store"
)

const (
	sweepInterval = time.Second
	// repairTimeout is the time without progress after which a missing file is not expected to arrive.
	repairTimeout = 15 * time.Second
	// bodyStallTimeout ends a request whose sender has vanished.
	bodyStallTimeout = time.Minute
	bodyBufferSize   = 256 << 10
)

// ReceiverConfig holds the dependencies of a [Receiver].
type ReceiverConfig struct {
	// Identity has the replica's key.
	Identity *transport.Identity
	// Store must protect each content of Pins, and pass its removals to [Receiver.HandleRemoval].
	Store  *store.Store
	Pins   *Pins
	States *index.StateHolder
	// ReceiveState verifies an encoded state and durably merges it into States.
	ReceiveState func([]byte) error
	// RecordDirectory is the existing directory for the origin's records.
	RecordDirectory string
	// DataDirectories hold the files of Store and Pins, and RecordDirectory.
	DataDirectories []string
	Logger          *slog.Logger
}

// Receiver is the replica's side of the protocol. It is safe for concurrent use.
type Receiver struct {
	config   ReceiverConfig
	instance atomic.Pointer[string]
	// pinSerial is the last [missingList.Serial].
	pinSerial atomic.Uint64
	inventory *inventory
	listener  *upgradeListener
	sources   sourceClients

	initialSync *durable.InitialSync

	receivedBytes atomic.Int64
	disk          diskActivity
}

// NewReceiver returns a receiver, which answers no request until it runs.
func NewReceiver(config ReceiverConfig) *Receiver {
	r := &Receiver{
		config: config, listener: newUpgradeListener(), sources: sourceClients{clients: map[memberKey]client{}},
		inventory:   newInventory(config.Pins, config.Store),
		initialSync: durable.NewInitialSync(config.RecordDirectory, config.DataDirectories...),
	}
	r.instance.Store(new(rand.Text()))
	return r
}

// UpgradeHandler returns the handler for [Path].
func (r *Receiver) UpgradeHandler() http.Handler {
	return transport.ProtocolUpgradeHandler(r.config.Identity, protocolName, r.listener.addConnection)
}

// HandleRemoval must be called for each content that leaves the store.
func (r *Receiver) HandleRemoval(contentHash index.Hash) { r.inventory.recordLoss(contentHash) }

// ReportMissing is told of requested content that the store lacks. It reports whether the origin may soon copy it.
func (r *Receiver) ReportMissing(contentHash index.Hash) bool {
	if r.config.Store.IsWithdrawn(contentHash) {
		return false
	}
	if !r.config.Pins.IsPinned(contentHash) {
		return r.inventory.arePinsExpected(r.config.States.StateVersion().Generation)
	}
	if r.inventory.recordIfMissing(contentHash) {
		r.inventory.lossCount.Add(1)
	}
	return r.inventory.isCopyExpected(contentHash)
}

// ReceivedBytes returns the size of the requests and of the fetched contents since the start.
func (r *Receiver) ReceivedBytes() int64 { return r.receivedBytes.Load() }

type remoteKeyContextKey struct{}

// Run answers the origin until ctx is canceled or the pins are found damaged. The next [OpenPins] replaces them.
func (r *Receiver) Run(ctx context.Context) error {
	routes := http.NewServeMux()
	for path, handle := range map[string]requestHandler{
		statePath: r.exchangeState, statusPath: r.reportStatus, pinPath: r.pinBlobs, replacePinsPath: r.replacePins,
		unpinPath: r.unpinBlobs, filterPath: r.filterBlobs, filesPath: r.storeFiles, verifyPath: r.verifyFiles,
		readRecordPath: r.readRecord, writeRecordPath: r.writeRecord, fetchPath: r.fetchFiles,
	} {
		routes.Handle(http.MethodPost+" "+path, r.wrapHandler(handle))
	}
	routes.HandleFunc(http.MethodPost+" "+contentsPath, r.sendContents)
	defer r.sources.closeConnections()
	server := &http.Server{Handler: routes, ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, remoteKeyContextKey{}, index.PublicKey(conn.(*transport.Conn).RemoteKey()))
	}}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return service.ServeHTTP(ctx, server, r.listener) })
	group.Go(func() error {
		for notify.WaitForDelay(ctx, sweepInterval) {
			if err := r.inventory.sweepPins(); err != nil || r.config.Pins.database.IsDamaged() {
				return errors.Join(errors.New("the replica's pins are unreadable; a restart replaces them"), err)
			}
		}
		return nil
	})
	return group.Wait()
}

// requestHandler returns the body of the response.
type requestHandler func(request request) ([]byte, error)

type request struct {
	ctx   context.Context
	query url.Values
	body  io.Reader
	// state certifies the sender, except in a request for statePath.
	state *index.SignedState
}

func (r request) parseNumber(name string) (uint64, error) {
	number, err := strconv.ParseUint(r.query.Get(name), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("parameter %s: %w", name, err)
	}
	return number, nil
}

// parseList returns the generation and the blobs of a request.
func (r request) parseList() (uint64, []index.Blob, error) {
	generation, err := r.parseNumber(generationParameter)
	if err != nil {
		return 0, nil, err
	}
	// A thief's pins must end with the next epoch.
	if epoch := r.state.Certificate.Epoch; index.ComputeEpoch(generation) > epoch {
		return 0, nil, fmt.Errorf("generation %d is beyond epoch %d of the signing key", generation, epoch)
	}
	blobs, err := readBlobs(io.LimitReader(r.body, maxListSize))
	return generation, blobs, err
}

func (r *Receiver) wrapHandler(handle requestHandler) http.HandlerFunc {
	return func(writer http.ResponseWriter, httpRequest *http.Request) {
		state := r.config.States.State()
		// A state carries its own signatures, and may be what certifies the sender.
		if err := checkSender(httpRequest, state); err != nil && httpRequest.URL.Path != statePath {
			http.Error(writer, err.Error(), http.StatusForbidden)
			return
		}
		query := httpRequest.URL.Query()
		if query.Has(instanceParameter) && !r.confirmInstance(query) {
			http.Error(writer, "the replica has restarted", http.StatusConflict)
			return
		}
		var body io.Reader = httpRequest.Body
		if httpRequest.ContentLength != 0 && httpRequest.URL.Path != statePath {
			body = bufio.NewReaderSize(monitoredBody{body, http.NewResponseController(writer), &r.receivedBytes},
				bodyBufferSize)
		}
		response, err := handle(request{httpRequest.Context(), query, body, state})
		if err != nil {
			r.config.Logger.Debug("replication request failed", "path", httpRequest.URL.Path, "error", err)
			http.Error(writer, err.Error(), http.StatusInternalServerError)
			return
		}
		_, _ = writer.Write(response) // The origin repeats a request whose response it misses.
	}
}

// confirmInstance reports whether the request is for this instance. It begins a new one if the origin has received an
// answer that this one has not sent, because a restored memory snapshot has then lost pins.
func (r *Receiver) confirmInstance(query url.Values) bool {
	instance := r.instance.Load()
	if query.Get(instanceParameter) != *instance {
		return false
	}
	if serial, err := strconv.ParseUint(query.Get(serialParameter), 10, 64); err == nil && serial > r.pinSerial.Load() {
		r.instance.CompareAndSwap(instance, new(rand.Text()))
		return false
	}
	return true
}

func checkSender(httpRequest *http.Request, state *index.SignedState) error {
	remoteKey := httpRequest.Context().Value(remoteKeyContextKey{})
	if state == nil || state.Certificate.SigningKey != remoteKey {
		return fmt.Errorf("key %s is not the signing key of certificate %d", remoteKey,
			state.Version().CertificateSerial)
	}
	return nil
}

// monitoredBody counts a request's bytes, and gives each read its own deadline.
type monitoredBody struct {
	body          io.Reader
	controller    *http.ResponseController
	receivedBytes *atomic.Int64
}

func (b monitoredBody) Read(buffer []byte) (int, error) {
	if err := b.controller.SetReadDeadline(time.Now().Add(bodyStallTimeout)); err != nil {
		return 0, err
	}
	length, err := b.body.Read(buffer)
	b.receivedBytes.Add(int64(length))
	return length, err
}

// upgradeListener passes upgraded connections to an HTTP server.
type upgradeListener struct {
	connections chan net.Conn
	closed      context.Context
	cancel      context.CancelFunc
}

func newUpgradeListener() *upgradeListener {
	listener := &upgradeListener{connections: make(chan net.Conn)}
	listener.closed, listener.cancel = context.WithCancel(context.Background())
	return listener
}

func (l *upgradeListener) addConnection(conn *transport.Conn) {
	select {
	case l.connections <- conn:
	case <-l.closed.Done():
		conn.Close()
	}
}

func (l *upgradeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.connections:
		return conn, nil
	case <-l.closed.Done():
		return nil, net.ErrClosed
	}
}

func (l *upgradeListener) Close() error {
	l.cancel()
	return nil
}

func (l *upgradeListener) Addr() net.Addr { return &net.UnixAddr{Name: Path} }
