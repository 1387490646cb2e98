package debian

import (
	"bytes"
	"fmt"
	"slices"
)

const (
	messageStart   = "-----BEGIN PGP SIGNED MESSAGE-----"
	signatureStart = "-----BEGIN PGP SIGNATURE-----"
	signatureEnd   = "-----END PGP SIGNATURE-----"
)

// splitLines returns the lines of text as apt compares them. The order of the two trims matters: a carriage return
// before a space stays, so such a line does not end the armor header.
func splitLines(text []byte) (lines []string) {
	for line := range bytes.Lines(text) {
		lines = append(lines, string(bytes.TrimRight(bytes.TrimRight(line, "\r\n"), " \t")))
	}
	return lines
}

// SplitClearsigned returns the signed message and the armored signatures of a clearsigned file (RFC 9580, section 7).
// For any other file it returns text and no signature. It splits and rejects what apt's SplitClearSignedFile does.
func SplitClearsigned(text []byte) (message, signature []byte, err error) {
	if !bytes.Contains(text, []byte(messageStart)) {
		return text, nil, nil
	}
	lines := splitLines(text)
	startIndex := slices.Index(lines, messageStart)
	if startIndex < 0 {
		return text, nil, nil
	} else if startIndex > 0 {
		return nil, nil, fmt.Errorf("%w: unsigned lines precede the signed message", ErrMalformed)
	}
	headerEnd, messageEnd := slices.Index(lines, ""), slices.Index(lines, signatureStart)
	if headerEnd < 0 || messageEnd < headerEnd || lines[len(lines)-1] != signatureEnd {
		return nil, nil, fmt.Errorf("%w: the signed message is truncated, or unsigned lines follow it", ErrMalformed)
	}
	isSignatureOpen := false
	for lineIndex, line := range lines {
		isValid := line == "" || line[0] != '-'
		switch {
		case lineIndex == 0:
			continue
		case lineIndex <= headerEnd:
		case lineIndex < messageEnd:
			content, isEscaped := bytes.CutPrefix([]byte(line), []byte("- "))
			message, isValid = append(append(message, content...), '\n'), isValid || isEscaped
		case isSignatureOpen:
			isSignatureOpen = line != signatureEnd
			isValid = isValid || !isSignatureOpen
		default:
			isSignatureOpen, isValid = true, line == signatureStart
		}
		if !isValid {
			return nil, nil, fmt.Errorf("%w: line %d starts with a dash, or is outside the signed message and its "+
				"signatures", ErrMalformed, lineIndex+1)
		}
		if lineIndex >= messageEnd {
			signature = append(append(signature, line...), '\n')
		}
	}
	return bytes.TrimSuffix(message, []byte("\n")), signature, nil
}

// skipArmorHeader returns the lines of prefix, the start of a release file, that follow the unsigned armor header.
func skipArmorHeader(prefix []byte) []string {
	lines := splitLines(prefix)
	if len(lines) == 0 || lines[0] != messageStart {
		return lines
	}
	if headerEnd := slices.Index(lines, ""); headerEnd >= 0 {
		return lines[headerEnd+1:]
	}
	return nil
}
