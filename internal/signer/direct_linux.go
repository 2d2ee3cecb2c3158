package signer

import (
	"errors"
	"fmt"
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
	_            uint64
	flags        uint32
	// eventDescriptor is the eventfd that aioFlagEvent signals.
	eventDescriptor uint32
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
	aioFlagEvent   = 1 // IOCB_FLAG_RESFD
)

// directFile writes records by Linux AIO to a descriptor opened with O_DIRECT.
// One thread then overlaps both copies and the signature, for a third of the
// CPU time of a goroutine per copy (journal/vote-log.md).
type directFile struct {
	diskFile
	direct     *os.File
	connection syscall.RawConn
	context    uintptr
	// event is an eventfd that each completion signals, so the runtime's poller does the waiting. A wait
	// inside io_getevents would pass the processor to another thread and back (journal/wake-ups.md).
	event           *os.File
	eventDescriptor uint32
	eventConnection syscall.RawConn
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
	eventDescriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		_ = direct.Close()
		return file
	}
	result := &directFile{diskFile: file, direct: direct, event: os.NewFile(uintptr(eventDescriptor), "eventfd"), eventDescriptor: uint32(eventDescriptor)}
	result.eventConnection, _ = result.event.SyscallConn() // fails only for a nil file
	result.connection, _ = direct.SyscallConn()            // fails only for a nil file
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&result.context)), 0); errno != 0 {
		_, _ = direct.Close(), result.event.Close()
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
		request.descriptor, request.flags, request.eventDescriptor = uint32(descriptor), aioFlagEvent, file.eventDescriptor
		// Submitting a write can block in the file system. A sync is only queued for a
		// kernel thread, so it can be a raw call, which leaves the monitor thread asleep.
		if request.opcode == aioOpcodeSync {
			_, _, errno = unix.RawSyscall(unix.SYS_IO_SUBMIT, file.context, 1, uintptr(unsafe.Pointer(&request)))
		} else {
			_, _, errno = unix.Syscall(unix.SYS_IO_SUBMIT, file.context, 1, uintptr(unsafe.Pointer(&request)))
		}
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
	var errno syscall.Errno
	// The poller is edge-triggered, so the eventfd is never read. With a zero timeout io_getevents does not block.
	err := file.eventConnection.Read(func(uintptr) (isDone bool) {
		for {
			var timeout unix.Timespec
			var eventCount uintptr
			eventCount, _, errno = unix.RawSyscall6(unix.SYS_IO_GETEVENTS, file.context, 0, 1, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&timeout)), 0)
			if errno != unix.EINTR {
				return errno != 0 || eventCount > 0
			}
		}
	})
	switch {
	case err != nil:
		return err
	case errno != 0:
		return os.NewSyscallError("io_getevents", errno)
	case event.result < 0:
		return syscall.Errno(-event.result)
	case event.result != int64(expectedSize):
		return fmt.Errorf("writtenSize=%d, expected %d", event.result, expectedSize)
	}
	return nil
}

func (file *directFile) Close() error {
	err := file.direct.Close()
	if errors.Is(err, os.ErrClosed) {
		return err
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_DESTROY, file.context, 0, 0); errno != 0 {
		err = errors.Join(err, os.NewSyscallError("io_destroy", errno))
	}
	return errors.Join(err, file.event.Close(), file.diskFile.Close())
}
