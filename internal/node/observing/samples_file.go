package observing

import (
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
)

func (service *Service) getSamplesPath() string {
	return filepath.Join(service.config.DataDirectory, "observations.unstamped")
}

// saveSamples stores the pending intervals and then the current one, so that a restart loses none.
func (service *Service) saveSamples() {
	service.fileMutex.Lock()
	defer service.fileMutex.Unlock()
	service.mutex.Lock()
	content, err := json.Marshal(append(slices.Clip(service.pending), service.current))
	service.mutex.Unlock()
	if err == nil {
		err = service.config.StateFiles.WriteFile(service.getSamplesPath(), content, 0o600)
	}
	if err != nil {
		service.config.Logger.Warn("cannot save the samples for the service report; a restart loses them", "error", err)
	}
}

func (service *Service) loadSamples() {
	var stored []*intervalSamples
	content, err := service.config.StateFiles.ReadFile(service.getSamplesPath())
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	if err == nil && (len(stored) == 0 || slices.ContainsFunc(stored, func(samples *intervalSamples) bool { return samples == nil || samples.Members == nil })) {
		err = errors.New("expected a list of intervals with their members")
	}
	if err == nil {
		service.pending, service.current = stored[:len(stored)-1], stored[len(stored)-1]
	} else if !errors.Is(err, fs.ErrNotExist) {
		service.config.Logger.Warn("the samples for the service report from before the restart are lost", "path", service.getSamplesPath(), "error", err)
	}
}
