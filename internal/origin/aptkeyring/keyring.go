// Package aptkeyring verifies the OpenPGP signature of a Release file as apt 2.6 does with gpgv, and apt 3 with sqv.
package aptkeyring

import (
	"bytes"
	"crypto"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"time"

	"github.com/ProtonMail/go-crypto/openpgp"
	"github.com/ProtonMail/go-crypto/openpgp/armor"
	pgperrors "github.com/ProtonMail/go-crypto/openpgp/errors"
	"github.com/ProtonMail/go-crypto/openpgp/packet"
)

const (
	armorStart     = "-----BEGIN PGP "
	signatureStart = armorStart + "SIGNATURE-----"
	signatureEnd   = "-----END PGP SIGNATURE-----"

	// maxClockError is how far in the future sqv accepts a signature's creation time.
	maxClockError = 30 * time.Minute
	// minRSABitCount applies until rsa2048EndTime, and minLaterRSABitCount from then on.
	minRSABitCount      = 2048
	minLaterRSABitCount = 3072
)

// The policy of apt 3, in /usr/share/apt/default-sequoia.config, and the curves that Debian's sqv implements.
var (
	rsa2048EndTime = time.Date(2030, time.February, 1, 0, 0, 0, 0, time.UTC)
	acceptedHashes = []crypto.Hash{crypto.SHA256, crypto.SHA384, crypto.SHA512}
	acceptedCurves = []packet.Curve{packet.Curve25519, packet.CurveNistP256, packet.CurveNistP384, packet.CurveNistP521}
)

var armorChecksumPattern = regexp.MustCompile(`(?m)^=[A-Za-z0-9+/]{4}`)

// Policy says which versions of apt must accept a signature.
type Policy int

const (
	// BothApts is for the archive's owner, who can sign again.
	BothApts Policy = iota
	// EitherApt also accepts the keys and signatures that only apt 2.6 does.
	EitherApt
)

// decodeArmor returns the content of each armored block of text.
func decodeArmor(text []byte) ([][]byte, error) {
	var blocks [][]byte
	for _, suffix := range bytes.Split(text, []byte(armorStart))[1:] {
		block, err := armor.Decode(bytes.NewReader(slices.Concat([]byte(armorStart), suffix)))
		if err != nil {
			return nil, fmt.Errorf("invalid ASCII armor: %w", err)
		}
		content, err := io.ReadAll(block.Body)
		if err != nil {
			return nil, fmt.Errorf("invalid ASCII armor: %w", err)
		}
		if err := verifyArmorChecksum(suffix, content); err != nil {
			return nil, err
		}
		blocks = append(blocks, content)
	}
	return blocks, nil
}

// verifyArmorChecksum checks the optional checksum line of a block, which gpgv enforces and the decoder ignores.
func verifyArmorChecksum(block, content []byte) error {
	actual := armorChecksumPattern.Find(block)
	var encoded bytes.Buffer
	encoder, err := armor.Encode(&encoded, "PGP SIGNATURE", nil)
	if actual == nil || err != nil {
		return err
	}
	_, err = encoder.Write(content)
	if err := errors.Join(err, encoder.Close()); err != nil {
		return err
	}
	if expected := armorChecksumPattern.Find(encoded.Bytes()); !bytes.Equal(actual, expected) {
		return fmt.Errorf("checksum of the ASCII armor: expected %s, actual %s", expected, actual)
	}
	return nil
}

// Verify returns nil if armored has an acceptable signature of message, and no false one by a key of k.
func (k *Keyring) Verify(message, armored []byte, now time.Time, policy Policy) error {
	trimmed := bytes.TrimRight(bytes.TrimSuffix(armored, []byte("\n")), " \t\r")
	if !bytes.HasPrefix(trimmed, []byte(signatureStart)) || !bytes.HasSuffix(trimmed, []byte(signatureEnd)) {
		return errors.New("apt requires an ASCII-armored signature with no line before or after it")
	}
	blocks, err := decodeArmor(armored)
	if err != nil {
		return err
	}
	isAccepted := false
	causes := []error{errors.New("no signature in the first armored block is acceptable")}
	for blockIndex, block := range blocks {
		for packets := bytes.NewReader(block); packets.Len() > 0; {
			start := len(block) - packets.Len()
			if _, err := packet.NewOpaqueReader(packets).Next(); err != nil {
				return fmt.Errorf("invalid signature packet: %w", err)
			}
			err := k.verifyPacket(message, block[start:len(block)-packets.Len()], now, policy)
			if _, isFalse := errors.AsType[pgperrors.SignatureError](err); isFalse {
				return err
			}
			// sqv reads only the first block.
			isAccepted = isAccepted || (err == nil && (blockIndex == 0 || policy == EitherApt))
			causes = append(causes, err)
		}
	}
	if isAccepted {
		return nil
	}
	return errors.Join(causes...)
}

func (k *Keyring) verifyPacket(message, encoded []byte, now time.Time, policy Policy) error {
	parsed, err := packet.Read(bytes.NewReader(encoded))
	signature, isSignature := parsed.(*packet.Signature)
	if err != nil || !isSignature || signature.IssuerKeyId == nil {
		return errors.Join(errors.New("unsupported signature packet"), err)
	}
	if signature.CreationTime.After(now) && (policy == EitherApt || signature.CreationTime.Sub(now) <= maxClockError) {
		now = signature.CreationTime
	}
	settings := &packet.Config{Time: func() time.Time { return now }}
	signer, err := openpgp.CheckDetachedSignature(
		k.entities,
		bytes.NewReader(message),
		bytes.NewReader(encoded),
		settings,
	)
	// Of the digests of SHA-2, only apt 2.6 accepts SHA-224.
	if err == nil && !slices.Contains(acceptedHashes, signature.Hash) &&
		(policy == BothApts || signature.Hash != crypto.SHA224) {
		err = fmt.Errorf("apt rejects the digest %s; sign with --digest-algo SHA512", signature.Hash)
	}
	if err == nil && policy == BothApts {
		err = k.checkKeys(signature, signer, now)
	}
	// sqv merges the copies of a key, so an earlier copy does not hide a revocation.
	isRevoked := func(key openpgp.Key) bool { return key.Entity.Revoked(now) || key.Revoked(now) }
	if err == nil && slices.ContainsFunc(k.entities.KeysById(*signature.IssuerKeyId), isRevoked) {
		err = pgperrors.ErrKeyRevoked
	}
	if err != nil {
		return fmt.Errorf("signature of %s by key %016X: %w",
			signature.CreationTime.UTC().Format(time.RFC3339), *signature.IssuerKeyId, err)
	}
	return nil
}

// checkKeys checks the key of signature, and the signatures and keys that bind that key to signer.
func (k *Keyring) checkKeys(signature *packet.Signature, signer *openpgp.Entity, now time.Time) error {
	key := openpgp.EntityList{signer}.KeysById(*signature.IssuerKeyId)[0]
	primarySignature, _ := signer.PrimarySelfSignature()
	for _, binding := range []*packet.Signature{
		primarySignature, key.SelfSignature, key.SelfSignature.EmbeddedSignature,
	} {
		if binding != nil && !slices.Contains(acceptedHashes, binding.Hash) {
			return fmt.Errorf("apt 3 rejects the key's self-signature, which has the digest %s", binding.Hash)
		}
	}
	// sqv evaluates a key as it was at the time of the signature.
	for _, keyID := range []uint64{signer.PrimaryKey.KeyId, key.PublicKey.KeyId} {
		if bindingTime := k.bindingTimes[keyID]; bindingTime.After(signature.CreationTime) {
			return fmt.Errorf("apt 3 rejects a signature that is older than the key's self-signature of %s; "+
				"sign the suite again", bindingTime.UTC().Format(time.RFC3339))
		}
	}
	if !isKeyAccepted(signer.PrimaryKey, now) || !isKeyAccepted(key.PublicKey, now) {
		return errors.New("apt 2.6 or apt 3 rejects the key's algorithm or size; use Ed25519 or RSA with 4096 bits")
	}
	return nil
}

func isKeyAccepted(key *packet.PublicKey, now time.Time) bool {
	switch key.PubKeyAlgo {
	case packet.PubKeyAlgoRSA, packet.PubKeyAlgoRSASignOnly:
		bitCount, _ := key.BitLength()
		return bitCount >= minLaterRSABitCount || (bitCount >= minRSABitCount && now.Before(rsa2048EndTime))
	case packet.PubKeyAlgoECDSA, packet.PubKeyAlgoEdDSA:
		curve, _ := key.Curve()
		return slices.Contains(acceptedCurves, curve)
	default:
		return false
	}
}
