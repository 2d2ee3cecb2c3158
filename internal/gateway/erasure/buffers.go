package erasure

import "slices"

// bufferCache keeps up to its capacity of buffers. A sync.Pool would hold one for each processor
// and drop those at garbage collections, so that most batches would allocate and fault in ten times their size.
type bufferCache chan []byte

// rootBuffers hold all shards of a batch, and workBuffers the library's intermediate results.
var rootBuffers, workBuffers = make(bufferCache, 1), make(bufferCache, 1)

// getBuffer returns size bytes of any content.
func (cache bufferCache) getBuffer(size int) []byte {
	select {
	case buffer := <-cache:
		if cap(buffer) >= size {
			return buffer[:size]
		}
	default:
	}
	return make([]byte, size, size+size/4)
}

func (cache bufferCache) putBuffer(buffer []byte) {
	select {
	case cache <- buffer:
	default:
	}
}

// Get implements reedsolomon.WorkAllocator. The whole buffer follows its parts, beyond the length, for Put.
func (cache bufferCache) Get(count, size int) [][]byte {
	buffer := cache.getBuffer(count * size)
	parts := slices.AppendSeq(make([][]byte, 0, count+1), slices.Chunk(buffer, size))
	return append(parts, buffer)[:count]
}

// Put implements reedsolomon.WorkAllocator.
func (cache bufferCache) Put(parts [][]byte) { cache.putBuffer(parts[:cap(parts)][cap(parts)-1]) }
