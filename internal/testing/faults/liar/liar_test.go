package liar

import (
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/dynamicpb"
)

func TestEveryLieChangesAValidlyEncodedCopy(t *testing.T) {
	// A random value equals the original with a probability of at most one half.
	const maxAttemptCount = 100
	for _, lie := range ListLies() {
		isChanged := false
		for attemptIndex := 0; attemptIndex < maxAttemptCount && !isChanged; attemptIndex++ {
			filler := rewriter{Lie: Lie{lie.Path[:1], Randomize}}
			message := filler.rewriteMessage(dynamicpb.NewMessage(lie.Path[0].ContainingMessage()))
			original := proto.Clone(message)
			result := (&rewriter{Lie: lie}).rewriteMessage(message)
			if _, err := proto.Marshal(result); err != nil || !proto.Equal(original, message) {
				t.Fatalf("%s: expected no error and the input %v, actual %v and %v", lie, original, err, message)
			}
			isChanged = !proto.Equal(message, result)
		}
		if !isChanged {
			t.Errorf("%s changed none of %d messages", lie, maxAttemptCount)
		}
	}
}
