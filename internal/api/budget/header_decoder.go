package budget

import (
	"strings"

	"golang.org/x/net/http2/hpack"
)

const (
	// headerTableSize is net/http's default size of the HPACK dynamic table.
	headerTableSize = 4 << 10
	// maxHeaderListSize is what net/http derives from MaxParsedHeaderSize.
	maxHeaderListSize = MaxParsedHeaderSize + 320
	// prioritySize is that of the priority fields of a HEADERS frame.
	prioritySize = 5
)

// headerDecoder decodes the header blocks of a connection before net/http does,
// because one byte can refer to a field of 4 KiB, such as a list of 1,300 trailer names.
type headerDecoder struct {
	decoder *hpack.Decoder
	// err is permanent, and net/http would end the connection for it too.
	err error
	// paddingSize is for the current frame. blockSize and listSize are the encoded and the decoded size of the current block.
	paddingSize, blockSize, listSize int
	// maxBlockSize and fieldCount cover all blocks.
	maxBlockSize, fieldCount int
	// parsedSize and trailerSize sum what net/http builds from the fields, and the text of their trailer names. The caller resets them.
	parsedSize  int64
	trailerSize int
}

// decodePart takes each part of a HEADERS or CONTINUATION frame.
func (headers *headerDecoder) decodePart(part framePart) {
	if headers.decoder == nil {
		headers.decoder = hpack.NewDecoder(headerTableSize, headers.addField)
		headers.decoder.SetMaxStringLength(maxHeaderListSize)
	}
	start, end := 0, part.payloadSize
	if part.frameType == frameHeaders && part.flags&flagPadded != 0 {
		if part.offset == 0 && len(part.payload) > 0 {
			headers.paddingSize = int(part.payload[0])
		}
		start, end = 1, end-headers.paddingSize
	}
	if part.frameType == frameHeaders && part.flags&flagPriority != 0 {
		start += prioritySize
	}
	if start, end = max(0, start-part.offset), min(len(part.payload), end-part.offset); start < end && headers.err == nil {
		headers.blockSize += end - start
		headers.maxBlockSize = max(headers.maxBlockSize, headers.blockSize)
		_, headers.err = headers.decoder.Write(part.payload[start:end])
	}
	if part.flags&flagEndHeaders != 0 && part.offset+len(part.payload) == part.payloadSize && headers.err == nil {
		headers.blockSize, headers.listSize, headers.err = 0, 0, headers.decoder.Close()
		headers.decoder.SetEmitEnabled(true)
	}
}

func (headers *headerDecoder) addField(field hpack.HeaderField) {
	if headers.listSize += int(field.Size()); headers.listSize > maxHeaderListSize {
		// The remaining fields still enter the dynamic table.
		headers.decoder.SetEmitEnabled(false)
		headers.fieldCount = maxTableEntryCount
		return
	}
	headers.fieldCount = min(headers.fieldCount+1, maxTableEntryCount)
	// net/http holds each field twice.
	headers.parsedSize += int64(2 * (headerFieldSize + len(field.Name) + len(field.Value)))
	if field.Name == "trailer" {
		headers.parsedSize += int64(headerLineSize * (1 + strings.Count(field.Value, ",")))
		headers.trailerSize += len(field.Value)
	}
}

// computeOwnSize bounds the dynamic table, and the buffers in which this decoder and that of net/http hold an incomplete field.
func (headers *headerDecoder) computeOwnSize() int64 {
	return int64(tableEntrySize*headers.fieldCount + 4*headers.maxBlockSize)
}
