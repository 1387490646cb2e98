package aptkeyring

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ProtonMail/go-crypto/openpgp"
	"github.com/ProtonMail/go-crypto/openpgp/packet"

	"pkgswarm/internal/daemon/config"
)

// A keybox is a sequence of blobs. Each starts with its length (4 bytes) and its type (1 byte). At offset 8, the
// first has keyboxMagic, and one of keyboxOpenPGPType has the offset and the length (4 bytes each) of its packets.
const (
	keyboxHeaderSize  = 16
	keyboxMagic       = "KBXf"
	keyboxOpenPGPType = 2
)

// Keyring holds the trusted public keys.
type Keyring struct {
	entities openpgp.EntityList
	// bindingTimes maps a key ID to the creation time of its earliest self-signature.
	bindingTimes map[uint64]time.Time
}

// Parse decodes a binary or ASCII-armored keyring, or a keybox. path names it in errors.
func Parse(path string, content []byte) (*Keyring, error) {
	var err error
	if len(content) >= keyboxHeaderSize && bytes.HasPrefix(content[8:], []byte(keyboxMagic)) {
		content, err = decodeKeybox(content)
	} else if text := config.DecodeText(content); bytes.Contains(text, []byte(armorStart)) {
		var blocks [][]byte
		blocks, err = decodeArmor(text)
		content = slices.Concat(blocks...)
	}
	if err != nil {
		return nil, fmt.Errorf("keyring %s: %w", path, err)
	}
	entities, err := openpgp.ReadKeyRing(bytes.NewReader(content))
	if err != nil {
		return nil, fmt.Errorf("keyring %s is not the output of 'gpg --export': %w", path, err)
	}
	for _, entity := range entities {
		// For gpgv and sqv, a primary key without the optional Key Flags may sign.
		if binding, _ := entity.PrimarySelfSignature(); binding != nil && !binding.FlagsValid {
			binding.FlagsValid, binding.FlagSign = true, true
		}
	}
	return &Keyring{entities, readBindingTimes(content)}, nil
}

// IsEmpty reports whether k has no key.
func (k *Keyring) IsEmpty() bool { return len(k.entities) == 0 }

// decodeKeybox returns the OpenPGP packets of keybox.
func decodeKeybox(keybox []byte) (packets []byte, _ error) {
	errInvalid := errors.New("the keybox is truncated or damaged")
	for len(keybox) > 0 {
		if len(keybox) < keyboxHeaderSize {
			return nil, errInvalid
		}
		readField := func(offset int) int64 { return int64(binary.BigEndian.Uint32(keybox[offset:])) }
		blobSize, start, end := readField(0), readField(8), readField(8)+readField(12)
		isOpenPGP := keybox[4] == keyboxOpenPGPType
		if blobSize < keyboxHeaderSize || blobSize > int64(len(keybox)) || isOpenPGP && end > blobSize {
			return nil, errInvalid
		} else if isOpenPGP {
			packets = append(packets, keybox[start:end]...)
		}
		keybox = keybox[blobSize:]
	}
	return packets, nil
}

// readBindingTimes returns [Keyring.bindingTimes]. An [openpgp.Entity] keeps only the latest binding of a subkey.
func readBindingTimes(content []byte) map[uint64]time.Time {
	times := map[uint64]time.Time{}
	var primaryKey, currentKey *packet.PublicKey
	packets := packet.NewOpaqueReader(bytes.NewReader(content))
	for opaque, err := packets.Next(); err == nil; opaque, err = packets.Next() {
		parsed, _ := opaque.Parse() // An unsupported packet stays opaque.
		if privateKey, isPrivate := parsed.(*packet.PrivateKey); isPrivate {
			parsed = &privateKey.PublicKey
		}
		switch parsed := parsed.(type) {
		case *packet.PublicKey:
			if currentKey = parsed; !parsed.IsSubkey {
				primaryKey = parsed
			}
		case *packet.Signature:
			if primaryKey == nil || !parsed.CheckKeyIdOrFingerprint(primaryKey) {
				continue
			}
			if earliest, isKnown := times[currentKey.KeyId]; !isKnown || parsed.CreationTime.Before(earliest) {
				times[currentKey.KeyId] = parsed.CreationTime
			}
		}
	}
	return times
}
