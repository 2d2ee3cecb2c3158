package signer

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// aioRequest is struct iocb of linux/aio_abi.h.
type aioRequest struct {
	_            [2]uint64
	opcode, _    uint16
	descriptor   uint32
	buffer, size uint64
	offset       int64
	_            [2]uint64
}

// aioEvent is struct io_event of linux/aio_abi.h.
type aioEvent struct {
	_      [2]uint64
	result int64
	_      int64
}

const (
	aioOpcodeWrite = 1 // IOCB_CMD_PWRITE
	aioOpcodeSync  = 3 // IOCB_CMD_FDSYNC
)

// directFile writes records by Linux AIO to a descriptor opened with O_DIRECT.
// One thread then overlaps both copies and the signature, for a third of the
// CPU time of a goroutine per copy (journal/decisions/vote-log.md).
type directFile struct {
	diskFile
	direct     *os.File
	connection syscall.RawConn
	context    uintptr
	// buffer is aligned to blockSize, as O_DIRECT requires.
	buffer []byte
}

// enableDirectWrites returns file unchanged where the file system lacks O_DIRECT
// (tmpfs before Linux 6.6) or the kernel refuses an AIO context.
func enableDirectWrites(file diskFile) File {
	direct, err := os.OpenFile(file.Name(), os.O_WRONLY|unix.O_DIRECT, 0)
	if err != nil {
		return file
	}
	result := &directFile{diskFile: file, direct: direct}
	result.connection, _ = direct.SyscallConn() // fails only for a nil file
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&result.context)), 0); errno != 0 {
		_ = direct.Close()
		return file
	}
	buffer := make([]byte, (maxRecordBlockCount+1)*blockSize)
	result.buffer = buffer[-uintptr(unsafe.Pointer(&buffer[0]))%blockSize:]
	return result
}

// startWrite implements asyncFile.
func (file *directFile) startWrite(blocks []byte, offset int64) (wait func() error) {
	copy(file.buffer, blocks)
	return file.submitRequest("write", &aioRequest{
		opcode: aioOpcodeWrite, offset: offset, buffer: uint64(uintptr(unsafe.Pointer(&file.buffer[0]))), size: uint64(len(blocks)),
	})
}

// startSync implements asyncFile.
func (file *directFile) startSync() (wait func() error) {
	return file.submitRequest("sync", &aioRequest{opcode: aioOpcodeSync})
}

func (file *directFile) submitRequest(operation string, request *aioRequest) (wait func() error) {
	var errno syscall.Errno
	err := file.connection.Control(func(descriptor uintptr) {
		request.descriptor = uint32(descriptor)
		_, _, errno = unix.Syscall(unix.SYS_IO_SUBMIT, file.context, 1, uintptr(unsafe.Pointer(&request)))
	})
	if errno != 0 {
		err = os.NewSyscallError("io_submit", errno)
	}
	return func() error {
		if err == nil {
			err = file.waitForRequest(int(request.size))
		}
		if err != nil {
			return &os.PathError{Op: operation, Path: file.Name(), Err: err}
		}
		return nil
	}
}

func (file *directFile) waitForRequest(expectedSize int) error {
	var event aioEvent
	for {
		eventCount, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, file.context, 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
		switch {
		case errno == unix.EINTR || eventCount == 0:
			continue
		case errno != 0:
			return os.NewSyscallError("io_getevents", errno)
		case event.result < 0:
			return syscall.Errno(-event.result)
		case event.result != int64(expectedSize):
			return fmt.Errorf("%w: writtenSize=%d, expected %d", io.ErrShortWrite, event.result, expectedSize)
		}
		return nil
	}
}

func (file *directFile) Close() error {
	err := file.direct.Close()
	if errors.Is(err, os.ErrClosed) {
		return err
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_DESTROY, file.context, 0, 0); errno != 0 {
		err = errors.Join(err, os.NewSyscallError("io_destroy", errno))
	}
	return errors.Join(err, file.diskFile.Close())
}
