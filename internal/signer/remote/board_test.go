package remote

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func listContents(b *board, reader *contender) (contents []string) {
	for next := b.findNextPage(reader, 0); next.version != 0; next = b.findNextPage(reader, next.version) {
		contents = append(contents, next.content)
	}
	return contents
}

func TestBoardReturnsLatestPagesOfOtherSessions(t *testing.T) {
	b, first, second := new(board), new(contender), new(contender)
	b.putPage(first, 0, "replaced")
	b.putPage(second, 0, "second")
	b.putPage(first, 0, "first")
	require.Equal(t, []string{"first"}, listContents(b, second))
	require.Equal(t, []string{"second", "first"}, listContents(b, nil))
}

func TestBoardIsBounded(t *testing.T) {
	copies, numerous, large, content := new(board), new(board), new(board), strings.Repeat("x", 1<<20)
	for number := range uint16(maxTopicPageCount + 1) {
		copies.putPage(new(contender), 0, "")
		numerous.putPage(new(contender), number, "")
		large.putPage(new(contender), number, content)
	}
	require.Equal(t, []int{maxPageCopyCount, maxTopicPageCount, maxTopicSize >> 20}, []int{len(copies.pages), len(numerous.pages), len(large.pages)})
}
