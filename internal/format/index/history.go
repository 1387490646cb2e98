package index

const (
	// MaxHistoryLength is the limit on the deltas that one history lists.
	MaxHistoryLength = 64
	// MaxHistorySize is the size limit of an encoded history.
	MaxHistorySize = 8 << 10
)

// EncodeHistory returns the object that lists consecutive deltas, oldest first.
func EncodeHistory(deltas []Delta) []byte {
	var output encoder
	output.writeUint(FormatVersion)
	output.writeCount(len(deltas))
	for _, delta := range deltas {
		writeDelta(&output, delta)
	}
	return output.data
}

// DecodeHistory is the inverse of EncodeHistory.
func DecodeHistory(encoded []byte) ([]Delta, error) {
	input := decoder{data: encoded}
	input.readVersion()
	deltas := make([]Delta, input.readCount("history length", MaxHistoryLength))
	for deltaIndex := range deltas {
		deltas[deltaIndex] = readDelta(&input)
	}
	return deltas, input.checkEnd()
}
