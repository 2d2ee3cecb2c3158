package entry_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/entry"
)

func buildDeliveries(count int, getDataSize func(index int) int) []entry.Delivery {
	deliveries := make([]entry.Delivery, count)
	for index := range deliveries {
		delivered := entry.New([entry.SaltSize]byte{byte(index)}, fmt.Sprint("key-", index), make([]byte, getDataSize(index)))
		deliveries[index] = entry.Delivery{Member: 7, Sequence: uint64(index), Entry: delivered}
	}
	return deliveries
}

func TestComputeRootMatchesLibraryTree(t *testing.T) {
	deliveries := buildDeliveries(8193, func(index int) int { return index * 37 % 1100 })
	for _, count := range []int{1, 2, 3, 4, 5, 6, 7, 8, 9, 100, 4095, 4096, 4097, 8193} {
		require.Equal(t, entry.BuildTree(deliveries[:count]).GetRoot(), entry.ComputeRoot(deliveries[:count]), "count=%d", count)
	}
}

func BenchmarkRoot(b *testing.B) {
	for size, count := range map[int]int{200: 50_000, 2048: 7500} {
		deliveries := buildDeliveries(count, func(int) int { return size })
		b.Run(fmt.Sprint("tree/size=", size), func(b *testing.B) {
			for b.Loop() {
				entry.BuildTree(deliveries)
			}
		})
		b.Run(fmt.Sprint("root/size=", size), func(b *testing.B) {
			for b.Loop() {
				entry.ComputeRoot(deliveries)
			}
		})
	}
}
