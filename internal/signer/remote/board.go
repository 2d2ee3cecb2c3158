package remote

import (
	"slices"

	"laketon.example/laketon/internal/protocol/codec"
)

const (
	// MaxPageSize limits the content of a page, in bytes.
	MaxPageSize = maxFrameSize - 64
	// maxPageCopyCount is the number of sessions whose content of one page is retained.
	maxPageCopyCount = 4
	// Beyond these limits a topic drops its oldest page.
	maxTopicPageCount = 2048
	maxTopicSize      = 32 << 20
)

// Topic is a group of pages that nodes read in order of publication.
type Topic uint8

// The topics. Evidence has its own, so that a flood neither delays nor displaces the rest.
const (
	TopicMember Topic = iota
	TopicEvidence
	TopicNodeAddresses
	topicCount
)

// Transcode implements [codec.Value].
func (topic *Topic) Transcode(c *codec.Codec) {
	if c.Uint8((*uint8)(topic)); *topic >= topicCount {
		c.Fail("topic=%d, expected less than %d", *topic, topicCount)
	}
}

// transcodePageContent uses a four-byte length, because that of [codec.Codec.String] has two.
func transcodePageContent(c *codec.Codec, content *string) {
	size := uint32(len(*content))
	if c.Uint32(&size); size > MaxPageSize {
		c.Fail("pageSize=%d, expected at most %d", size, MaxPageSize)
		return
	}
	buffer := make([]byte, size)
	copy(buffer, *content)
	if c.Fixed(buffer); c.IsDecoding() {
		*content = string(buffer)
	}
}

type page struct {
	publisher *contender
	number    uint16
	version   uint64
	content   string
}

// board holds, in memory, the pages of one topic that a member's nodes publish for each other. It
// outlasts their sessions. The signer does not parse a page, and a node verifies what it reads.
type board struct {
	// pages is in ascending order of version.
	pages       []page
	lastVersion uint64
}

// putPage replaces the page that publisher has under number.
func (b *board) putPage(publisher *contender, number uint16, content string) {
	b.lastVersion++
	retained, copyCount, size := []page{{publisher, number, b.lastVersion, content}}, 1, len(content)
	for _, held := range slices.Backward(b.pages) {
		if held.number == number {
			if held.publisher == publisher || copyCount == maxPageCopyCount {
				continue
			}
			copyCount++
		}
		if size += len(held.content); size > maxTopicSize || len(retained) == maxTopicPageCount {
			break
		}
		retained = append(retained, held)
	}
	slices.Reverse(retained)
	b.pages = retained
}

// findNextPage returns the first page after afterVersion that reader has not published, or one of version 0.
func (b *board) findNextPage(reader *contender, afterVersion uint64) page {
	if index := slices.IndexFunc(b.pages, func(held page) bool { return held.version > afterVersion && held.publisher != reader }); index >= 0 {
		return b.pages[index]
	}
	return page{}
}

// PublishPage offers content, of at most MaxPageSize bytes, to the member's other nodes. It does not block.
func (session *Session) PublishPage(topic Topic, number uint16, content []byte) {
	session.startCall(&request{method: methodPublishPage, topic: topic, pageNumber: number, text: string(content)}, ignoreResponse)
}

// ReadPages passes the other sessions' pages after *version to handle, and advances *version. It reports whether the signer has another session.
func (session *Session) ReadPages(topic Topic, version *uint64, handle func(content []byte)) (hasOtherSession bool, err error) {
	for {
		result, err := session.performCall(&request{method: methodReadPage, topic: topic, afterVersion: *version})
		if err != nil || result.pageVersion == 0 {
			return result.hasOtherSession, err
		}
		*version = result.pageVersion
		handle([]byte(result.pageContent))
	}
}
