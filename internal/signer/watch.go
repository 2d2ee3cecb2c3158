package signer

import (
	"errors"
	"io"
	"os"
	"slices"
	"sync"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/storage/statefile"
)

// WatchFiles has monitor restore the copies of the log at paths, the nonce records and the marker. openCopy opens a restored copy.
// The caller closes the files that it has opened itself, and calls closeRestored for their replacements, after the monitor has stopped.
func (s *Signer) WatchFiles(monitor *statefile.Monitor, paths [2]string, openCopy func(path string) (File, error)) (closeRestored func() error) {
	var replacements []*io.Closer
	watchFile := func(path string, ownerLock sync.Locker, restoreFile func() (io.Closer, error)) *statefile.File {
		latest := new(io.Closer)
		replacements = append(replacements, latest)
		return monitor.WatchFile(path, ownerLock, func() error {
			opened, err := restoreFile()
			if err != nil {
				return err
			}
			if *latest != nil {
				_ = (*latest).Close() // Its file is lost.
			}
			*latest = opened
			return nil
		})
	}
	for index, path := range paths {
		s.watchedCopies[index] = watchFile(path, &s.writeMutex, func() (io.Closer, error) {
			return replaceFile(&s.log.copies[index], path, s.log.buildImage(), openCopy)
		})
	}
	for _, slots := range []*slotFile{s.log.nonceRecords.nonces, s.log.nonceRecords.ballots} {
		path := getSiblingPath(paths[1], slots.name)
		slots.watched = watchFile(path, &slots.writeMutex, func() (io.Closer, error) { return replaceFile(&slots.file, path, slots.content, openSlotFile) })
	}
	if marker, isFile := s.marker.(*os.File); isFile {
		watchFile(marker.Name(), &s.writeMutex, func() (io.Closer, error) {
			reopened, err := OpenMarkerFile(marker.Name())
			if err != nil {
				return nil, err
			}
			s.marker, s.markerPosition = reopened, Position{}
			return reopened, s.updateMarker()
		})
	}
	return func() (err error) {
		for _, latest := range replacements {
			if *latest != nil {
				err = errors.Join(err, (*latest).Close())
			}
		}
		return err
	}
}

// restoreCopiesBefore checks both copies if next includes the ring's last block, whose write would give a truncated copy its full size.
func (s *Signer) restoreCopiesBefore(next *record) {
	ringBlockCount := s.log.getRingBlockCount()
	if next.getEndBlock()/ringBlockCount == next.startBlock/ringBlockCount {
		return
	}
	for _, watched := range s.watchedCopies {
		_ = watched.RestoreIfLost() // It logs its error, and the monitor retries.
	}
}

// replaceFile durably gives path content, and stores the opened file in target.
func replaceFile(target *File, path string, content []byte, openFile func(path string) (File, error)) (File, error) {
	if err := atomicfile.WriteFile(path, content, 0o600); err != nil {
		return nil, err
	}
	opened, err := openFile(path)
	if err == nil {
		*target = opened
	}
	return opened, err
}

// buildImage returns the content of a copy of log. Attachments are not kept in memory, so a record that neither open copy
// holds intact has none. The signing rules do not depend on attachments.
func (log *voteLog) buildImage() []byte {
	state, ringSize := log.state.encodeBlock(), log.getRingBlockCount()*blockSize
	image := MemoryFile(slices.Concat(state, state, make([]byte, ringSize)))
	var rings [2]ringImage
	for index, file := range log.copies {
		rings[index] = make(ringImage, ringSize)
		_, _ = readBlocks(file, rings[index], computeRingOffset(0)) // An unread block holds no record.
	}
	for _, retained := range log.records {
		restored := *retained
		for _, ring := range rings {
			if stored := ring.decodeRecord(retained.startBlock % ring.getBlockCount()); stored != nil && stored.entry == retained.entry {
				restored.attachment = stored.attachment
			}
		}
		restored.blockCount = restored.computeBlockCount()
		_ = writeRingBlocks(image, restored.encodeBlocks(), restored.startBlock, log.getRingBlockCount()) // A MemoryFile never fails.
	}
	return image
}
