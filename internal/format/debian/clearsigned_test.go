package debian

import (
	"bytes"
	"encoding/base64"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"
)

const emptySignature = signatureStart + "\n\nAAAA\n" + signatureEnd + "\n"

func TestSplitClearsignedEndsEachPartWhereAptDoes(t *testing.T) {
	const start, rejected = messageStart + "\nHash: SHA256\n", "rejected"
	for text, expected := range map[string]string{
		start + "\nA: 1 \t\r\n- -B\n" + emptySignature:                  "A: 1\n-B",
		start + " \r\nA: 1\n" + emptySignature + emptySignature:         "A: 1",
		start + "\r \nA: unsigned\n\nA: 1\n" + emptySignature:           "A: 1",
		start + "\r \nA: 1\n" + emptySignature:                          rejected,
		start + "-x\n\nA: 1\n" + emptySignature:                         rejected,
		start + "\n-A: 1\n" + emptySignature:                            rejected,
		start + "\nA: 1\n" + signatureStart + "\n-x\n" + signatureEnd:   rejected,
		start + "\nA: 1\n" + emptySignature + "A: 2\n" + emptySignature: rejected,
		start + "\nA: 1\n" + emptySignature + signatureEnd:              rejected,
		start + "\nA: 1\n" + emptySignature + "\n":                      rejected,
		"A: unsigned\n\n" + start + "\nA: 1\n" + emptySignature:         rejected,
		messageStart + "x\n\nA: 1\n":                                    messageStart + "x\n\nA: 1\n",
	} {
		message, _, err := SplitClearsigned([]byte(text))
		if errors.Is(err, ErrMalformed) {
			message = []byte(rejected)
		}
		if string(message) != expected {
			t.Errorf("input %q: expected %q, actual %q", text, expected, message)
		}
	}
}

func TestReleaseHeaderIgnoresTheArmor(t *testing.T) {
	const unsignedLines = "Date: Tue, 6 Jan 2026 10:00:00 UTC\nNotAutomatic: yes\n"
	text := messageStart + "\n\r \n" + unsignedLines + "\nDate: Mon, 5 Jan 2026 10:00:00 UTC\n" +
		signatureStart + "\n" + unsignedLines
	expected := ReleaseHeader{Date: time.Date(2026, 1, 5, 10, 0, 0, 0, time.UTC)}
	if actual, err := ReadReleaseHeader(strings.NewReader(text)); err != nil || actual != expected {
		t.Errorf("expected %+v, actual %+v with error %v", expected, actual, err)
	}
}

func TestSignersAreKnownOnlyIfEverySignatureCoversItsIssuer(t *testing.T) {
	encodeIssuer := func(value byte) []byte {
		return append([]byte{1 + keyIDSize, issuerKeyIDSubpacket}, bytes.Repeat([]byte{value}, keyIDSize)...)
	}
	encodePacket := func(hashed, unhashed []byte) []byte {
		body := slices.Concat([]byte{signatureVersion, 1, 22, 8, 0, byte(len(hashed))}, hashed,
			[]byte{0, byte(len(unhashed))}, unhashed)
		return append([]byte{0xc0 | signaturePacketTag, byte(len(body))}, body...)
	}
	formatArmor := func(packets ...[]byte) string {
		return signatureStart + "\n\n" + base64.StdEncoding.EncodeToString(slices.Concat(packets...)) + "\n=AAAA\n" +
			signatureEnd + "\n"
	}
	covered, uncovered := encodePacket(encodeIssuer(0xab), encodeIssuer(1)), encodePacket(nil, encodeIssuer(1))
	for armored, expected := range map[string][]string{
		formatArmor(covered):                          {"ABABABABABABABAB"},
		formatArmor(uncovered):                        nil,
		formatArmor(covered, uncovered):               nil,
		formatArmor(covered, covered[:9]):             nil,
		formatArmor(covered) + formatArmor(uncovered): nil,
	} {
		if actual := listSignerIDs([]byte(armored)); !slices.Equal(actual, expected) {
			t.Errorf("input %q: expected %v, actual %v", armored, expected, actual)
		}
	}
}
