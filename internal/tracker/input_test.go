package tracker

import (
	"errors"
	"io"
	"net/netip"
	"os"
	"reflect"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/format/wire"
	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/testing/testcheck"
	"pkgswarm/internal/tracker/sourcetable"
	"pkgswarm/internal/transfer/trackerclient"
)

func TestInvalidInputClosesOnlyItsConnection(t *testing.T) {
	t.Parallel()
	_, trackers := startTrackers(t, 1)
	p := startPeer(t, trackers[0], trackerclient.Config{})
	profile := &trackerpb.Profile{}
	for name, message := range map[string]proto.Message{
		"no profile":   &trackerpb.ClientMessage{Ping: true},
		"invalid port": &trackerpb.ClientMessage{Profile: &trackerpb.Profile{ListenPort: 1 << 16}},
		"invalid version": &trackerpb.ClientMessage{
			Profile: profile, Report: &trackerpb.Report{StateVersion: []byte{0xff}},
		},
		"too many keys": &trackerpb.ClientMessage{
			Profile: profile, CompletedKeys: make([]uint64, trackerwire.MaxKeyCount+1),
		},
		"oversized message": &trackerpb.ClientMessage{
			Profile: &trackerpb.Profile{LocalAddress: make([]byte, trackerwire.MaxClientMessageSize)},
		},
		"unlisted tracker": &trackerpb.LinkMessage{},
	} {
		protocol := trackerwire.ClientProtocol
		if _, isLink := message.(*trackerpb.LinkMessage); isLink {
			protocol = trackerwire.LinkProtocol
		}
		conn, err := newIdentity(t).Dial(t.Context(), trackers[0].config.Listen, protocol,
			trackers[0].identity.PublicKey())
		testcheck.RequireNoError(t, err)
		testcheck.RequireNoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
		if err = wire.WriteMessage(conn, message); err == nil {
			_, err = io.Copy(io.Discard, conn)
		}
		if errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s: the connection stayed open", name)
		}
		conn.Close()
	}
	if leaseCount, _ := p.requestFiles(t, 1); leaseCount != 1 {
		t.Errorf("leases: expected 1, actual %d", leaseCount)
	}
}

func FuzzDecodeProfile(f *testing.F) {
	for _, address := range []string{
		"192.168.0.2:7000", "127.0.0.1:7000", "169.254.0.1:7000", "192.0.2.9:7000", "[::1]:7000", "[fd00::1]:7000",
		"[2001:db8::1]:22",
	} {
		f.Add(trackerwire.AppendAddress(nil, netip.MustParseAddrPort(address)), uint32(22))
	}
	observed := netip.MustParseAddrPort("192.0.2.1:5000")
	f.Fuzz(func(t *testing.T, address []byte, port uint32) {
		profile, targets, _ := decodeProfile(&trackerpb.Profile{
			ListenPort: port, LocalAddress: address, Ipv6Address: address,
		}, observed)
		if profile.LANAddress.IsValid() &&
			transport.ClassifyAddress(profile.LANAddress.Addr()) != transport.ScopePrivate {
			t.Errorf("accepted LAN address %s", profile.LANAddress)
		}
		for _, target := range targets {
			isPublicIPv6 := target.Addr().Is6() && transport.ClassifyAddress(target.Addr()) == transport.ScopePublic
			if target.Port() < minProbePort || (target.Addr() != observed.Addr() && !isPublicIPv6) {
				t.Errorf("accepted probe target %s", target)
			}
		}
	})
}

func FuzzDecodeUpdate(f *testing.F) {
	seed := sourcetable.Update{
		Peer: 1, ConnectTarget: 2, Departed: true, Queries: []discovery.FileRequest{{Key: 3, Size: 4, Slow: true}},
		Memberships: []sourcetable.Membership{{Key: 5, Flags: sourcetable.Holder}},
		Decisions:   []sourcetable.Membership{{Key: 6, Flags: sourcetable.Lease}},
		Description: &sourcetable.Description{
			Address: netip.MustParseAddrPort("192.0.2.1:7"), Reachable: true, IsPortTranslated: true, HasIPv6: true,
			IPv6Address: netip.MustParseAddrPort("[2001:db8::1]:8"), UploadRate: 9,
		},
	}
	checkRoundTrip := func(t testing.TB, expected sourcetable.Update) {
		actual, err := decodeUpdate(encodeUpdate(expected)[0])
		if err != nil || !reflect.DeepEqual(expected, actual) {
			t.Errorf("expected %+v, actual %+v, error %v", expected, actual, err)
		}
	}
	checkRoundTrip(f, seed)
	encoded, err := proto.Marshal(encodeUpdate(seed)[0])
	if err != nil {
		f.Fatal(err)
	}
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var message trackerpb.LinkMessage
		if proto.Unmarshal(encoded, &message) != nil {
			return
		}
		if update, err := decodeUpdate(&message); err == nil {
			sorted, err := decodeUpdate(encodeUpdate(update)[0])
			testcheck.RequireNoError(t, err)
			checkRoundTrip(t, sorted)
		}
	})
}
