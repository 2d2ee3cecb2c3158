package evidence

import "laketon.example/laketon/internal/protocol"

// appendBounded drops the oldest element of queue beyond maxLength.
func appendBounded[T any](queue []T, added T, maxLength int) []T {
	return append(queue[max(0, len(queue)+1-maxLength):], added)
}

func takeSlice[T any](queue *[]T) []T {
	taken := *queue
	*queue = nil
	return taken
}

// takeFirst removes the first element of queue, which is not empty, and releases the array after the last.
func takeFirst[T any](queue *[]T) T {
	first := (*queue)[0]
	*queue = (*queue)[1:]
	if len(*queue) == 0 {
		*queue = nil
	}
	return first
}

func addAll(destination, source protocol.Bitmap) protocol.Bitmap {
	for index := range source.IterateIndexes() {
		destination.Add(index)
	}
	return destination
}

// findFirst returns the lowest index in bitmap, or -1.
func findFirst(bitmap protocol.Bitmap) int {
	for index := range bitmap.IterateIndexes() {
		return index
	}
	return -1
}
