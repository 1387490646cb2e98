package withdrawal

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/format/aptprotocol"
)

const (
	// hookPeerTimeoutDivisor derives the hook's wait for the peer from the peer timeout: 1 s from the default of 4 s.
	hookPeerTimeoutDivisor = 4
	// minContainerTimeout applies without the saved overrides. It exceeds the peer's wait for the servers.
	minContainerTimeout   = 4 * time.Second
	maxQueriedMirrorCount = 3
)

// errPeerNotCurrent reports that the peer may have missed a withdrawal.
var errPeerNotCurrent = errors.New("the peer reaches no server")

// readHookConfiguration converts the first section of version 2 of apt's hook protocol to a method's first message.
func readHookConfiguration(input io.Reader) (child.Message, error) {
	const versionLine = "VERSION 2\n"
	section, err := child.ReadMessage(bufio.NewReader(input))
	items, hasVersion := strings.CutPrefix(string(section), versionLine)
	if !hasVersion {
		return "", errors.Join(fmt.Errorf("hook input: expected %q, actual %.40q", versionLine, section), err)
	}
	var headers strings.Builder
	for item := range strings.Lines(items) {
		headers.WriteString("Config-Item: " + item)
	}
	return child.Message(child.StatusConfiguration + "\n" + headers.String()), nil
}

// WritePeerWithdrawals reads the input of apt's hook, and writes the peer's withdrawals in the format of [Overrides].
// It fails unless the peer has learned those that it missed. It drops the process's privileges.
func WritePeerWithdrawals(input io.Reader, output io.Writer) error {
	firstMessage, err := readHookConfiguration(input)
	if err != nil {
		return err
	}
	configuration := firstMessage.ParseConfiguration()
	settings, timeout := configuration.Settings(), max(configuration.PeerTimeout(), minContainerTimeout)
	saved := aptprotocol.ReadOverrides(settings.StateDirectory)
	if saved.SwarmName != "" {
		timeout = configuration.PeerTimeout() / hookPeerTimeoutDivisor // WriteServerWithdrawals can replace the peer.
	}
	_ = child.DropPrivileges(configuration.Lookup("APT::Sandbox::User")) // Under fakeroot, there are none to drop.
	overrides, err := fetchConfirmedOverrides(settings.GatewayAddress, saved, timeout)
	if err != nil {
		return err
	}
	if err := json.NewEncoder(output).Encode(overrides); err != nil || overrides.IsCurrent {
		return err
	}
	return errPeerNotCurrent
}

func fetchConfirmedOverrides(address string, saved aptprotocol.Overrides, timeout time.Duration) (overrides aptprotocol.Overrides, err error) {
	deadline := time.Now().Add(timeout)
	connection, err := net.DialTimeout("tcp", address, timeout)
	if err != nil {
		return overrides, err
	}
	defer connection.Close()
	_ = connection.SetDeadline(deadline) // If this or the write fails, so does the read of the response.
	challenge := rand.Text()
	fmt.Fprintf(connection, "GET %s?%s=true HTTP/1.1\r\nHost: %s\r\n%s: %s\r\n\r\n",
		aptprotocol.OverridesPath, aptprotocol.ConfirmParameter, address, aptprotocol.ChallengeHeader, challenge)
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(connection, aptprotocol.MaxOverridesSize)), nil)
	if err != nil {
		return overrides, err
	}
	defer response.Body.Close()
	if connection.RemoteAddr().(*net.TCPAddr).IP.IsLoopback() {
		if err := aptprotocol.VerifyChallenge(saved.GatewayKey, challenge, response.Header.Get(aptprotocol.SignatureHeader)); err != nil {
			return overrides, err
		}
	}
	err = json.NewDecoder(response.Body).Decode(&overrides)
	return overrides, err
}

// WriteServerWithdrawals is like [WritePeerWithdrawals], but asks the origin and apt's mirrors.
// If isPeerCutOff is set, the network may be down, so it waits only for the source timeout.
func WriteServerWithdrawals(ctx context.Context, input io.Reader, output io.Writer, isPeerCutOff bool) error {
	firstMessage, err := readHookConfiguration(input)
	if err != nil {
		return err
	}
	configuration := firstMessage.ParseConfiguration()
	saved := aptprotocol.ReadOverrides(configuration.Settings().StateDirectory)
	if saved.SwarmName == "" {
		saved = aptprotocol.ReadOverrides(configuration.LocateScripts())
	}
	query := newWithdrawalQuery(firstMessage, saved, listArchiveMirrors(ctx, configuration))
	defer query.interruptMethods()
	for _, stocks := range query.stocks {
		if err := stocks.LoadCredentials(); err != nil {
			return err
		}
	}
	if err := child.DropPrivileges(configuration.Lookup("APT::Sandbox::User")); err != nil {
		return err
	}
	return json.NewEncoder(output).Encode(aptprotocol.Overrides{Withdrawals: query.fetchWithdrawals(ctx, isPeerCutOff)})
}

// listArchiveMirrors returns up to maxQueriedMirrorCount locations of the archive in apt's sources.
func listArchiveMirrors(ctx context.Context, configuration aptconfig.Configuration) (mirrorURLs []string) {
	sourceURIs, _ := configuration.ListSourceURIs(ctx) // apt reports unreadable sources.
	for _, sourceURI := range sourceURIs {
		archiveURLs := configuration.Settings().ArchiveURLs
		mirrors := []aptconfig.Mirror{{URI: sourceURI}}
		if strings.HasPrefix(sourceURI, "mirror") {
			mirrors, _ = aptprotocol.ReadMirrorList(aptconfig.LocateMirrorList(configuration.ListsDirectory(), sourceURI))
		}
		isArchive := archiveURLs.ContainsSource(sourceURI)
		for _, mirror := range mirrors {
			if child.CanFetchFile(mirror.URI) && (isArchive || archiveURLs.ContainsSource(mirror.URI)) {
				mirrorURLs = append(mirrorURLs, mirror.URI)
			}
		}
	}
	return mirrorURLs[:min(len(mirrorURLs), maxQueriedMirrorCount)]
}
