package budget

import (
	"crypto/tls"
	"encoding/binary"
	"net"
)

// RFC 8446, sections 4 and 5.
const (
	recordHeaderSize  = 5
	messageHeaderSize = 4
	recordHandshake   = 22
	// maxRecordOverheadSize covers the header, nonce and tag of an AEAD record.
	maxRecordOverheadSize = 32
)

// ciphertextReader accounts for the memory and the computation of crypto/tls, whose buffers grow to its largest record or handshake message.
type ciphertextReader struct {
	net.Conn
	owner *Connection
	// pendingSize counts the bytes since the last plaintext, and maxPendingSize is its maximum.
	pendingSize, maxPendingSize int64
	// unqueuedSize counts the bytes since the last turn that gave no plaintext, such as key updates.
	unqueuedSize int

	isHandshakeComplete bool
	handshakeSize       int64
	helloHeader         [recordHeaderSize + messageHeaderSize]byte
	// certificateSize is the part of the lease that is for the client's parsed certificates.
	certificateSize int64
	// parsedHelloSize is the part that is for the parsed ClientHello, which may span records and be sent twice.
	parsedHelloSize int64
}

// readPlaintext is the only caller of c.Conn.Read.
func (c *Connection) readPlaintext(buffer []byte) (int, error) {
	reader := c.ciphertext
	if reader == nil {
		return c.Conn.Read(buffer)
	}
	if !reader.isHandshakeComplete {
		if err := c.Conn.(*tls.Conn).Handshake(); err != nil {
			return 0, err
		}
		reader.isHandshakeComplete = true
		if !c.resizeOrReset(-reader.parsedHelloSize) || !reader.resizeCertificates(computeChainSize(c.GetPeerCertificates())) {
			return 0, errExhausted
		}
	}
	count, err := c.Conn.Read(buffer)
	if count > 0 {
		reader.pendingSize, reader.unqueuedSize = 0, max(0, reader.unqueuedSize-count-maxRecordOverheadSize)
	}
	return count, err
}

// Read waits for a turn after the socket has returned input, so a slow client holds none.
func (reader *ciphertextReader) Read(buffer []byte) (int, error) {
	count, err := reader.Conn.Read(buffer)
	if count == 0 {
		return 0, err
	}
	c := reader.owner
	if reader.pendingSize += int64(count); reader.pendingSize > reader.maxPendingSize {
		if !c.resizeOrReset(inputFactor * (reader.pendingSize - reader.maxPendingSize)) {
			return 0, errExhausted
		}
		reader.maxPendingSize = reader.pendingSize
	}
	config := &c.socket.listener.config
	if reader.isHandshakeComplete {
		if reader.unqueuedSize += count; reader.unqueuedSize >= turnRequestCount*inputSizePerRequest {
			reader.unqueuedSize = 0
			config.WaitToParse(turnRequestCount)
		}
		return count, err
	}
	if config.TLS.ClientAuth != tls.NoClientCert && !reader.resizeCertificates(unparsedCertificateFactor*reader.addHandshakeInput(buffer[:count])) {
		return 0, errExhausted
	}
	if config.WaitToHandshake(c.ctx, c.socket.caller); c.ctx.Err() != nil {
		return 0, c.ctx.Err()
	}
	growth := computeParsedHelloSize(buffer[:count])
	if !c.resizeOrReset(growth) {
		return 0, errExhausted
	}
	reader.parsedHelloSize += growth
	return count, err
}

// addHandshakeInput returns the size of the handshake's input after the ClientHello, all of which may be certificates.
func (reader *ciphertextReader) addHandshakeInput(input []byte) int64 {
	header := reader.helloHeader[:]
	copy(header[min(reader.handshakeSize, int64(len(header))):], input)
	reader.handshakeSize += int64(len(input))
	if header[0] != recordHandshake {
		return reader.handshakeSize
	}
	recordSize, messageSize := binary.BigEndian.Uint16(header[3:]), binary.BigEndian.Uint32(header[recordHeaderSize:])&(1<<24-1)
	return max(0, reader.handshakeSize-recordHeaderSize-min(int64(recordSize), messageHeaderSize+int64(messageSize)))
}

func (reader *ciphertextReader) resizeCertificates(size int64) bool {
	growth := size - reader.certificateSize
	reader.certificateSize = size
	return reader.owner.resizeOrReset(growth)
}
