package exchange

import (
	"reflect"
	"testing"
)

func TestEveryPieceFromAServerCountsButOnlyNeededPiecesFromPeers(t *testing.T) {
	contentServer, exporter, peer := &session{isContentServer: true}, &session{isMirror: true}, &session{}
	for name, test := range map[string]struct {
		source           *session
		isNew, isRelayed bool
		expected         Stats
	}{
		"content server":            {contentServer, true, false, Stats{BytesFromOrigin: 7}},
		"content server, duplicate": {contentServer, false, false, Stats{BytesFromOrigin: 7}},
		"content server, relayed":   {contentServer, true, true, Stats{BytesFromOrigin: 7, BytesRelayed: 7}},
		"exporting peer":            {exporter, true, false, Stats{BytesFromMirrors: 7, BytesFromExportingPeers: 7}},
		"peer":                      {peer, true, false, Stats{BytesFromPeers: 7}},
		"peer, duplicate":           {peer, false, false, Stats{}},
		"peer, relayed":             {peer, true, true, Stats{BytesRelayed: 7}},
	} {
		var actual Stats
		actual.countPiece(test.source, 7, test.isNew, test.isRelayed)
		if !reflect.DeepEqual(actual, test.expected) {
			t.Errorf("%s: expected %+v, actual %+v", name, test.expected, actual)
		}
	}
}
