package debian

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"regexp"

	"github.com/ProtonMail/go-crypto/openpgp/packet"
)

// Constants of RFC 9580.
const (
	signaturePacketTag         = 2
	signatureVersion           = 4
	issuerKeyIDSubpacket       = 16
	issuerFingerprintSubpacket = 33
	keyIDSize                  = 8
	// hashedAreaOffset follows the version, the type, two algorithms and the length of the hashed area.
	hashedAreaOffset = 6
)

// armoredSignaturePattern matches one block in which every OpenPGP implementation finds the same packets.
var armoredSignaturePattern = regexp.MustCompile(`^` + signatureStart + `\n(?:[A-Za-z]+: [ -~]{0,200}\n)*\n` +
	`([A-Za-z0-9+/\n]+={0,2})\n(?:=[A-Za-z0-9+/]{4}\n)?` + signatureEnd + `\n$`)

// listSignerIDs returns the key ID that each signature in armoredSignature covers. It returns none unless every
// signature has one, because apt may accept the very one that is not understood.
func listSignerIDs(armoredSignature []byte) (signerIDs []string) {
	match := armoredSignaturePattern.FindSubmatch(armoredSignature)
	if match == nil {
		return nil
	}
	encoded, err := base64.StdEncoding.DecodeString(string(match[1]))
	if err != nil {
		return nil
	}
	for packets := packet.NewOpaqueReader(bytes.NewReader(encoded)); ; {
		next, err := packets.Next()
		if errors.Is(err, io.EOF) {
			return signerIDs
		}
		if err != nil || next.Tag != signaturePacketTag {
			return nil
		}
		keyID := findHashedKeyID(next.Contents)
		if keyID == nil {
			return nil
		}
		signerIDs = append(signerIDs, fmt.Sprintf("%X", keyID))
	}
}

// findHashedKeyID returns the issuer in the hashed area of signature, or nil. Anybody can change the unhashed area.
func findHashedKeyID(signature []byte) []byte {
	if len(signature) < hashedAreaOffset || signature[0] != signatureVersion {
		return nil
	}
	endOffset := hashedAreaOffset + int(binary.BigEndian.Uint16(signature[hashedAreaOffset-2:]))
	subpackets, _ := packet.OpaqueSubpackets(signature[hashedAreaOffset:min(endOffset, len(signature))])
	for _, subpacket := range subpackets {
		const criticalFlag = 0x80
		kind, size := subpacket.SubType&^criticalFlag, len(subpacket.Contents)
		if (kind == issuerKeyIDSubpacket || kind == issuerFingerprintSubpacket) && size >= keyIDSize {
			return subpacket.Contents[size-keyIDSize:]
		}
	}
	return nil
}
