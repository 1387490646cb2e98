package parallel

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
)

func TestForEachVisitsEveryItemOnce(t *testing.T) {
	var sum atomic.Int64
	err := ForEach(t.Context(), slices.Repeat([]int64{1, 1000}, 500), func(_ context.Context, item int64) error {
		sum.Add(item)
		return nil
	})
	if err != nil || sum.Load() != 500_500 {
		t.Errorf("expected sum 500500, actual %d with error %v", sum.Load(), err)
	}
}

func TestForEachReturnsTheFirstErrorAndCancelsTheOtherCalls(t *testing.T) {
	expected := errors.New("visit failed")
	actual := ForEach(t.Context(), []error{expected, nil, nil}, func(ctx context.Context, err error) error {
		if err != nil {
			return err
		}
		<-ctx.Done()
		return ctx.Err()
	})
	if !errors.Is(actual, expected) {
		t.Errorf("expected error %v, actual %v", expected, actual)
	}
}
