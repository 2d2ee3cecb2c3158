package main

import (
	"compress/gzip"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// referenceClock is the boot clock plus the wall clock's offset at the driver's first start. A clock step does not move it.
type referenceClock struct {
	BootID      string
	OffsetNanos int64
}

func readBootNanos() int64 {
	var now unix.Timespec
	requireSuccess(unix.ClockGettime(unix.CLOCK_BOOTTIME, &now))
	return now.Nano()
}

// loadReferenceClock keeps the offset in path. After a reboot it takes a new one, so the wall clock must then be unstepped.
func loadReferenceClock(path string) *referenceClock {
	bootID := string(requireValue(os.ReadFile("/proc/sys/kernel/random/boot_id")))
	clock := new(referenceClock)
	if hasFile(path) {
		requireSuccess(json.Unmarshal(requireValue(os.ReadFile(path)), clock))
	}
	if clock.BootID != bootID {
		*clock = referenceClock{bootID, time.Now().UnixNano() - readBootNanos()}
		requireSuccess(os.WriteFile(path, requireValue(json.Marshal(clock)), 0o600))
	}
	return clock
}

func (clock *referenceClock) readMillis() int64 { return (readBootNanos() + clock.OffsetNanos) / 1e6 }

type fields = map[string]any

// recorder writes one gzip file of JSON lines for each start of the driver. A power loss drops the last flushInterval of it.
type recorder struct {
	clock *referenceClock

	mutex     sync.Mutex
	file      *os.File
	writer    *gzip.Writer
	documents map[string]bool
}

const flushInterval = 50 * time.Millisecond

func openRecorder(directory string, clock *referenceClock) *recorder {
	fileCount := len(requireValue(filepath.Glob(filepath.Join(directory, "record-*.jsonl.gz"))))
	file := requireValue(os.OpenFile(filepath.Join(directory, fmt.Sprintf("record-%03d.jsonl.gz", fileCount)), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600))
	return &recorder{clock: clock, file: file, writer: gzip.NewWriter(file), documents: make(map[string]bool)}
}

// writeRecord sets the field "at" to the current time, unless values has it.
func (r *recorder) writeRecord(kind string, values fields) {
	if values["kind"] = kind; values["at"] == nil {
		values["at"] = r.clock.readMillis()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	requireSuccess(json.NewEncoder(r.writer).Encode(values))
}

// storeDocument records each distinct body once, and returns its id.
func (r *recorder) storeDocument(body []byte) string {
	hash := sha256.Sum256(body)
	id := hex.EncodeToString(hash[:7])
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.documents[id] {
		r.documents[id] = true
		requireSuccess(json.NewEncoder(r.writer).Encode(fields{"kind": "document", "id": id, "body": string(body)}))
	}
	return id
}

func (r *recorder) flushFile() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	requireSuccess(r.writer.Flush())
}

func (r *recorder) closeFile() {
	requireSuccess(r.writer.Close())
	requireSuccess(r.file.Close())
}

// recordClock records each change of the wall clock's offset from the reference clock, and each late wake-up,
// which shows an overloaded host. It also flushes the record.
func (d *driver) recordClock(ctx context.Context) {
	recordedOffset := int64(1 << 40)
	for previous := d.clock.readMillis(); waitDuration(ctx, flushInterval); {
		before := d.clock.readMillis()
		if lag := before - previous - flushInterval.Milliseconds(); lag > 100 {
			d.recorder.writeRecord("lag", fields{"millis": lag})
		}
		previous = before
		offset := time.Now().UnixMilli() - before + d.computeSimulatedOffsetMillis()
		if isPrecise := d.clock.readMillis()-before <= 1; isPrecise && max(offset-recordedOffset, recordedOffset-offset) > 3 {
			recordedOffset = offset
			d.recorder.writeRecord("clock", fields{"offset": offset})
		}
		d.recorder.flushFile()
		d.position.saveFile(d.getOutputPath("position"))
	}
}

const (
	heartbeatInterval  = 50 * time.Millisecond
	linkTimeoutMillis  = 1000
	heartbeatByteCount = 10
)

// recordLinks records which hosts this one receives from, and the least apparent delay from each, which bounds the
// difference of their reference clocks. A heartbeat holds a host index and a time. It is recorded and has no other effect.
func (d *driver) recordLinks(ctx context.Context) {
	addresses := make([]*net.UDPAddr, len(d.hosts))
	for index, host := range d.hosts {
		addresses[index] = requireValue(net.ResolveUDPAddr("udp4", net.JoinHostPort(host, strconv.Itoa(d.basePort-1-index))))
	}
	listenAddress := &net.UDPAddr{Port: addresses[d.hostIndex].Port}
	if addresses[d.hostIndex].IP.IsLoopback() && addresses[(d.hostIndex+1)%len(addresses)].IP.IsLoopback() {
		listenAddress = addresses[d.hostIndex]
	}
	socket := requireValue(net.ListenUDP("udp4", listenAddress))
	defer func() { _ = socket.Close() }()
	receivedAt, leastDelays := make(map[int]int64), make(map[int]int64)
	buffer := make([]byte, heartbeatByteCount+1)
	for ctx.Err() == nil {
		for peer, address := range addresses {
			if peer != d.hostIndex {
				// A failed send is a lost heartbeat.
				_, _ = socket.WriteToUDP(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(nil, uint16(d.hostIndex)), uint64(d.clock.readMillis())), address)
			}
		}
		requireSuccess(socket.SetReadDeadline(time.Now().Add(heartbeatInterval)))
		for size, err := socket.Read(buffer); err == nil; size, err = socket.Read(buffer) {
			peer, now := int(binary.BigEndian.Uint16(buffer)), d.clock.readMillis()
			if size != heartbeatByteCount || peer >= len(addresses) {
				continue
			}
			if receivedAt[peer] == 0 {
				d.recorder.writeRecord("link", fields{"peer": peer, "isUp": true})
			}
			receivedAt[peer] = now
			d.heardAt[peer].Store(now)
			delay := now - int64(binary.BigEndian.Uint64(buffer[2:]))
			if least, isKnown := leastDelays[peer]; !isKnown || delay < least {
				leastDelays[peer] = delay
				d.recorder.writeRecord("delay", fields{"peer": peer, "millis": delay})
			}
		}
		for peer, at := range receivedAt {
			if d.clock.readMillis()-at > linkTimeoutMillis {
				delete(receivedAt, peer)
				d.recorder.writeRecord("link", fields{"peer": peer, "isUp": false, "at": at})
			}
		}
	}
}
