package hosttuning

import "errors"

// Settings is all that a node knows of a host with more nodes than cores. The zero value suits a node with its own machine.
type Settings struct {
	// CollectorProcs is the value of [CollectorProcsVariable], and RedialsPerSecond that of [RedialRateVariable].
	CollectorProcs, RedialsPerSecond int
	// StartBarrierDescriptor is the value of [StartBarrierVariable].
	StartBarrierDescriptor int
}

// ReadSettings returns the settings in the environment variables.
func ReadSettings() (Settings, error) {
	collectorProcs, procsErr := readPositiveVariable(CollectorProcsVariable)
	redialRate, rateErr := readPositiveVariable(RedialRateVariable)
	barrierDescriptor, barrierErr := readPositiveVariable(StartBarrierVariable)
	return Settings{CollectorProcs: collectorProcs, RedialsPerSecond: redialRate, StartBarrierDescriptor: barrierDescriptor}, errors.Join(procsErr, rateErr, barrierErr)
}
