package budget

// TryWrite sends output on an HTTP/1 connection, and never waits for the client. If isAccepted is false, it has sent nothing.
// If needsFlush is set, the connection holds a remainder, which FlushRemainder or the next Write sends.
// It must not be called concurrently with itself or Write.
func (c *Connection) TryWrite(output []byte) (isAccepted, needsFlush bool) {
	s := c.socket
	// crypto/tls answers a key update from within Read, and that write can block.
	if !s.writeMutex.TryLock() {
		return false, false
	}
	s.isNonBlocking = true
	s.writeMutex.Unlock()
	_, err := c.Conn.Write(output)
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.isNonBlocking = false
	if err != nil {
		s.resetSocket()
	}
	return true, s.remainder != nil
}

// FlushRemainder blocks like Write, and reports whether it has sent the remainder. If not, it resets the connection.
func (c *Connection) FlushRemainder() bool {
	s := c.socket
	s.writeMutex.Lock()
	size := int64(cap(s.remainder))
	s.writeMutex.Unlock()
	if !c.resizeOrReset(size) {
		return false
	}
	defer c.resizeLease(-size)
	_, err := s.Write(nil)
	if err != nil {
		s.resetSocket()
	}
	return err == nil
}

// writeOrRetainLocked accepts all of output, because crypto/tls cannot resume a partial write.
func (s *socket) writeOrRetainLocked(output []byte) {
	if s.remainder == nil && s.reserveSendQueue(int64(len(output))) {
		output = output[s.TryWrite(output):]
	}
	s.remainder = append(s.remainder, output...)
}
